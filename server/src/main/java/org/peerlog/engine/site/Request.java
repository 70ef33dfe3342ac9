package org.peerlog.engine.site;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.plan.Lead;
import org.peerlog.store.Lookahead;
import org.peerlog.value.Value;

/** A task that starts a goal on one binding, and so can say beforehand which facts it will want. */
abstract class Request implements Runnable {
  private final @Nullable SubgoalTable table;
  final Value[] binding;

  /**
   * @param table null if no goal will be started after all
   */
  Request(@Nullable SubgoalTable table, Value[] binding) {
    this.table = table;
    this.binding = binding;
  }

  final void announce(Lookahead lookahead) {
    if (table != null) {
      List<Lead> leads = table.plan.leads();
      for (int i = 0; i < leads.size(); i++) {
        lookahead.expect(
            table.visit.snapshot, leads.get(i).index(), binding[leads.get(i).column()]);
      }
    }
  }
}
