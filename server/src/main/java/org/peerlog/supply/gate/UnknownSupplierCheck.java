package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;

import java.util.List;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.MemberNames;

/** Warns of a supplier that is neither a member nor in {@code outside}. */
final class UnknownSupplierCheck implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of(BOM, OUTSIDE);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    RowSorter suppliers = write.staged.newSorter();
    RowCursor lines = write.request.isDryRun() ? write.after.all(BOM) : write.staged.added(BOM);
    while (lines.next()) {
      Value supplier = lines.row()[2];
      if (!write.request.isMember(supplier)) {
        suppliers.add(
            new Value[] {supplier, Value.of(lines.origin() == null ? 1 : 0)}, lines.origin());
      }
    }
    var members = new MemberNames(write.request.directory());
    for (var each = new KeyGroups(suppliers.sorted()); each.hasNext(); ) {
      StagedRow first = each.takeFirst();
      Value supplier = first.row()[0];
      if (!write.after.has(OUTSIDE, supplier)) {
        notes.warning(
            first.origin(),
            ("supplier \"%s\" is neither a member nor in `outside`, so audits that reach it are"
                    + " incomplete; %s")
                .formatted(
                    write.quote(supplier, first.origin()),
                    members.like(supplier) instanceof Value member
                        ? "the member's name is " + write.quote(member, first.origin())
                        : "write the member's name, or list it in outside.csv"));
      }
    }
  }
}
