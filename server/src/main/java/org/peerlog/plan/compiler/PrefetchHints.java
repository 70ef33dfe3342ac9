package org.peerlog.plan.compiler;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.language.ast.Index;
import org.peerlog.plan.Branch;
import org.peerlog.plan.LocalGoal;
import org.peerlog.plan.Operand;
import org.peerlog.plan.Plan;
import org.peerlog.plan.PrefetchHint;
import org.peerlog.plan.Step;
import org.peerlog.plan.Target;

/**
 * Finds a goal's first few {@link PrefetchHint}s, also among the goals that it finishes on the
 * spot.
 */
final class PrefetchHints {
  private static final int MOST = 6;

  private PrefetchHints() {}

  static List<PrefetchHint> of(Branch[] roots, int bindingWidth) {
    Set<PrefetchHint> leads = new LinkedHashSet<>();
    var branches = new ArrayDeque<>(Arrays.asList(roots));
    while (leads.size() < MOST && branches.poll() instanceof Branch branch) {
      Step step = branch.step();
      Target target =
          step instanceof Step.Call call
              ? call.target()
              : step instanceof Step.Await await ? await.target() : null;
      if (step instanceof Step.Lookup lookup && !lookup.key().isEmpty()) {
        add(leads, lookup.index(), lookup.key().getFirst(), bindingWidth);
      } else if (target != null && target.local() instanceof LocalGoal callee) {
        Arrays.stream(callee.plan().leads())
            .forEach(
                lead ->
                    add(leads, lead.index(), target.arguments().get(lead.column()), bindingWidth));
      }
      Collections.addAll(branches, branch.next());
      Collections.addAll(branches, branch.refuted());
    }
    return leads.stream().map(StepInterner::of).toList();
  }

  private static void add(Set<PrefetchHint> leads, Index index, Operand value, int bindingWidth) {
    int column = value instanceof Operand.Slot(int slot) ? slot - Plan.BINDING_SLOT : -1;
    if (column >= 0 && column < bindingWidth) {
      leads.add(new PrefetchHint(index, column));
    }
  }
}
