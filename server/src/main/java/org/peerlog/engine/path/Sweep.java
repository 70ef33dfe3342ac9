package org.peerlog.engine.path;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.language.ast.Index;
import org.peerlog.plan.Branch;
import org.peerlog.plan.Operand;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.value.Date;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/**
 * A sample of the bindings for which a goal may make tail calls at one peer. They are the keys of
 * the stored relations that its rules look up first.
 */
final class Sweep {
  /** A loop has dozens of links and of ways in, and a walk from any one of them finds it. */
  private static final int ONE_IN = 8;

  private static final int DEEPEST_INLINE_CALL = 4;

  final Hints.PeerGoal goal;
  final Date today;

  private final Snapshot snapshot;
  private final long seed;
  private final ArrayDeque<Source> sources = new ArrayDeque<>();
  private final ArrayDeque<Row> sampled = new ArrayDeque<>();
  private @Nullable Page page;

  /**
   * @param columns of the index's relation, one for each of the binding's
   */
  private record Source(Index index, List<Integer> columns) {}

  Sweep(Hints.PeerGoal goal, Date today, Snapshot snapshot, Plan plan, long seed) {
    this.goal = goal;
    this.today = today;
    this.snapshot = snapshot;
    this.seed = seed;
    Arrays.stream(plan.roots())
        .filter(Sweep::forwards)
        .forEach(root -> findSources(root, slots(IntStream.range(0, plan.bindingWidth())), 0));
  }

  boolean isOfOtherRulesThan(PeerContext peer) {
    return goal.peer() == peer.id() && !snapshot.program().equals(peer.snapshot().program());
  }

  boolean isOver() {
    return sources.isEmpty() && sampled.isEmpty();
  }

  /** Reads at most one page, and so may give null before it is over. */
  @Nullable Call next() {
    if (sampled.isEmpty() && sources.peek() instanceof Source source) {
      page =
          page != null && page.rest() != null
              ? page.rest().get()
              : snapshot.read(source.index, Value.NONE);
      sample(source, page);
      if (page.rest() == null) {
        sources.remove();
      }
    }
    return sampled.poll() instanceof Row row ? new Call(goal.peer(), goal.goal(), row) : null;
  }

  private void sample(Source source, Page rows) {
    int arity = source.index.columns().size();
    var values = new Value[source.columns.size()];
    for (int row = 0; row < rows.rows(); row++) {
      for (int i = 0; i < values.length; i++) {
        values[i] = rows.cells()[row * arity + source.columns.get(i)];
      }
      Row binding = Row.of(values);
      if (binding.hash(seed) % ONE_IN == 0 && !binding.equals(sampled.peekLast())) {
        sampled.add(binding);
      }
    }
  }

  /**
   * @param binding where the binding's values are in this branch's frame
   */
  private void findSources(Branch branch, List<Operand> binding, int depth) {
    if (branch.step() instanceof Step.Lookup lookup
        && !lookup.negated()
        && lookup.key().containsAll(binding)) {
      List<Integer> order = lookup.index().columns();
      var source =
          new Source(
              lookup.index(), binding.stream().map(lookup.key()::indexOf).map(order::get).toList());
      if (!sources.contains(source)) {
        sources.add(source);
      }
    } else if (branch.step() instanceof Step.Call call
        && call.target().local() != null
        && depth < DEEPEST_INLINE_CALL
        && call.target().arguments().containsAll(binding)) {
      List<Operand> inner = slots(binding.stream().mapToInt(call.target().arguments()::indexOf));
      for (Branch root : call.target().local().plan().roots()) {
        findSources(root, inner, depth + 1);
      }
    } else {
      Arrays.stream(branch.next()).forEach(next -> findSources(next, binding, depth));
    }
  }

  private static List<Operand> slots(IntStream columns) {
    return columns.<Operand>mapToObj(i -> new Operand.Slot(Plan.BINDING_SLOT + i)).toList();
  }

  private static boolean forwards(Branch branch) {
    return branch.step() instanceof Step.Forward
        || Arrays.stream(branch.next()).anyMatch(Sweep::forwards)
        || Arrays.stream(branch.refuted()).anyMatch(Sweep::forwards);
  }
}
