package org.peerlog.datalog.engine.origin;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.collection.DeferredLongs;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.datalog.value.SecretSeed;
import org.peerlog.datalog.value.SizeLimits;

/**
 * Gives each row of an answer to the listener once, over all attempts. Most rows of a walk are some
 * constants, a subgoal's key, and the rest. A key's first such row is remembered by the key's
 * number, in eight bytes. Any other row is remembered whole, in {@link DistinctRows}.
 *
 * <p>Invariant: no row is remembered in both ways. A later row of a key is a repeat if its rest has
 * the same secret hash as the first's. A peer that made two of its rows hash alike would only
 * withhold the second, as it can anyway.
 */
final class SentRows {
  private static final long NO_ROW = 0;
  private static final long WHOLE_ROWS = 2;
  private static final int BLOCK_BYTES = 8 << 10;

  private final MemoryAccount memory;
  private final AnswerListener listener;
  private final DistinctRows whole;

  /** By key, one of the two constants, or else a hash, which is odd. */
  private final DeferredLongs firstRows;

  private final FoundRows foundByKey;
  private final ByteWriter block = new ByteWriter(0);
  private final Row view = new Row();
  private int blockRows;

  /** Null until a walk begins. */
  private @Nullable RowSet keys;

  /** The constants of the rows that go by key. Null if none does. */
  private @Nullable Row kind;

  private int keyColumns;

  /** Null if the listener takes those rows whole too. */
  private @Nullable KeyedRows keyed;

  private int countByKey;
  private long count;

  SentRows(MemoryAccount memory, AnswerListener listener) {
    this.memory = memory;
    this.listener = listener;
    whole = new DistinctRows(memory);
    firstRows = new DeferredLongs(memory);
    foundByKey = new FoundRows(memory);
  }

  /**
   * The set that numbers the query's subgoals. The first walk decides which it is.
   *
   * @param constants null unless each row of the walk is these, a key, and the rest
   */
  RowSet keysOfWalk(int columns, @Nullable Row constants) {
    if (keys == null) {
      KeyedRows offered = columns == KeyedRows.KEY_COLUMNS ? listener.keyedRows() : null;
      keys = offered == null ? new RowSet(memory) : offered.keys();
      keyed = offered != null && offered.kind().equals(constants) ? offered : null;
      kind = constants;
      keyColumns = columns;
      whole.forEach(row -> wentByKey(row, /* isOfWalk= */ false));
    }
    return keys;
  }

  boolean takesByKey(Row constants) {
    return constants.equals(kind);
  }

  boolean needsEveryOwnRow() {
    return listener.needsEveryOwnRow();
  }

  /**
   * Takes a row of the walk, which the listener has by {@link #flush}. Returns false if it must go
   * to {@link #add} instead.
   *
   * @param calls see {@link KeyedRows#add}
   */
  boolean addByKey(int key, Row rest, IntArrayList calls) {
    if (!firstRows.isZero(key)) {
      return false;
    }
    foundByKey.add(key, /* isOfWalk= */ true);
    firstRows.add(key, hashOf(rest));
    countByKey++;
    if (keyed != null) {
      count++;
      keyed.add(key, rest, calls);
      return true;
    }
    int start = block.beginRow();
    if (!SizeLimits.fits(join(key, rest))) {
      block.truncate(start - 1);
      throw MemoryLimitException.tooLarge();
    }
    block.endRow(start);
    blockRows++;
    if (block.size() > BLOCK_BYTES) {
      flush();
    }
    return true;
  }

  void flush() {
    if (blockRows > 0) {
      var rows = new RowBlock(block.array(), block.size(), blockRows);
      count += blockRows;
      blockRows = 0;
      block.clear();
      listener.block(rows);
    }
  }

  /** See {@link DistinctRows#addAll}. */
  void add(List<Row> rows, boolean areOfWalk) {
    if (rows.isEmpty()) {
      return;
    }
    List<Row> others = new ArrayList<>(rows.size());
    for (Row row : rows) {
      if (!wentByKey(row, areOfWalk)) {
        others.add(row);
      }
    }
    List<Row> fresh = whole.addAll(others, areOfWalk);
    if (!fresh.isEmpty()) {
      count += fresh.size();
      listener.rows(fresh);
    }
  }

  /** How many the listener has had. */
  long count() {
    return count;
  }

  void startAttempt() {
    whole.startAttempt();
    foundByKey.startAttempt();
  }

  /** Later attempts will not go on with the walk, and so must find its rows again. */
  void forgetWalk() {
    whole.forgetWalk();
    foundByKey.forgetWalk();
  }

  /** Whether the present attempt has found every row that earlier ones did. */
  boolean areAllOfThisAttempt() {
    return whole.areAllOfThisAttempt() && foundByKey.count() == countByKey;
  }

  /** If it has not, then it never will. */
  private boolean wentByKey(Row row, boolean isOfWalk) {
    if (kind == null || !row.hasAt(0, kind)) {
      return false;
    }
    view.wrap(row.bytes(), row.from() + kind.length(), row.to()).keepFirst(keyColumns);
    int key = RowSet.numberOf(requireNonNull(keys).add(0, view));
    long first = firstRows.get(key);
    if (first == NO_ROW) {
      firstRows.add(key, WHOLE_ROWS);
    } else if (first == hashOf(view.wrap(row.bytes(), view.to(), row.to()))) {
      foundByKey.add(key, isOfWalk);
      return true;
    }
    return false;
  }

  /** Writes the whole row at the end of the block. */
  private Row join(int key, Row rest) {
    int start = block.size();
    block.putRaw(requireNonNull(kind)).putRaw(requireNonNull(keys).row(key, view)).putRaw(rest);
    return view.wrap(block.array(), start, block.size());
  }

  private static long hashOf(Row rest) {
    return rest.hash(SecretSeed.VALUE) | 1;
  }
}
