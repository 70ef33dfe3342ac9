package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;
import static org.peerlog.supply.gate.StandardTables.RAW;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.rules.TraceRules;

/** Finds the members whose lots a peer has sold on, until a write by which it makes the part. */
final class FormerSellers {
  private FormerSellers() {}

  /** Gives each such part and member. */
  static void forEach(Proposal write, BiConsumer<Value, Value> action) {
    if (!write.before.hasRows(BOM) && !write.before.hasRules(BOM)) {
      return;
    }
    List<RowCursor> offers = Stream.of(RAW, PRODUCT, SHIPMENT).map(write.before::all).toList();
    boolean mayBeDerived = write.before.hasRules(RAW) || write.before.hasRules(PRODUCT);
    for (RowCursor parts = mayBeMade(write).sorted(); parts.next(); ) {
      Value part = parts.row()[0];
      if (!parts.isRepeat()
          && (mayBeDerived || offers.stream().anyMatch(rows -> rows.nextWith(parts.sortKey(1))))
          && write.before.valuesBeside(BOM, 1, part, 2).stream()
              .anyMatch(write.request::isAnotherMember)) {
        Set<Value> sellers = sellersOf(write.before, part);
        sellers.removeAll(sellersOf(write.after, part));
        sellers.forEach(seller -> action.accept(part, seller));
      }
    }
  }

  /** Where rules may give the new bill, it is any part that is shipped or is a product. */
  private static RowSorter mayBeMade(Proposal write) {
    RowSorter parts = write.staged.newSorter();
    Value last = null;
    for (RowCursor rows = write.staged.added(BOM); rows.next(); ) {
      Value[] line = rows.row();
      if (!line[0].equals(last)) {
        last = line[0];
        parts.add(new Value[] {last}, null);
      }
      if (line[2].equals(write.request.self())) {
        parts.add(new Value[] {line[1]}, null);
      }
    }
    if (write.after.hasRules(BOM) && (write.changesRules() || write.derivedLines.mayChange())) {
      for (String table : List.of(PRODUCT, SHIPMENT)) {
        write.before.names(table, 0).search(_ -> true, part -> parts.add(new Value[] {part}, null));
      }
    }
    return parts;
  }

  private static Set<Value> sellersOf(PeerState peer, Value part) {
    Set<Value> sellers = new HashSet<>();
    peer.ask(peer.facts(), TraceRules.SELLER, 0, part).rows().forEach(row -> sellers.add(row[1]));
    return sellers;
  }
}
