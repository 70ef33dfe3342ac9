package org.peerlog.datalog.plan.compiler;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.value.Text;

/**
 * What the asked peer would do with a query, in words. It follows calls only into that peer's own
 * rules, and only for its owner: other peers plan from rules that nobody here can see.
 *
 * @param warnings one for each scan, for each call to this peer that fits no mode, and for each
 *     recursion across peers that paths can't shorten
 */
public record Explanation(String plan, List<String> warnings) {
  /**
   * @param current the newest rules, whose exports and modes apply to any version
   */
  public static Explanation of(
      Query query, Program program, Program current, Text peer, boolean isOwner) {
    var writer = new Writer(program, peer, isOwner);
    Planner own = Planner.of(program);
    Predicate<String> mayRead = Planner.readableAt(peer, program, current, isOwner);
    Planner text = own.forQuery(query, current, mayRead);
    writer.describe("the query", text.plan(query, Evidence.NONE));
    // A query's planner also plans the relations that are derived from the peer's own rules.
    Set<String> ofQuery = query.relations().stream().map(Relation::name).collect(toSet());
    Function<Goal, @Nullable Plan> visible =
        goal ->
            ofQuery.contains(goal.relation()) ? text.plan(goal) : isOwner ? own.plan(goal) : null;
    while (writer.unexplained.poll() instanceof Goal goal) {
      if (mayRead.test(goal.relation()) && own.modeRefusal(goal, current) instanceof String why) {
        writer.warnings.add("%s would deny a call: %s".formatted(peer, why));
      }
      if (visible.apply(goal) instanceof Plan plan) {
        if (SlowLoops.warningFor(plan, visible) instanceof String warning) {
          writer.warnings.add(warning);
        }
        writer.describe(
            goal
                + (plan.isSelfContained()
                    ? ", on the spot"
                    : plan.forwards() ? ", answering its first caller directly" : ", tabled"),
            plan);
      }
    }
    return new Explanation(writer.lines.toString(), List.copyOf(writer.warnings));
  }

  private static final class Writer {
    private final Program program;
    private final Operand peer;
    private final boolean isOwner;
    private final StringBuilder lines = new StringBuilder();
    private final Set<String> warnings = new LinkedHashSet<>();

    /** By name: patterns that print alike differ only in how many bindings they expect. */
    private final Set<String> met = new HashSet<>();

    private final Deque<Goal> unexplained = new ArrayDeque<>();

    Writer(Program program, Text peer, boolean isOwner) {
      this.program = program;
      this.peer = new Operand.Constant(peer);
      this.isOwner = isOwner;
    }

    void describe(String title, Plan plan) {
      pay(title.length());
      lines.append(lines.isEmpty() ? "" : "\n").append(title).append('\n');
      describe(plan.roots(), 1);
    }

    /** Steps that follow one another line up; where rules part ways, each way is indented. */
    private void describe(Branch[] branches, int depth) {
      boolean forks = branches.length > 1;
      for (Branch branch : branches) {
        String words = words(branch.step());
        pay(2 * depth + words.length());
        lines.append("  ".repeat(depth)).append(forks ? "- " : "").append(words).append('\n');
        int inner = depth + (forks ? 1 : 0);
        if (branch.step() instanceof Step.Call call && call.refinement() != null) {
          lines.append("  ".repeat(inner)).append("once for each distinct answer:\n");
          describe(call.refinement().roots(), inner + 1);
        } else if (branch.step() instanceof Step.Await await
            && await.target().callee() instanceof Callee.Inline(Plan body)) {
          describe(body.roots(), inner + 1);
        }
        describe(branch.next(), inner);
        if (branch.refuted().length > 0) {
          lines.append("  ".repeat(inner)).append("or, if it is not empty:\n");
          describe(branch.refuted(), inner + 1);
        }
      }
    }

    /** A line is held several times over on its way to the client. */
    private static void pay(int characters) {
      Fuel.spend(10 + characters / 16, 128 + 8L * characters);
    }

    private String words(Step step) {
      return switch (step) {
        case Step.Lookup lookup -> (lookup.negated() ? "find nothing in a " : "") + access(lookup);
        case Step.Test _, Step.InList _ -> "compare";
        case Step.Assign _ -> "compute";
        case Step.Cite _ -> "note the proof";
        case Step.Emit _ -> "answer";
        case Step.Call call when call.target().callee() instanceof Callee.Deferred ->
            "since that has no result, apply its guards, and fail if they all hold";
        case Step.Call call when call.target().callee() instanceof Callee.Inline ->
            "go on if the aggregate's arithmetic fails";
        case Step.Await await
            when await.fold() == null && await.target().callee() instanceof Callee.Inline ->
            "go on if this finds no arithmetic that fails:";
        case Step.Call call ->
            "call "
                + words(call.target())
                + (call.probes() > 0 ? ", and keep the answers that were asked about" : "");
        case Step.Forward(Target target) -> "forward to " + words(target);
        case Step.Await await
            when await.fold() != null && await.target().callee() instanceof Callee.Named ->
            "count the answers of " + words(await.target()) + ", once it is complete";
        case Step.Await await when await.isTry() -> "see whether these add up:";
        case Step.Await await when await.fold() != null ->
            await.fold().name().toLowerCase(Locale.ROOT) + ", once these are complete:";
        case Step.Await await ->
            "wait until " + words(await.target()) + " is complete, and go on if it is empty";
      };
    }

    private String words(Target target) {
      Goal goal = target.callee().goal();
      boolean here = target.peer().equals(Operand.Slot.SELF) || target.peer().equals(peer);
      if ((here || target.peer() instanceof Operand.Slot) && met.add(goal.toString())) {
        unexplained.add(goal);
      }
      return goal
          + (here
              ? " here"
              : target.peer() instanceof Operand.Constant(var name)
                  ? " at " + name
                  : " at each peer named");
    }

    private String access(Step.Lookup lookup) {
      String relation = lookup.index().relation();
      List<Declaration.Column> columns =
          requireNonNull(requireNonNull(program.relation(relation)).declaration()).columns();
      if (!lookup.key().isEmpty() || columns.isEmpty()) {
        return "lookup of %s by (%s)"
            .formatted(
                relation,
                names(columns, lookup.index().columns().stream().limit(lookup.key().size())));
      }
      String known = names(columns, lookup.match().comparedColumns().boxed());
      warnings.add(
          known.isEmpty()
              ? "all of %s is scanned; bind one of its columns".formatted(relation)
              : "all of %s is scanned for each binding; %s add: .index %s(%s)."
                  .formatted(
                      relation, isOwner ? "to avoid that," : "its owner could", relation, known));
      return "SCAN of " + relation;
    }

    private static String names(List<Declaration.Column> columns, Stream<Integer> chosen) {
      return chosen.map(column -> columns.get(column).name()).collect(Collectors.joining(", "));
    }
  }
}
