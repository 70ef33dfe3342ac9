package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;
import static org.peerlog.supply.gate.StandardTables.RAW;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;
import static org.peerlog.supply.rules.TraceRules.CHANGE;
import static org.peerlog.supply.rules.TraceRules.END_OF_TAG;

import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.rules.TraceRules;

/**
 * Keeps the lines that leave a peer's bills, since the lots that it has made still contain them. A
 * write of facts or rules that takes lines away is a <i>change</i>, and changes are numbered. The
 * rows lie in {@code lot_spelling}, which all rules with lots declare:
 *
 * <pre>
 * ""               " next"      the number of the next change
 * ""               " day"       a day on which there were changes, and the first of them
 * ""               " outside"   a non-member that a lost line named
 * change and part  input        supplier: a line that left that part's bill then
 * part             " lost"      a change that took lines from its bill
 * part             " changed"   one that took lines from it or from an own part within it
 * part             " was in"    an assembly whose bill this own part has left
 * part             " left"      a supplier whose line of this part has left: see {@link LostLines}
 * part             " known"     "": it had a bill or was raw when it left one
 * part             " bought"    a change, and a member whose lots of it were sold on until then
 * part             " offered"   "": the peer offered it while it had such a member
 * part             " lot KEY"   the first change that the lot has seen: see {@link LotMarks}
 * </pre>
 *
 * <p>Invariant: a lot is clear of a change only if it has a row that says so. One that came in the
 * same write, or through a node that kept no such row, or that only a customer records, contains
 * the lines.
 */
final class BillHistory implements GateCheck {
  static final String KEPT = "lot_spelling";
  private static final Value PEER = Value.of("");
  private static final Value NEXT = Value.of(" next");
  private static final Value OUTSIDE = Value.of(" outside");
  private static final Value LOST = Value.of(" lost");
  private static final Value CHANGED = Value.of(" changed");
  private static final Value WAS_IN = Value.of(" was in");
  private static final Value KNOWN = Value.of(" known");
  private static final Value DAY = Value.of(" day");
  static final Value LEFT = Value.of(" left");
  private static final Value OFFERED = Value.of(" offered");
  private static final Value BOUGHT = Value.of(" bought");

  /** A peer with no row in any of these, or in what their rules read, has been emptied. */
  static final List<String> OF_PARTS = List.of(BOM, "part", RAW, LOT_INPUT, SHIPMENT);

  @Override
  public List<String> tables() {
    return List.of(BOM);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (!TraceRules.areIn(write.before.rules()) || !TraceRules.areIn(write.after.rules())) {
      return;
    }
    boolean changesLines = write.staged.changes(BOM) || write.derivedLines.mayChange();
    boolean changesLots = write.staged.changes(LOT_INPUT) || write.staged.changes(SHIPMENT);
    if (OF_PARTS.stream().anyMatch(table -> write.staged.removed(table).next())
        && isEmpty(write.after)) {
      forgetAll(write);
      return;
    }
    if (write.changesRules()
        ? isEmpty(write.before)
        : !(changesLines || FormerSellers.mayFollow(write))) {
      return;
    }
    Value next = first(write, PEER, NEXT);
    NavigableMap<String, Value> days = firstChangeOfEachDay(write);
    if (next != null && changesLots) {
      new LotMarks(write, next, days).update();
    }
    long number = next == null ? 1 : Long.parseLong(next.toString().substring(CHANGE.length()));
    boolean losesLines = changesLines && keepLostLines(write, change(number));
    boolean losesSellers = keepFormerSellers(write, change(number));
    if (losesLines || losesSellers) {
      write.history.remove(KEPT, PEER, NEXT, change(number));
      write.history.add(KEPT, PEER, NEXT, change(number + 1));
      if (days.ceilingKey(write.today.toString()) == null) {
        write.history.add(KEPT, PEER, DAY, Value.of(write.today + END_OF_TAG + change(number)));
      }
    }
  }

  private static boolean isEmpty(PeerState peer) {
    return AuditInputs.of(peer.rules()).ofParts().stream().noneMatch(peer::hasRows);
  }

