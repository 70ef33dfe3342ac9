package org.peerlog.peer.store.load;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/**
 * Rows in the one order that all of a load's cursors share, so that a join is a merge. Rows with
 * the same leading columns are adjacent, and equal rows are in the order of their origins. It
 * starts before the first row.
 */
public final class RowCursor {
  private final SortedKeys keys;
  private final int width;
  private byte @Nullable [] key;
  private byte @Nullable [] keyBefore;

  RowCursor(SortedKeys keys, int width) {
    this.keys = keys;
    this.width = width;
  }

  public static RowCursor empty() {
    return new RowCursor(MergedKeys.of(List.of()), 0);
  }

  /** A whole key that comes before all those with this start. */
  static byte[] firstWith(byte[] sortKey) {
    return Arrays.copyOf(sortKey, sortKey.length + Long.BYTES);
  }

  /**
   * Moves to the next row with this {@link #sortKey}, if there is one. It passes over the rows
   * before that, mostly unread, and over none after it.
   */
  public boolean nextWith(byte[] sortKey) {
    var _ = keys.skipTo(firstWith(sortKey));
    return take(keys.peekIn(sortKey));
  }

  /** Whether a cursor that has not moved yet has this very row. */
  public boolean finds(Value[] row) {
    return nextWith(SortKeys.leading(SortKeys.of(row, 0), row.length)) && Arrays.equals(row(), row);
  }

  /** Moves to the next row, if there is one. */
  public boolean next() {
    return take(keys.peek());
  }

  private boolean take(byte @Nullable [] next) {
    keyBefore = key;
    key = next;
    if (key != null) {
      keys.advance();
    }
    return key != null;
  }

  /** Whether this row is the same as the one that the cursor was at before. */
  public boolean isRepeat() {
    return keyBefore != null && SortKeys.compareRows(keyBefore, requireNonNull(key)) == 0;
  }

  public Value[] row() {
    return SortKeys.row(requireNonNull(key), width);
  }

  /** Null for a row that is stored already. */
  public @Nullable Origin origin() {
    return Origin.ofTag(SortKeys.tag(requireNonNull(key)));
  }

  /** Stands for the row's first columns, at least one. These rise by unsigned comparison. */
  public byte[] sortKey(int columns) {
    return SortKeys.leading(requireNonNull(key), columns);
  }
}
