package org.peerlog.replication;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Entry;
import org.peerlog.store.Store;
import org.peerlog.value.MalformedException;

/**
 * The sending side of a catch-up: the entries that the partner lacks if the log still has them, or
 * else a checkpoint. Nothing is written meanwhile, since writes need both copies.
 *
 * <p>Invariant: only a few frames are unconfirmed, so memory is bounded at both ends.
 */
final class CatchUpSender implements AutoCloseable {
  private final Store store;
  private final ReplicatorHost host;
  private final ReplicationLimits limits;
  private final @Nullable Transfer checkpoint;
  private long nextVersion;
  private long sent;
  private long taken;
  private boolean finished;

  CatchUpSender(Store store, ReplicatorHost host, ReplicationLimits limits, Position partnersEnd) {
    this.store = store;
    this.host = host;
    this.limits = limits;
    nextVersion = partnersEnd.version() + 1;
    boolean logWillDo = partnersEnd.isIn(store) && nextVersion >= store.firstLoggedVersion();
    checkpoint = logWillDo ? null : host.checkpoint();
    finished = logWillDo && nextVersion > store.lastVersion();
  }

  /** The partner has taken this many frames in all. */
  void confirm(long frames) {
    if (frames > sent) {
      throw new MalformedException("%d frames were confirmed, of %d sent".formatted(frames, sent));
    }
    taken = Math.max(taken, frames);
  }

  /**
   * Sends as much as there is room for. It is called once for each flush, and not for each event,
   * or a burst of frames from a hostile partner would have a window read into memory for each.
   */
  void pour(Consumer<ReplicationMessage> partner) {
    int room = host.isCongested() ? 1 : limits.catchUpFrames();
    while (!finished && sent - taken < room) {
      partner.accept(checkpoint == null ? nextEntries() : nextPiece(checkpoint));
      sent++;
    }
  }

  private ReplicationMessage nextEntries() {
    List<Entry> entries = store.readLog(nextVersion, limits.frameBytes());
    if (entries.isEmpty()) {
      // The store has dropped a damaged log. This ends the reconciliation, and the next sends a
      // checkpoint.
      throw new MalformedException("the log lost version " + nextVersion + " during a catch-up");
    }
    nextVersion += entries.size();
    finished = nextVersion > store.lastVersion();
    return new ReplicationMessage.Entries(entries);
  }

  private ReplicationMessage nextPiece(Transfer from) {
    Transfer.Part part = from.next(limits.frameBytes());
    finished = part == null;
    return part == null
        ? new ReplicationMessage.Install(sent)
        : new ReplicationMessage.Piece(sent, part);
  }

  String describe() {
    return checkpoint == null
        ? "sending the log to its partner"
        : "sending a checkpoint to its partner";
  }

  @Override
  public void close() {
    if (checkpoint != null) {
      checkpoint.close();
    }
  }
}
