package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.table.WalkStart;
import org.peerlog.datalog.engine.wire.BatchWriter;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Projection;
import org.peerlog.datalog.plan.RowShortcut;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;

/**
 * Makes a query's rows from the answers of its walk's subgoals, which it knows by their numbers.
 * The origin writes each peer's name itself. An answer on which the query does more work goes to
 * the origin's own tables instead.
 */
final class WalkRows {
  /** Rows are passed on whenever they have about so many bytes. */
  private static final int BLOCK_BYTES = 4 << 10;

  /** See {@link WalkSubgoals}. */
  final RowSet keys;

  private final WalkStart start;
  private final boolean isNegated;
  private final int keyColumns;
  private final int answerWidth;
  private final MemoryAccount memory;
  private final SentRows sent;
  private final Consumer<byte[]> tables;

  /** Null unless a row can be given as its subgoal's number and its answer. */
  private final @Nullable RowShortcut byKey;

  private final ByteWriter joined = new ByteWriter(0);
  private final Row answer = new Row();
  private final Row view = new Row();
  private final ByteReader answers = answer.reader();
  private final ByteWriter block = new ByteWriter(0);
  private final IntArrayList calls = new IntArrayList(0);

  /** Views of the block, which are used again. */
  private final List<Row> rows = new ArrayList<>();

  private int count;
  private @Nullable BatchWriter forTables;

  /**
   * @param tables takes each batch for the origin's own site
   */
  WalkRows(WalkStart start, MemoryAccount memory, SentRows sent, Consumer<byte[]> tables) {
    this.start = start;
    this.memory = memory;
    this.sent = sent;
    this.tables = tables;
    isNegated = start.shape().continuation().negated();
    keyColumns = start.shape().bindingWidth() + 1;
    answerWidth = start.shape().continuation().goal().answerWidth();
    Row constants =
        start.joined() instanceof RowShortcut shortcut
            ? shortcut.projection().constantsBeforeWhole(keyColumns + (isNegated ? 0 : answerWidth))
            : null;
    keys = sent.keysOfWalk(keyColumns, constants);
    byKey = constants != null && sent.takesByKey(constants) ? start.joined() : null;
  }

  /** Makes the row that the first call's answer has by itself, if it has one. */
  void reached(int subgoal) {
    if (start.alone() instanceof Projection alone) {
      project(alone, keys.row(subgoal, view));
    }
  }

  /**
   * Returns false if some of the answers went to the tables, which a fault would empty.
   *
   * @param numbers from {@code firstCall} until {@code endOfCalls}, those of the subgoal's own
   *     calls, as far as they are known
   * @throws MalformedException unless the answers are those of the second call
   */
  boolean answered(int subgoal, Row all, IntArrayList numbers, int firstCall, int endOfCalls) {
    calls.clear();
    for (int place = firstCall; place < endOfCalls; place++) {
      calls.add(numbers.getInt(place));
    }
    if (isNegated) {
      return all.length() > 0 || add(subgoal, Row.EMPTY);
    }
    boolean areRows = true;
    for (answers.wrap(all); answers.remaining() > 0; ) {
      answers.getRow(answer).checkWidth(answerWidth);
      if (!SizeLimits.fits(answer)) {
        throw new MalformedException("an answer is too long");
      }
      areRows &= add(subgoal, answer);
    }
    return areRows;
  }

  /** How many bytes those answers would take, with the key again before each but the first. */
  long bytesOnceJoined(int subgoal, Row all) {
    long repeats = -1;
    for (answers.wrap(all); answers.remaining() > 0; answers.getRow(answer)) {
      repeats++;
    }
    return all.length() + (repeats <= 0 ? 0 : repeats * keys.row(subgoal, view).length());
  }

  /** Passes on all that has been made. */
  void flush() {
    sent.flush();
    flushWholeRows();
    if (forTables instanceof BatchWriter batch) {
      forTables = null;
      tables.accept(batch.finish());
    }
  }

  private void flushWholeRows() {
    try {
      sent.add(rows.subList(0, count), /* areOfWalk= */ true);
    } finally {
      count = 0;
      block.clear();
    }
  }

  private boolean add(int subgoal, Row second) {
    if (byKey != null
        && byKey.coversByLastColumns(keyColumns, second)
        && sent.addByKey(subgoal, second, calls)) {
      return true;
    }
    joined.clear();
    Row row = joined.putRaw(keys.row(subgoal, view)).putRaw(second).asRow();
    if (start.joined() instanceof RowShortcut shortcut && shortcut.covers(row)) {
      project(shortcut.projection(), row);
      return true;
    }
    if (forTables == null) {
      forTables = new BatchWriter(memory);
    }
    forTables.continued(start.address().continuationInbox(), start.tag(), start.digest(), row);
    return false;
  }

  private void project(Projection projection, Row source) {
    int from = block.size();
    projection.write(source, block);
    if (count == rows.size()) {
      rows.add(new Row());
    }
    if (!SizeLimits.fits(rows.get(count).wrap(block.array(), from, block.size()))) {
      throw MemoryLimitException.tooLarge();
    }
    count++;
    if (block.size() > BLOCK_BYTES) {
      flushWholeRows();
    }
  }
}
