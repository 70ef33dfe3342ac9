package org.peerlog.cli.query;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.util.List;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Proof;

/** Draws a proof: each step, and under it the steps that it rests on. */
final class ProofTree {
  private ProofTree() {}

  static void print(PrintWriter out, Proof root) {
    printSteps(out, root.from(), "");
    out.flush();
  }

  private static void printSteps(PrintWriter out, List<Proof> steps, String indent) {
    for (int i = 0; i < steps.size(); i++) {
      boolean isLast = i == steps.size() - 1;
      out.println(indent + (isLast ? "└─ " : "├─ ") + Screen.harmless(describe(steps.get(i))));
      printSteps(out, steps.get(i).from(), indent + (isLast ? "   " : "│  "));
    }
  }

  private static String describe(Proof step) {
    return switch (step.by()) {
      case "withheld" -> "[private to " + step.peer() + "]";
      case "absence" -> "not " + atom(step);
      case "rule" -> atom(step);
      default -> (atom(step) + "  [" + step.by() + "]").strip();
    };
  }

  private static String atom(Proof step) {
    return step.args().stream()
        .map(argument -> argument.equals(Proof.ANY) ? "_" : Rows.constant(argument))
        .collect(joining(", ", step.relation() + "@" + step.peer() + "(", ")"));
  }
}
