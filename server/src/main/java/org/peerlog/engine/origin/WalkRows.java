package org.peerlog.engine.origin;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.table.WalkStart;
import org.peerlog.engine.wire.BatchWriter;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.plan.Projection;
import org.peerlog.plan.RowShortcut;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;
import org.peerlog.value.SizeLimits;

/**
 * Makes a query's rows from the entries of its walk. The origin writes each maker's name itself. An
 * answer on which the query does more work goes to the origin's own tables instead.
 */
final class WalkRows {
  /** Rows are passed on whenever they have about so many bytes. */
  private static final int BLOCK_BYTES = 4 << 10;

  private final WalkStart start;
  private final boolean isNegated;
  private final int answerWidth;
  private final MemoryAccount memory;
  private final Sink sink;
  private final ByteWriter joined = new ByteWriter(128);
  private final Row answer = new Row();
  private final Row view = new Row();
  private final ByteReader answers = answer.reader();
  private final ByteWriter block = new ByteWriter(0);
  private final List<Row> rows = new ArrayList<>();
  private @Nullable BatchWriter forTables;

  interface Sink {
    /** They are valid only during the call. */
    void rows(List<Row> rows);

    void batchForTables(byte[] batch);
  }

  WalkRows(WalkStart start, MemoryAccount memory, Sink sink) {
    this.start = start;
    this.memory = memory;
    this.sink = sink;
    isNegated = start.shape().continuation().negated();
    answerWidth = start.shape().continuation().goal().answerWidth();
  }

  /** Makes the row that the first call's answer has by itself, if it has one. */
  void reached(Row binding, Peer peer) {
    if (start.alone() instanceof Projection alone) {
      beginRow(binding, peer);
      add(alone, joinedRow());
    }
  }

  /**
   * Returns false if some of the answers went to the tables, which a fault would empty.
   *
   * @throws MalformedException unless the answers are those of the second call
   */
  boolean answered(Row binding, Peer peer, Row all) {
    int firstBytes = beginRow(binding, peer);
    if (isNegated) {
      return all.length() > 0 || addJoined();
    }
    boolean areRows = true;
    for (answers.wrap(all); answers.remaining() > 0; ) {
      answers.getRow(answer).checkWidth(answerWidth);
      if (!SizeLimits.fits(answer)) {
        throw new MalformedException("an answer is too long");
      }
      joined.truncate(firstBytes);
      joined.putRaw(answer);
      areRows &= addJoined();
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
    if (!rows.isEmpty()) {
      try {
        sink.rows(rows);
      } finally {
        rows.clear();
        block.clear();
      }
    }
    if (forTables instanceof BatchWriter batch) {
      forTables = null;
      sink.batchForTables(batch.finish());
    }
  }

  private int beginRow(Row binding, Peer peer) {
    joined.clear();
    return joined.putRaw(binding).putValue(peer.name()).size();
  }

  private Row joinedRow() {
    return view.wrap(joined.array(), 0, joined.size());
  }

  private boolean addJoined() {
    Row row = joinedRow();
    if (start.joined() instanceof RowShortcut shortcut && shortcut.covers(row)) {
      add(shortcut.projection(), row);
      return true;
    }
    if (forTables == null) {
      forTables = new BatchWriter(memory);
    }
    forTables.continued(start.address().continuationInbox(), start.tag(), start.digest(), row);
    return false;
  }

  private void add(Projection projection, Row source) {
    rows.add(projection.append(source, block));
    if (block.size() > BLOCK_BYTES) {
      flush();
    }
  }
}
