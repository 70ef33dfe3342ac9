package org.peerlog.cli.query;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Proof;

/** Draws a proof: each step, and under it the steps that it rests on. */
final class ProofTree {
  private static final int INDENT = 3;

  private ProofTree() {}

  /** Uses no recursion, since a chain may be thousands of steps long. */
  static void print(PrintWriter out, Proof root) {
    var path = new ArrayDeque<>(List.of(root.from().iterator()));
    var indent = new StringBuilder();
    while (!path.isEmpty()) {
      Iterator<Proof> siblings = path.getLast();
      if (siblings.hasNext()) {
        Proof step = siblings.next();
        out.println(
            indent + (siblings.hasNext() ? "├─ " : "└─ ") + Screen.harmless(describe(step)));
        indent.append(siblings.hasNext() ? "│  " : "   ");
        path.addLast(step.from().iterator());
      } else {
        path.removeLast();
        indent.setLength(Math.max(0, indent.length() - INDENT));
      }
    }
    out.flush();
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
