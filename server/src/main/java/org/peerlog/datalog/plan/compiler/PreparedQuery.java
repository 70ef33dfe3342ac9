package org.peerlog.datalog.plan.compiler;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;

/**
 * A query's planner with all its plans made, and what they assume of the peer's current rules.
 *
 * @param readable whether the asker may read each of the peer's relations that the query names
 */
record PreparedQuery(Planner planner, Program current, Map<String, Boolean> readable) {
  static PreparedQuery of(
      Planner outer,
      Query query,
      @Nullable Evidence evidence,
      Program current,
      Predicate<String> mayRead) {
    Map<String, Boolean> readable = new ConcurrentHashMap<>();
    Planner planner =
        outer.forQuery(
            query,
            current,
            name -> outer.defines(name) && readable.computeIfAbsent(name, mayRead::test));
    Set<Goal> met = new HashSet<>();
    Deque<Branch[]> unvisited = new ArrayDeque<>();
    if (evidence != null) {
      unvisited.add(planner.plan(query, evidence).roots());
    }
    while (unvisited.poll() instanceof Branch[] branches) {
      for (Branch branch : branches) {
        unvisited.push(branch.next());
        unvisited.push(branch.refuted());
        if (branch.step() instanceof Step.Call call && call.refinement() != null) {
          unvisited.push(call.refinement().roots());
        }
        Callee callee = calleeOf(branch.step());
        if (callee instanceof Callee.Inline(Plan part)) {
          unvisited.push(part.roots());
        } else if (callee instanceof Callee.OfQuery(Goal goal)
            && met.add(goal)
            && planner.plan(goal) instanceof Plan plan) {
          unvisited.push(plan.roots());
        }
      }
    }
    return new PreparedQuery(planner, current, readable);
  }

  /** False if the peer's rules have changed since, or the engine judges access differently. */
  boolean suits(Program now, Predicate<String> mayRead) {
    return current.equals(now)
        && readable.entrySet().stream()
            .allMatch(each -> mayRead.test(each.getKey()) == each.getValue());
  }

  private static @Nullable Callee calleeOf(Step step) {
    return switch (step) {
      case Step.Call call -> call.target().callee();
      case Step.Await await -> await.target().callee();
      case Step.Forward(Target target) -> target.callee();
      default -> null;
    };
  }
}
