package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.RowSet;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.plan.Operand;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Sequel;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * Takes a query's {@link Sequel} at the peer that it is for. This is only ever an offer: unless the
 * peer can answer on the spot from a public relation, the first answer goes on to the origin as it
 * would have, and every refusal and error is met there in the ordinary way.
 */
final class Shortcut {
  private final Visit visit;
  private final ReturnAddress address;
  private final ReturnAddress plain;
  private final Sequel sequel;
  private final RowSet offered;
  private final @Nullable SubgoalTable table;

  Shortcut(Visit visit, ReturnAddress address, Sequel sequel) {
    this.visit = visit;
    this.address = address;
    this.plain = address.withoutSequel();
    this.sequel = sequel;
    this.offered = new RowSet(sequel.width(), visit.site.meter);
    Plan plan = visit.planner.plan(sequel.goal());
    this.table =
        plan != null && plan.isSelfContained() && visit.isPublic(plan)
            ? visit.table(plan, LongList.of())
            : null;
  }

  boolean serves(ReturnAddress other) {
    return address.equals(other);
  }

  void offer(long tag, Value[] first) {
    if (!RowSet.isNew(offered.add(tag, first, 0))) {
      return;
    }
    visit.site.agenda.add(
        plain.level(),
        new Request(table, Operand.row(sequel.arguments(), first)) {
          @Override
          public void run() {
            take(tag, first, binding);
          }
        });
  }

  private void take(long tag, Value[] first, Value[] binding) {
    Site site = visit.site;
    Page second =
        table == null ? null : table.onTheSpot(binding, site.interpreter.newSpotDeadline());
    if (table == null || second == null) {
      site.switchboard.answer(visit, plain, plain.inbox(), tag, first, 0, first.length);
      return;
    }
    int more = sequel.goal().answerWidth();
    int rows = sequel.negated() ? (second.rows() == 0 ? 1 : 0) : second.rows();
    for (int row = 0; row < rows; row++) {
      var both = new Value[first.length + more];
      System.arraycopy(first, 0, both, 0, first.length);
      System.arraycopy(second.cells(), row * more, both, first.length, more);
      site.switchboard.answer(visit, plain, plain.sequelInbox(), tag, both, 0, both.length);
    }
    if (plain.peer() != visit.peer.id()) {
      table.bindingsFromOthers++;
      table.tuplesToOthers += rows;
    }
  }
}
