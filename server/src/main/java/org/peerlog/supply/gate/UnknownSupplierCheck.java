package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.MemberNames;

/**
 * Warns of a supplier in a bill, or the maker of an input, that is neither a member nor in {@code
 * outside}.
 */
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
    if (TraceTable.areStandardIn(write.after.rules())
        && StandardTables.fits(write.after.rules(), LOT_INPUT)) {
      // Old lots go on naming a supplier that has left the bills.
      boolean losesNonMembers = write.staged.removed(OUTSIDE).next();
      Set<Value> makers = new HashSet<>();
      RowCursor inputs =
          losesNonMembers ? write.after.all(LOT_INPUT) : write.staged.added(LOT_INPUT);
      while (inputs.next()) {
        Value maker = inputs.row()[3];
        if (makers.add(maker)) {
          Fuel.spend(1, RowMemory.bytesOf(new Value[] {maker}));
          add.accept(maker, inputs.origin());
        }
      }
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