  private static NavigableMap<String, Value> firstChangeOfEachDay(Proposal write) {
    NavigableMap<String, Value> days = new TreeMap<>();
    forEach(
        write,
        PEER,
        DAY,
        row -> {
          String[] dayAndChange = row.toString().split(END_OF_TAG, 2);
          if (dayAndChange.length == 2) {
            days.put(dayAndChange[0], Value.of(dayAndChange[1]));
          }
        });
    return days;
  }

  /** These sort as their numbers do. */
  private static Value change(long number) {
    return Value.of(CHANGE + String.format(Locale.ROOT, "%012d", number));
  }

  /** Returns whether there were any. A line whose quantity changes has not left. */
  private static boolean keepLostLines(Proposal write, Value change) {
    var changed = new RowSet(write.request.memory());
    RowSorter sources = write.staged.newSorter();
    Consumer<Value[]> keep =
        line -> {
          if (RowSet.isNew(changed.add(0, Row.of(line[0])))) {
            write.history.add(KEPT, line[0], LOST, change);
          }
          write.history.add(KEPT, Value.of(change + END_OF_TAG + line[0]), line[1], line[2]);
          sources.add(new Value[] {line[1], line[2], line[0]}, null);
        };
    forEachLostRow(write, keep);
    write.derivedLines.forEachLost(keep);
    if (changed.size() > 0) {
      keepSources(write, sources.sorted(), change);
    }
    for (int done = 0; done < changed.size(); ) {
      markAssemblies(write, changed, done, change);
      done = changed.size();
      for (RowCursor lines = write.derivedLines.all(); lines.next(); ) {
        Value[] line = lines.row();
        if (changed.find(0, Row.of(line[1])) >= 0 && isOwn(write, line[2])) {
          var _ = changed.add(0, Row.of(line[0]));
        }
      }
    }
    return changed.size() > 0;
  }

  private static void forEachLostRow(Proposal write, Consumer<Value[]> action) {
    RowCursor added = write.staged.added(BOM);
    RowCursor staying = write.after.all(BOM);
    for (var rows = new KeyGroups(write.staged.removed(BOM), 3); rows.hasNext(); ) {
      byte[] key = rows.key();
      Value[] line = rows.takeFirst().row();
      // The first merge spares a read of the store for each new quantity.
      if (!added.nextWith(key) && !staying.nextWith(key)) {
        action.accept(line);
      }
    }
  }

  /**
   * @param lost the lines, as (part, supplier, assembly), to be merged with the stored parts
   */
  private static void keepSources(Proposal write, RowCursor lost, Value change) {
    RowCursor raw = write.before.all(RAW);
    RowCursor bills = write.before.all(BOM);
    RowCursor products = write.before.all(PRODUCT);
    RowCursor shipments = write.before.all(SHIPMENT);
    Value[] last = {};
    boolean wasListed = false;
    boolean isOwn = false;
    boolean wasKnown = false;
    while (lost.next()) {
      Value[] line = lost.row();
      Value part = line[0];
      Value supplier = line[1];
      boolean isNewPart = last.length == 0 || !last[0].equals(part);
      if (isNewPart) {
        boolean wasRaw = had(write.before, RAW, raw, lost);
        wasKnown = wasRaw || had(write.before, BOM, bills, lost);
        wasListed =
            wasRaw
                || had(write.before, PRODUCT, products, lost)
                || had(write.before, SHIPMENT, shipments, lost);
      }
      if (isNewPart || !last[1].equals(supplier)) {
        isOwn = isOwn(write, supplier);
        write.history.add(KEPT, part, LEFT, supplier);
        if (!isOwn && !(wasKnown && write.before.has(BOM, part))) {
          if (keepSeller(write, part, supplier, change)
              && wasListed
              && wasOffered(write, part, supplier)) {
            write.history.add(KEPT, part, OFFERED, PEER);
          }
        } else if (isOwn && wasKnown) {
          write.history.add(KEPT, part, KNOWN, PEER);
        }
        if (isOwn && !supplier.equals(write.request.self())) {
          write.history.add(KEPT, PEER, OUTSIDE, supplier);
        }
      }
      if (isOwn) {
        write.history.add(KEPT, part, WAS_IN, line[2]);
      }
      last = line;
    }
  }

