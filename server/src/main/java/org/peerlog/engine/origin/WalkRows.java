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
  /** Rows share arrays of about this size, and are passed on whenever one is full. */
  private static final int BLOCK_BYTES = 32 << 10;

  private final WalkStart start;
  private final boolean isNegated;
  private final int answerWidth;
  private final MemoryAccount memory;
  private final Sink sink;
  private final ByteWriter joined = new ByteWriter(128);
  private final Row answer = new Row();
  private final Row view = new Row();
  private final ByteReader answers = answer.reader();
  private ByteWriter block = new ByteWriter(0);
  private List<Row> rows = new ArrayList<>();
  private @Nullable BatchWriter forTables;

  interface Sink {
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

  /** The walk has reached this binding at this peer. */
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
      List<Row> full = rows;
      rows = new ArrayList<>();
      sink.rows(full);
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

  /** A block is never written over, since the listener may keep its rows. */
  private void add(Projection projection, Row source) {
    int capacity = block.array().length;
    int bytes = projection.usualBytes(source);
    if (block.size() + bytes > capacity || block.size() > BLOCK_BYTES) {
      flush();
      block = new ByteWriter(Math.max(bytes, Math.clamp(4L * capacity, 512, BLOCK_BYTES)));
    }
    rows.add(projection.append(source, block));
  }
}
