package org.peerlog.supply.form;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.DeferredLongs;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.Longs;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The rows of evidence of each numbered part. Most rows differ only in their two dates, so a row is
 * kept as those and the number of its <i>pattern</i>, which is decoded once.
 */
final class EvidenceRows {
  /** A part with more rows than this is a finding, and they are not all looked at. */
  static final int MOST_ROWS = 256;

  private static final int PATTERN_BYTES = 320;
  private static final int UNDATED_COLUMNS = 4;
  private static final int KNOWN_PACKS = 64;
  private static final int KNOWN_PACK_BYTES = 128;
  private static final int BILL = 1;
  private static final int RAW = 2;

  // A row is a long: its pattern plus one, and then its first and last days since NO_DAY.
  private static final int DAY_BITS = 22;
  private static final int MOST_PATTERNS = (1 << (Long.SIZE - 2 * DAY_BITS)) - 1;

  /** Before every date. */
  private static final int NO_DAY = -(1 << 20);

  private final MemoryAccount memory;
  private final RowSet patternNumbers;
  private final List<Evidence> patterns = new ArrayList<>();

  /** For each pattern, whether its basis means {@link #BILL}, {@link #RAW}, or both. */
  private final Ints bases;

  // Some packs of one certificate that have been read, without their dates, and their patterns.
  private final @Nullable Row[] undatedPacks = new Row[KNOWN_PACKS];
  private final int[] patternsOfPacks = new int[KNOWN_PACKS];

  private final PackReader packs = new PackReader();
  private final Row undatedPack = new Row();
  private final Tally tally;

  /** By part: its first row, or 0. Most parts have no other. */
  private final DeferredLongs firstRows;

  private final Longs laterRows;
  private int laterCount;
  private final Chains laterByPart;
  private long newestRow;

  private final Row undated = new Row();
  private final ByteReader days = undated.reader();

  EvidenceRows(MemoryAccount memory) {
    this.memory = memory;
    patternNumbers = new RowSet(memory);
    bases = new Ints(memory);
    firstRows = new DeferredLongs(memory);
    laterRows = new Longs(memory);
    laterByPart = new Chains(memory);
    tally = new Tally(memory);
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
      if (added == MOST_PATTERNS) {
        throw MemoryLimitException.tooLarge();
      }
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
    int place = start.hashCode() & (KNOWN_PACKS - 1);
    if (first != Integer.MIN_VALUE && start.equals(undatedPacks[place])) {
      add(part, patternsOfPacks[place], first, last);
      return true;
    }
    int count = packs.read(part, cell, Evidence.COLUMNS, (row, same) -> add(same, row));
    if (count == 1
        && lastDayOf(newestRow) != NO_DAY
        && start.length() <= KNOWN_PACK_BYTES
        && patterns.get(patternOf(newestRow)).objection() == null) { // Those mostly name a day.
      undatedPacks[place] = start.copy();
      patternsOfPacks[place] = patternOf(newestRow);
    }
    return count >= 0;
  }

  private void add(int part, int pattern, int first, int last) {
    newestRow = ((pattern + 1L) << DAY_BITS | (first - NO_DAY)) << DAY_BITS | (last - NO_DAY);
    if (hasNone(part)) {
      firstRows.add(part, newestRow);
    } else {
      laterRows.set(laterCount++, newestRow);
      laterByPart.add(part);
    }
  }

  boolean isWhole(int part) {
    return tally.isWhole(part);
  }

  boolean hasNone(int part) {
    return firstRows.isZero(part);
  }

  /** Whether some row says that the part has a bill, and none that it is raw. */
  boolean restsOnBillAlone(int part) {
    int all = hasNone(part) ? 0 : bases.get(patternOf(firstRows.get(part)));
    for (int at = laterByPart.newest(part); at != Chains.END; at = laterByPart.older(at)) {
      all |= bases.get(patternOf(laterRows.get(at)));
    }
    return all == BILL;
  }

  boolean meansBill(int pattern) {
    return (bases.get(pattern) & BILL) != 0;
  }

  /** The part's pattern if its whole evidence is one certificate that holds on that day, or -1. */
  int onlyPatternOn(int epochDay, int part) {
    long row = firstRows.get(part);
    boolean holds = firstDayOf(row) <= epochDay && epochDay <= lastDayOf(row);
    return holds && laterByPart.newest(part) == Chains.END && isWhole(part) ? patternOf(row) : -1;
  }

  int lastDayOfFirstRow(int part) {
    return lastDayOf(firstRows.get(part));
  }

  /** A new list, which is empty also if there are too many. */
  List<Evidence> of(int part) {
    List<Evidence> all = new ArrayList<>(2);
    for (int at = laterByPart.newest(part); at != Chains.END; at = laterByPart.older(at)) {
      if (all.size() == MOST_ROWS - 1) {
        return new ArrayList<>();
      }
      all.add(decode(laterRows.get(at)));
    }
    if (!hasNone(part)) {
      all.add(decode(firstRows.get(part)));
    }
    return all;
  }

  private Evidence decode(long row) {
    Evidence pattern = patterns.get(patternOf(row));
    return pattern.hasCertificate()
        ? pattern.between(day(firstDayOf(row)), day(lastDayOf(row)))
        : pattern;
  }

  private static int patternOf(long row) {
    return (int) (row >>> (2 * DAY_BITS)) - 1;
  }

  private static int firstDayOf(long row) {
    return lastDayOf(row >>> DAY_BITS);
  }

  private static int lastDayOf(long row) {
    return ((int) row & ((1 << DAY_BITS) - 1)) + NO_DAY;
  }

  private static Date day(int epochDay) {
    return requireNonNull(Date.ofEpochDay(epochDay));
  }
}
