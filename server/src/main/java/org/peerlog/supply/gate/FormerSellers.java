package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;
import static org.peerlog.supply.gate.StandardTables.RAW;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.rules.TraceRules;

/**
 * Finds the members whose lots a peer has sold on, until a write by which it makes the part, buys
 * it from a non-member, or no longer lists it.
 */
final class FormerSellers {
  private static final List<String> LISTS = List.of(RAW, PRODUCT, SHIPMENT);

  private FormerSellers() {}

  /** Whether there may be any after a write of facts that changes no line. */
  static boolean mayFollow(Proposal write) {
    return Stream.concat(LISTS.stream(), Stream.of(LOT_INPUT, OUTSIDE))
        .anyMatch(write.staged::changes);
  }

  /** Gives each such part and member. */
  static void forEach(Proposal write, BiConsumer<Value, Value> action) {
    if (!write.before.hasRows(BOM) && !write.before.hasRules(BOM)) {
      return;
    }
    List<RowCursor> offers = LISTS.stream().map(write.before::all).toList();
    boolean mayBeDerived = LISTS.stream().anyMatch(write.before::hasRules);
    for (RowCursor parts = candidates(write).sorted(); parts.next(); ) {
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

  /** Asking for a part's sellers may read all of a rule's rows, so these must be few. */
  private static RowSorter candidates(Proposal write) {
    RowSorter parts = write.staged.newSorter();
    Consumer<Value> add = part -> parts.add(new Value[] {part}, null);
    Map<Value, Boolean> membersInOutside = new HashMap<>();
    Predicate<Value> isOwn =
        maker ->
            !write.request.isAnotherMember(maker)
                || membersInOutside.computeIfAbsent(maker, _ -> write.after.has(OUTSIDE, maker));
    forEachRun(write.staged.added(BOM), 0, _ -> true, add);
    forEachRun(write.staged.added(BOM), 1, line -> isOwn.test(line[2]), add);
    forEachRun(
        write.staged.added(LOT_INPUT),
        2,
        input -> !input[3].equals(write.request.self()) && isOwn.test(input[3]),
        add);
    LISTS.forEach(table -> forEachRun(write.staged.removed(table), 0, _ -> true, add));
    for (RowCursor names = write.staged.added(OUTSIDE); names.next(); ) {
      write.before.forEach(BOM, 2, names.row()[0], line -> add.accept(line.row()[1]));
    }
    if (write.staged.added(OUTSIDE).next()) {
      write.before.names(LOT_INPUT, 2).search(_ -> true, add);
    }
    if (write.after.hasRules(BOM) && write.changesRules()) {
      Consumer<Value> addUnlessStillResold =
          part -> {
            if (write.after.has(BOM, part)
                || write.after.valuesBeside(BOM, 1, part, 2).stream().anyMatch(isOwn)) {
              add.accept(part);
            }
          };
      LISTS.forEach(table -> write.before.names(table, 0).search(_ -> true, addUnlessStillResold));
    } else if (write.after.hasRules(BOM)) {
      write.derivedLines.forEachGained(
          line -> {
            add.accept(line[0]);
            if (isOwn.test(line[2])) {
              add.accept(line[1]);
            }
          });
    }
    return parts;
  }

  /** Gives a column of the rows that pass a test, but no value twice in a row. */
  private static void forEachRun(
      RowCursor rows, int column, Predicate<Value[]> test, Consumer<Value> action) {
    Value last = null;
    while (rows.next()) {
      Value[] row = rows.row();
      if (!row[column].equals(last) && test.test(row)) {
        last = row[column];
        action.accept(last);
      }
    }
  }

  static Set<Value> sellersOf(PeerState peer, Value part) {
    Set<Value> sellers = new HashSet<>();
    peer.ask(peer.facts(), TraceRules.SELLER, 0, part).rows().forEach(row -> sellers.add(row[1]));
    return sellers;
  }
}
