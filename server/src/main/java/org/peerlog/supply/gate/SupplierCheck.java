package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;

import java.util.List;
import java.util.function.Consumer;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.feed.MemberNames;

/** Refuses to put a member in {@code outside}, where an audit would not ask it. */
final class SupplierCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.OUTSIDE;
  }

  @Override
  public List<String> tables() {
    return List.of(OUTSIDE);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    var members = new MemberNames(write.request.directory());
    if (write.after.hasRules(OUTSIDE) && !new TouchedParts(write).isEmpty()) {
      write.after.forEach(
          OUTSIDE,
          action -> forEachNewSupplier(write, action),
          row -> checkSupplier(write, row[0], members, notes));
      return;
    }
    for (RowCursor added = write.staged.added(OUTSIDE); added.next(); ) {
      checkSupplier(write, added.row()[0], members, notes);
    }
  }

  private static void forEachNewSupplier(Proposal write, Consumer<Value> action) {
    if (StandardTables.fits(write.after.rules(), BOM)) {
      RowCursor lines = write.changesRules() ? write.after.all(BOM) : write.staged.added(BOM);
      while (lines.next()) {
        action.accept(lines.row()[2]);
      }
    }
  }

  private static void checkSupplier(
      Proposal write, Value supplier, MemberNames members, LoadNotes notes) {
    if (members.like(supplier) instanceof Value member && !write.before.has(OUTSIDE, supplier)) {
      Origin origin = write.originOf(supplier, OUTSIDE);
      notes.problem(
          origin,
          ("supplier \"%s\" is the member %s, which answers for its own parts; take it out of"
                  + " `outside`, and write the member's name in the bills")
              .formatted(write.quote(supplier, origin), member));
    }
  }
}