  /** Whether a stored or derived row begins with the part that {@code lost} has come to. */
  private static boolean had(PeerState peer, String table, RowCursor stored, RowCursor lost) {
    return stored.nextWith(lost.sortKey(1))
        || (peer.hasRules(table) && peer.has(table, lost.row()[0]));
  }

  /**
   * Returns whether the peer may have sold lots of it on: it bought it by a line of {@code bom}.
   */
  private static boolean keepSeller(Proposal write, Value part, Value supplier, Value change) {
    Set<Value> suppliers = write.before.valuesBeside(BOM, 1, part, 2);
    boolean wasBought = suppliers.contains(supplier) && !suppliers.contains(write.request.self());
    if (wasBought) {
      addSeller(write, part, supplier, change);
    }
    return wasBought;
  }

  /** For a listed part. Only a non-member's leaves a doubt, and the rules may scan to settle it. */
  private static boolean wasOffered(Proposal write, Value part, Value supplier) {
    return Stream.concat(
                write.before.valuesBeside(BOM, 1, part, 2).stream(),
                write.before.valuesBeside(LOT_INPUT, 2, part, 3).stream())
            .noneMatch(each -> write.before.has(StandardTables.OUTSIDE, each))
        || FormerSellers.sellersOf(write.before, part).contains(supplier);
  }

  /** Those that it loses in other ways than with their lines. Returns whether there were any. */
  private static boolean keepFormerSellers(Proposal write, Value change) {
    long before = write.history.count();
    FormerSellers.forEach(
        write,
        (part, seller) -> {
          addSeller(write, part, seller, change);
          write.history.add(KEPT, part, OFFERED, PEER);
        });
    return write.history.count() > before;
  }

  private static void addSeller(Proposal write, Value part, Value seller, Value change) {
    write.history.add(KEPT, part, BOUGHT, Value.of(change + END_OF_TAG + seller));
    write.history.add(KEPT, part, CHANGED, change);
  }

  /** Marks the parts from that place on, and adds those that they go into. */
  private static void markAssemblies(Proposal write, RowSet changed, int from, Value change) {
    for (int next = from; next < changed.size(); next++) {
      Value part = changed.row(next).values()[0];
      write.history.add(KEPT, part, CHANGED, change);
      write.before.forEach(
          BOM,
          1,
          part,
          use -> {
            if (isOwn(write, use.row()[2])) {
              var _ = changed.add(0, Row.of(use.row()[0]));
            }
          });
      forEach(
          write,
          part,
          WAS_IN,
          assembly -> {
            var _ = changed.add(0, Row.of(assembly));
          });
    }
  }

  /** Whether the peer itself answers for that supplier's parts. */
  private static boolean isOwn(Proposal write, Value supplier) {
    return !write.request.isAnotherMember(supplier) || write.before.has("outside", supplier);
  }

  /** So that an emptied peer can take other rules. */
  private static void forgetAll(Proposal write) {
    for (RowCursor rows = write.after.all(KEPT); rows.next(); ) {
      write.history.remove(KEPT, rows.row());
    }
  }

  static void forEach(Proposal write, Value part, Value name, Consumer<Value> action) {
    var _ =
        find(
            write.staged.before(),
            KEPT,
            new Value[] {part, name},
            value -> {
              action.accept(value);
              return false;
            });
  }

  static Value earlier(Value change, Value other) {
    return change.toString().compareTo(other.toString()) <= 0 ? change : other;
  }

  private static @Nullable Value first(Proposal write, Value part, Value name) {
    return find(write.staged.before(), KEPT, new Value[] {part, name}, _ -> true);
  }

  private static @Nullable Value find(
      Snapshot peer, String table, Value[] key, Predicate<Value> test) {
    Index index = requireNonNull(FactRows.declaration(peer.program(), table)).indexes().getFirst();
    for (Page page = peer.read(index, key); ; page = page.rest().get()) {
      for (int row = 0; row < page.rows(); row++) {
        Value following = page.cells()[row * index.columns().size() + key.length];
        if (test.test(following)) {
          return following;
        }
      }
      if (page.rest() == null) {
        return null;
      }
    }
  }
}
