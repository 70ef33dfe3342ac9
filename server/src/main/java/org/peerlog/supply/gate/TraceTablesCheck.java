package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;

import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.rules.TraceRules;

/**
 * Refuses rules under which the forms could no longer read the tables of recalls and screening. If
 * a peer has such rules already, each write to those tables says so. It also keeps {@code
 * lot_spelling}, so no client may skip it.
 */
final class TraceTablesCheck implements GateCheck {
  private static final String SPELLINGS = "lot_spelling";
  private static final String ADVICE =
      "recalls and screens can't read lot_input, notice and declaration unless they, and the"
          + " relations that the standard rules derive, have just their standard columns; keep"
          + " further columns in a table of your own";

  @Override
  public List<String> tables() {
    return List.of();
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (TraceRules.areIn(write.after.rules())) {
      keepSpellings(write, notes);
    } else if (TraceRules.areIn(write.before.rules())) {
      notes.problem((Origin) null, ADVICE);
    } else if (write.changesRules()
        || Stream.of(TraceTable.values())
            .anyMatch(each -> write.staged.relations().contains(each.relation))) {
      notes.warnOnce(ADVICE);
    }
  }

  private static void keepSpellings(Proposal write, LoadNotes notes) {
    if (!write.request.options().allowsWithdrawals() && write.staged.removed(SPELLINGS).next()) {
      notes.needs("allow_withdrawals");
      notes.problem(
          write.request.firstSectionOf(SPELLINGS),
          "this would drop or change rows of lot_spelling, which could hide a finding");
    }
    boolean isFirst = !TraceRules.areIn(write.before.rules());
    Value[] last = {};
    for (RowCursor rows = isFirst ? write.after.all(LOT_INPUT) : write.staged.added(LOT_INPUT);
        rows.next(); ) {
      Value[] row = rows.row();
      if (last.length == 0 || !last[0].equals(row[0]) || !last[1].equals(row[1])) {
        last = new Value[] {row[0], row[1]};
        keepSpelling(write, row[0], row[1]);
      }
      keepSpelling(write, row[2], row[4]);
    }
  }

  private static void keepSpelling(Proposal write, Value part, Value lot) {
    Value key = TraceRules.keyOf(lot);
    if (!key.equals(lot)) {
      write.history.add(SPELLINGS, part, key, lot);
    }
  }
}
