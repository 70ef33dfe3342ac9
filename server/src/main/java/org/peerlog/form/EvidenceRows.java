package org.peerlog.form;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.engine.collection.Chains;
import org.peerlog.engine.collection.RowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.ByteReader;
import org.peerlog.value.Date;
import org.peerlog.value.Pack;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/**
 * The rows of evidence of each numbered part. Most rows differ only in their two dates, so a row is
 * kept as those and the number of its <i>pattern</i>, which is decoded once.
 */
final class EvidenceRows {
  /** A part with more rows than this is a finding, and they are not all looked at. */
  static final int MOST_ROWS = 256;

  private static final int PATTERN_BYTES = 320;
  private static final int UNDATED_COLUMNS = 4;
  private static final int BILL = 1;
  private static final int RAW = 2;

  /** Before every date. */
  private static final int NO_DAY = Integer.MIN_VALUE;

  private final MemoryAccount memory;
  private final RowSet patternNumbers;
  private final List<Evidence> patterns = new ArrayList<>();

  /** For each pattern, whether its basis means {@link #BILL}, {@link #RAW}, or both. */
  private final Ints bases;

  /** The packs of one certificate that have been read, without their dates. */
  private final RowSet undatedPacks;

  private final Ints patternsOfPacks;
  private final PackReader packs = new PackReader();
  private final Row undatedPack = new Row();
  private final Chains byPart;
  private final Tally tally;

  /** For each row: its pattern, and its first and last days if the pattern has a certificate. */
  private final Ints rows;

  private int filled;
  private final Row undated = new Row();
  private final ByteReader days = undated.reader();

  EvidenceRows(MemoryAccount memory) {
    this.memory = memory;
    patternNumbers = new RowSet(memory);
    bases = new Ints(memory);
    undatedPacks = new RowSet(memory);
    patternsOfPacks = new Ints(memory);
    byPart = new Chains(memory);
    tally = new Tally(memory);
    rows = new Ints(memory);
  }

  /** Counts the rows that came outside a pack. */
  Tally tally() {
    return tally;
  }

  void add(int part, Row row) {
    undated.wrap(row).keepFirst(UNDATED_COLUMNS);
    days.wrap(row).skip(undated.length());
    int first = days.isAtDate() ? days.getEpochDay() : NO_DAY;
    int last = days.isAtDate() ? days.getEpochDay() : NO_DAY; // None, too, if the first is none.
    int added = last == NO_DAY ? patternNumbers.add(1, row) : patternNumbers.add(0, undated);
    if (RowSet.isNew(added)) {
      Evidence pattern = Evidence.of(row.values(Evidence.COLUMNS));
      patterns.add(pattern);
      memory.reserve((long) PATTERN_BYTES + row.length());
      Value basis = pattern.basis();
      bases.set(
          added, (Evidence.meansBill(basis) ? BILL : 0) | (Evidence.meansRaw(basis) ? RAW : 0));
    }
    add(part, RowSet.numberOf(added), first, last);
  }

  /**
   * Returns false if the pack is malformed. One that differs from an earlier one only in its one
   * certificate's dates is not unpacked.
   */
  boolean addPack(int part, Row cell) {
    Row start = undatedPack.wrap(packs.textOf(cell));
    int last = Pack.dropLastDate(start);
    int first = Pack.dropLastDate(start); // None, too, if the last is none.
    int known = first == NO_DAY ? -1 : undatedPacks.find(0, start);
    if (known >= 0) {
      add(part, patternsOfPacks.get(known), first, last);
      return true;
    }
    int count = packs.read(part, cell, Evidence.COLUMNS, (row, same) -> add(same, row));
    if (count == 1 && lastDayOfNewest(part) != NO_DAY) {
      patternsOfPacks.set(RowSet.numberOf(undatedPacks.add(0, start)), rows.get(filled - 3));
    }
    return count >= 0;
  }

  private void add(int part, int pattern, int first, int last) {
    rows.set(filled++, pattern);
    rows.set(filled++, first);
    rows.set(filled++, last);
    byPart.add(part);
  }

  boolean isWhole(int part) {
    return tally.isWhole(part);
  }

  boolean hasNone(int part) {
    return byPart.newest(part) == Chains.END;
  }

  /** Whether some row says that the part has a bill, and none that it is raw. */
  boolean restsOnBillAlone(int part) {
    int all = 0;
    for (int at = byPart.newest(part); at != Chains.END; at = byPart.older(at)) {
      all |= bases.get(rows.get(3 * at));
    }
    return all == BILL;
  }

  boolean meansBill(int pattern) {
    return (bases.get(pattern) & BILL) != 0;
  }

  /** The part's pattern if its whole evidence is one certificate that holds on that day, or -1. */
  int onlyPatternOn(int epochDay, int part) {
    int at = byPart.newest(part);
    boolean isOnly = at != Chains.END && byPart.older(at) == Chains.END && isWhole(part);
    return isOnly && rows.get(3 * at + 1) <= epochDay && epochDay <= rows.get(3 * at + 2)
        ? rows.get(3 * at)
        : -1;
  }

  int lastDayOfNewest(int part) {
    return rows.get(3 * byPart.newest(part) + 2);
  }

  /** A new list, which is empty also if there are too many. */
  List<Evidence> of(int part) {
    List<Evidence> all = new ArrayList<>(2);
    for (int at = byPart.newest(part); at != Chains.END; at = byPart.older(at)) {
      if (all.size() == MOST_ROWS) {
        return new ArrayList<>();
      }
      Evidence pattern = patterns.get(rows.get(3 * at));
      all.add(
          pattern.hasCertificate() ? pattern.between(day(3 * at + 1), day(3 * at + 2)) : pattern);
    }
    return all;
  }

  private Date day(int place) {
    return requireNonNull(Date.ofEpochDay(rows.get(place)));
  }
}
