package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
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
    BiConsumer<Value, @Nullable Origin> add =
        (supplier, origin) -> {
          if (!write.request.isMember(supplier)) {
            suppliers.add(new Value[] {supplier, Value.of(origin == null ? 1 : 0)}, origin);
          }
        };
    for (RowCursor lines = write.staged.added(BOM); lines.next(); ) {
      add.accept(lines.row()[2], lines.origin());
    }
    if (write.request.isDryRun()) {
      write.after.names(BOM, 2).search(_ -> true, supplier -> add.accept(supplier, null));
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
