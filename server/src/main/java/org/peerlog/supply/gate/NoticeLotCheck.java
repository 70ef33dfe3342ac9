package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.NOTICE;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.peerlog.client.Check;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.LotNames;
import org.peerlog.supply.feed.NearPrefixes;
import org.peerlog.supply.feed.Spelling;

/**
 * Refuses a write after which a notice misses a lot of its part that the peer has shipped or
 * recorded, because one of the two is spelt in another way, or because the notice has that lot
 * among other words. Either of them may come second.
 */
final class NoticeLotCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.REVOCATIONS;
  }

  @Override
  public List<String> tables() {
    return List.of(NOTICE, LOT_INPUT, SHIPMENT);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (!write.after.hasRows(NOTICE)) {
      return;
    }
    RowSorter parts = write.staged.newSorter();
    addParts(write.staged.added(NOTICE), 1, parts);
    addParts(write.staged.added(SHIPMENT), 0, parts);
    addParts(write.staged.added(LOT_INPUT), 0, parts);
    addParts(write.staged.added(LOT_INPUT), 2, parts);
    var memory = new RowMemory();
    for (var each = new KeyGroups(parts.sorted()); each.hasNext(); ) {
      Value part = each.takeFirst().row()[0];
      for (Value maker : write.after.valuesBeside(NOTICE, 1, part, 2)) {
        new Run(write, part, maker, notes).check(memory);
      }
    }
  }

  private static void addParts(RowCursor rows, int column, RowSorter parts) {
    for (Value last = null; rows.next(); ) {
      Value part = rows.row()[column];
      if (!part.equals(last)) {
        parts.add(new Value[] {part}, null);
      }
      last = part;
    }
  }

  /** For the notices of one part under one name for its maker. */
  private static final class Run {
    private static final int BYTES_FOR_A_SKELETON = 200;

    private final Proposal write;
    private final Value part;
    private final Value maker;
    private final LoadNotes notes;

    /** One notice for each key. A stored one has the place of an added one. */
    private final Map<String, StagedRow> notices = new LinkedHashMap<>();

    /** By its skeleton, each piece of a notice's lot, and the whole of it. */
    private final Map<String, List<Piece>> pieces = new HashMap<>();

    private final Set<String> matched = new HashSet<>();
    private final Map<String, Miss> misses = new LinkedHashMap<>();
    private long bytes;

    private record Piece(String text, String ofKey) {
      boolean isWhole() {
        return text.equals(ofKey);
      }
    }

    private record Miss(Piece piece, Value lot) {}

    Run(Proposal write, Value part, Value maker, LoadNotes notes) {
      this.write = write;
      this.part = part;
      this.maker = maker;
      this.notes = notes;
    }

    void check(RowMemory memory) {
      var _ =
          write.after.find(
              NOTICE,
              List.of(1, 2),
              new Value[] {part, maker},
              notice -> {
                bytes += RowMemory.bytesOf(notice.row());
                notices.put(Folding.keyOf(notice.row()[3].toString()), notice);
                memory.hold(bytes);
                return false;
              });
      if (notices.containsKey(TraceTable.ANY.toString())) {
        return;
      }
      var ofAdded = new NearPrefixes();
      notices.forEach(
          (key, notice) -> {
            for (String text : LotNames.piecesOf(key)) {
              pieces
                  .computeIfAbsent(Spelling.skeleton(text), _ -> new ArrayList<>(1))
                  .add(new Piece(text, key));
              bytes += BYTES_FOR_A_SKELETON + 4L * text.length();
              if (notice.origin() != null) {
                ofAdded.addSpellings(text);
              }
            }
            memory.hold(bytes);
          });
      if (notices.values().stream().anyMatch(notice -> notice.origin() != null)) {
        searchLots(
            write.after, ofAdded::mayBegin, lot -> meet(lot, notice -> notice.origin() != null));
      }
      forEachAddedLot(lot -> meet(lot, _ -> true));
      misses.forEach(this::judge);
    }

    private void meet(Value lot, Predicate<StagedRow> counts) {
      String key = Folding.keyOf(lot.toString());
      if (notices.containsKey(key)) {
        matched.add(key);
        return;
      }
      for (Piece piece : pieces.getOrDefault(Spelling.skeleton(key), List.of())) {
        Fuel.spend(1, 0);
        if (counts.test(notices.get(piece.ofKey)) && TouchedParts.mayBeOne(piece.text, key)) {
          misses.merge(
              piece.ofKey, new Miss(piece, lot), (one, other) -> one.piece.isWhole() ? one : other);
        }
      }
    }

    /** A lot may well hold another's number, as a sublot does, if the peer has both. */
    private void judge(String key, Miss miss) {
      StagedRow notice = notices.get(key);
      if (notice == null
          || (!miss.piece.isWhole() && (notice.origin() == null || matched.contains(key)))
          || (notice.origin() == null && had(miss.lot))) {
        return;
      }
      notes.problem(
          notice.origin() == null ? write.originOf(part, SHIPMENT, LOT_INPUT) : notice.origin(),
          "the notice %s names the lot \"%s\", so it misses your lot \"%s\" of %s; %s"
              .formatted(
                  write.quote(notice.row()[0], notice.origin()),
                  write.quote(notice.row()[3], notice.origin()),
                  write.quote(miss.lot),
                  part,
                  miss.piece.isWhole()
                      ? "spell them alike, or give the notice a row for each"
                      : "give each lot a row of its own, with nothing but its number"));
    }

    private boolean had(Value lot) {
      var prefixes = new NearPrefixes();
      prefixes.addSpellings(lot.toString());
      Set<Value> found = new HashSet<>();
      searchLots(write.before, prefixes::mayBegin, found::add);
      return found.contains(lot);
    }

    private void searchLots(PeerState peer, Predicate<String> mayBegin, Consumer<Value> action) {
      for (String table : List.of(SHIPMENT, LOT_INPUT)) {
        peer.names(table, List.of(0, 1), part).search(mayBegin, action);
      }
      for (Value supplier : suppliers()) {
        peer.names(LOT_INPUT, List.of(2, 3, 4), part, supplier).search(mayBegin, action);
      }
    }

    private void forEachAddedLot(Consumer<Value> action) {
      for (String table : List.of(SHIPMENT, LOT_INPUT)) {
        forEachAdded(table, List.of(0), new Value[] {part}, 1, action);
      }
      for (Value supplier : suppliers()) {
        forEachAdded(LOT_INPUT, List.of(2, 3), new Value[] {part, supplier}, 4, action);
      }
    }

    private void forEachAdded(
        String table, List<Integer> columns, Value[] key, int lot, Consumer<Value> action) {
      var _ =
          write.after.find(
              table,
              columns,
              key,
              each -> {
                if (each.origin() != null) {
                  action.accept(each.row()[lot]);
                }
                return each.origin() == null;
              });
    }

    /** Those whose lots of the part the notices are about. */
    private List<Value> suppliers() {
      return write.after.valuesBeside(LOT_INPUT, 2, part, 3).stream()
          .filter(
              each ->
                  each.equals(maker)
                      || (maker.equals(write.request.self())
                          && !write.request.isAnotherMember(each)))
          .toList();
    }
  }
}
