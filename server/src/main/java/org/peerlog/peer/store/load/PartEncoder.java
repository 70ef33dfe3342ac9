package org.peerlog.peer.store.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.store.entry.RowCheck;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/** A load's changed rows as the payloads of a write's parts, each read when it is wanted. */
final class PartEncoder implements Iterator<byte[]> {
  private static final class Rows {
    final RowCheck shape;
    final boolean added;
    final SortedKeys keys;
    long left;

    Rows(RowCheck shape, boolean added, Run run) {
      this.shape = shape;
      this.added = added;
      this.keys = run.read(() -> {}); // On a replication thread, which must not be held up.
      this.left = run.count();
    }
  }

  private final long partBytes;
  private final Queue<Rows> unread = new ArrayDeque<>();
  private final LongConsumer onProgress;
  private long rowsTaken;
  private long bytesToSave;
  private long indexBytes;

  PartEncoder(long partBytes, LongConsumer onProgress) {
    this.onProgress = onProgress;
    this.partBytes = partBytes;
  }

  void add(RowCheck shape, boolean added, Run run) {
    if (run.count() > 0) {
      unread.add(new Rows(shape, added, run));
      int indexes = shape.declaration().indexes().size();
      bytesToSave += Write.bytesToSave(run.count(), run.keyBytes(), indexes);
      indexBytes += indexes * run.keyBytes();
    }
  }

  /** Of all the rows. It is a little too high, since a sort key is longer than its row. */
  long bytesToSave() {
    return bytesToSave;
  }

  /** The disk that all the rows would take, if they could not be compressed. */
  long indexBytes() {
    return indexBytes;
  }

  @Override
  public boolean hasNext() {
    return !unread.isEmpty();
  }

  @Override
  public byte[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return take(partBytes);
  }

  /** One payload, which ends with the row that makes it take this much to save. */
  byte[] take(long mostBytesToSave) {
    List<FactRows> taken = new ArrayList<>();
    for (long room = mostBytesToSave; room > 0 && unread.peek() instanceof Rows rows; ) {
      int width = rows.shape.declaration().columns().size();
      int indexes = rows.shape.declaration().indexes().size();
      var cells = new ByteWriter(256);
      int count = 0;
      for (; rows.left > 0 && Write.bytesToSave(count, cells.size(), indexes) < room; count++) {
        SortKeys.putRow(cells, requireNonNull(rows.keys.peek()), width);
        rows.keys.advance();
        rows.left--;
      }
      taken.add(FactRows.of(rows.shape.relation(), rows.added, count, cells));
      room -= taken.getLast().bytesToSave(indexes);
      rowsTaken += count;
      onProgress.accept(rowsTaken);
      if (rows.left == 0) {
        unread.remove();
      }
    }
    return new Change.Facts(taken).encode();
  }
}
