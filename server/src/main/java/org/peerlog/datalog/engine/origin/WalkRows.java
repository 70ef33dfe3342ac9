package org.peerlog.datalog.engine.origin;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.api.KeyedRows;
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
 * Makes a query's rows from the entries of its walk. The origin writes each peer's name itself. An
 * answer on which the query does more work goes to the origin's own tables instead.
 *
 * <p>Invariant: a row is called distinct only if it holds its whole subgoal, and is that subgoal's
 * only answer. The subgoal is then done, and is never answered again.
 */
final class WalkRows {
  /** Rows are passed on whenever they have about so many bytes. */
  private static final int BLOCK_BYTES = 4 << 10;

  private final WalkStart start;
  private final boolean isNegated;
  private final int answerWidth;
  private final Directory directory;
  private final MemoryAccount memory;
  private final Sink sink;

  /** Null unless a row is these constants, and then the binding, the peer and the answer. */
  private final @Nullable Row constants;

  /** Whether a row can be given as its subgoal's number and its answer. */
  private final boolean isKeyed;

  private final ByteWriter joined = new ByteWriter(0);
  private final Row answer = new Row();
  private final Row name = new Row();
  private final Row view = new Row();
  private final ByteReader answers = answer.reader();
  private final ByteWriter block = new ByteWriter(0);

  /** Views of the block, which are used again. */
  private final List<Row> rows = new ArrayList<>();

  private int count;
  private boolean areDistinct = true;
  private @Nullable BatchWriter forTables;

  interface Sink {
    /** They are valid only during the call. See {@link DistinctRows#addAllOfWalk}. */
    void rows(List<Row> rows, boolean areDistinct);

    /** Returns false if the row must be given whole instead. See {@link KeyedRows#add}. */
    boolean rowByKey(int key, Row rest);

    void batchForTables(byte[] batch);
  }

  /**
   * @param keyed null unless it numbers the subgoals
   */
  WalkRows(
      WalkStart start,
      @Nullable KeyedRows keyed,
      Directory directory,
      MemoryAccount memory,
      Sink sink) {
    this.start = start;
    this.directory = directory;
    this.memory = memory;
    this.sink = sink;
    isNegated = start.shape().continuation().negated();
    answerWidth = start.shape().continuation().goal().answerWidth();
    int width = start.shape().bindingWidth() + 1 + (isNegated ? 0 : answerWidth);
    constants =
        start.joined() instanceof RowShortcut shortcut
            ? shortcut.projection().constantsBeforeWhole(width)
            : null;
    isKeyed = keyed != null && keyed.kind().equals(constants);
  }

  /** Makes the row that the first call's answer has by itself, if it has one. */
  void reached(Row binding, int peer) {
    if (start.alone() instanceof Projection alone) {
      joined.clear();
      project(alone, join(binding, peer, Row.EMPTY, joined));
    }
  }

  /**
   * Returns false if some of the answers went to the tables, which a fault would empty.
   *
   * @throws MalformedException unless the answers are those of the second call
   */
  boolean answered(int subgoal, Row binding, int peer, Row all) {
    if (isNegated) {
      return all.length() > 0 || addJoined(binding, peer, Row.EMPTY, /* isOnly= */ true);
    }
    boolean areRows = true;
    boolean isOnly = true;
    for (answers.wrap(all); answers.remaining() > 0; ) {
      answers.getRow(answer).checkWidth(answerWidth);
      if (!SizeLimits.fits(answer)) {
        throw new MalformedException("an answer is too long");
      }
      isOnly &= answers.remaining() == 0;
      areRows &= giveByKey(subgoal) || addJoined(binding, peer, answer, isOnly);
    }
    return areRows;
  }

  /** How many bytes those answers would take, each beside its binding. */
  long bytesOnceJoined(Row binding, Row all) {
    long bytes = all.length();
    for (answers.wrap(all); answers.remaining() > 0; answers.getRow(answer)) {
      bytes += binding.length();
    }
    return bytes;
  }

  /** Passes on all that has been made. */
  void flush() {
    if (count > 0) {
      try {
        sink.rows(rows.subList(0, count), areDistinct);
      } finally {
        count = 0;
        areDistinct = true;
        block.clear();
      }
    }
    if (forTables instanceof BatchWriter batch) {
      forTables = null;
      sink.batchForTables(batch.finish());
    }
  }

  private boolean giveByKey(int subgoal) {
    return isKeyed
        && start.joined() instanceof RowShortcut shortcut
        && shortcut.coversByLastColumns(KeyedRows.KEY_COLUMNS, answer)
        && sink.rowByKey(subgoal, answer);
  }

  private Row join(Row binding, int peer, Row second, ByteWriter out) {
    int from = out.size();
    out.putRaw(binding).putRaw(directory.encodedNameOf(peer, name)).putRaw(second);
    return view.wrap(out.array(), from, out.size());
  }

  private boolean addJoined(Row binding, int peer, Row second, boolean isOnly) {
    int from = block.size();
    joined.clear();
    Row row = join(binding, peer, second, constants == null ? joined : block.putRaw(constants));
    if (start.joined() instanceof RowShortcut shortcut && shortcut.covers(row)) {
      if (constants == null) {
        project(shortcut.projection(), row);
      } else {
        endRow(from, isOnly);
      }
      return true;
    }
    if (forTables == null) {
      forTables = new BatchWriter(memory);
    }
    forTables.continued(start.address().continuationInbox(), start.tag(), start.digest(), row);
    block.truncate(from);
    return false;
  }

  private void project(Projection projection, Row source) {
    int from = block.size();
    projection.write(source, block);
    endRow(from, /* isDistinct= */ false);
  }

  private void endRow(int from, boolean isDistinct) {
    if (count == rows.size()) {
      rows.add(new Row());
    }
    if (!SizeLimits.fits(rows.get(count).wrap(block.array(), from, block.size()))) {
      throw MemoryLimitException.tooLarge();
    }
    count++;
    areDistinct &= isDistinct;
    if (block.size() > BLOCK_BYTES) {
      flush();
    }
  }
}
