package org.peerlog.form;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.peerlog.engine.collection.Chains;
import org.peerlog.engine.collection.RowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.ByteReader;
import org.peerlog.value.Date;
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

  private final MemoryAccount memory;
  private final RowSet patternNumbers;
  private final List<Evidence> patterns = new ArrayList<>();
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
    int added;
    if (days.getValue() instanceof Date from && days.getValue() instanceof Date until) {
      added = patternNumbers.add(0, undated);
      rows.set(filled + 1, from.epochDay());
      rows.set(filled + 2, until.epochDay());
    } else {
      added = patternNumbers.add(1, row);
    }
    if (RowSet.isNew(added)) {
      patterns.add(Evidence.of(row.values(Evidence.COLUMNS)));
      memory.reserve((long) PATTERN_BYTES + row.length());
    }
    rows.set(filled, RowSet.numberOf(added));
    byPart.add(part);
    filled += 3;
  }

  boolean isWhole(int part) {
    return tally.isWhole(part);
  }

  boolean hasNone(int part) {
    return byPart.newest(part) == Chains.END;
  }

  boolean hasBasis(int part, Predicate<Value> test) {
    for (int at = byPart.newest(part); at != Chains.END; at = byPart.older(at)) {
      if (test.test(patterns.get(rows.get(3 * at)).basis())) {
        return true;
      }
    }
    return false;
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
