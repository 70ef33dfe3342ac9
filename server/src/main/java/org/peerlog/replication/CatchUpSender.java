package org.peerlog.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Entry;
import org.peerlog.store.Store;
import org.peerlog.store.Transfer;
import org.peerlog.value.MalformedException;

/**
 * The sending side of a catch-up: the entries that the partner lacks if the log still has them, or
 * else a checkpoint. The entries that are written meanwhile follow.
 *
 * <p>Invariant: only a few frames are unconfirmed, and their bytes fit in a window that all copies
 * share, so memory is bounded at both ends and on the link.
 */
final class CatchUpSender implements AutoCloseable {
  private final Store store;
  private final ReplicatorHost host;
  private final ReplicationLimits limits;
  private final int node;

  /** Null once it has been sent. */
  private @Nullable Transfer checkpoint;

  private long nextVersion;
  private final SendWindow window;

  /** What each frame holds of the window, oldest first. */
  private final Queue<Long> unconfirmed = new ArrayDeque<>();

  /** What the next frame needs of it. An entry can be much larger than a usual frame. */
  private long nextBytes;

  private boolean isInLine;
  private long sent;

  /** How many frames the checkpoint took, once all have been sent. */
  private long checkpointFrames;

  CatchUpSender(Store store, ReplicatorHost host, ReplicationLimits limits, Reconciliation with) {
    this.node = with.partner.node;
    Position partnersEnd = with.partnersEnd();
    this.store = store;
    this.host = host;
    this.limits = limits;
    nextVersion = partnersEnd.version() + 1;
    boolean logWillDo = partnersEnd.isIn(store) && nextVersion >= store.firstLoggedVersion();
    checkpoint = logWillDo ? null : host.checkpoint(with.partnersBookmark);
    if (checkpoint != null) {
      nextVersion = checkpoint.version() + 1;
    }
    window = host.openWindow(node);
    nextBytes = usualBytes();
  }

  /** The partner has taken this many frames in all. */
  void confirm(long frames) {
    if (frames > sent) {
      throw new MalformedException("%d frames were confirmed, of %d sent".formatted(frames, sent));
    }
    while (sent - unconfirmed.size() < frames) {
      window.release(unconfirmed.remove());
    }
  }

  private boolean isAtEnd() {
    return checkpoint == null && nextVersion > store.lastVersion();
  }

  /** Whether the partner lacks only entries that are on their way. */
  boolean hasSentAll() {
    return isAtEnd() && !isInCheckpoint();
  }

  private boolean isInCheckpoint() {
    return checkpoint != null || sent - unconfirmed.size() < checkpointFrames;
  }

  /** The last that need not be read from the log any more. */
  long sentVersion() {
    return nextVersion - 1;
  }

  boolean awaitsConfirmation() {
    return !unconfirmed.isEmpty();
  }

  /**
   * Sends as much as there is room for. It is called once for each flush, and not for each event,
   * or a burst of frames from a hostile partner would have a window read into memory for each.
   */
  void pour(Consumer<ReplicationMessage> partner) {
    int room = host.isCongested(node) ? 1 : limits.catchUpFrames();
    while (!isAtEnd() && (isInLine || unconfirmed.size() < room)) {
      isInLine = !window.tryTake(nextBytes);
      if (isInLine) {
        return;
      }
      long held = nextBytes;
      ReplicationMessage frame = checkpoint == null ? nextEntries(held) : nextPiece(checkpoint);
      if (frame == null) {
        window.release(held);
      } else {
        partner.accept(frame);
        unconfirmed.add(held);
        sent++;
      }
    }
  }

  /** A frame of entries closes only once it has passed its size. */
  private long usualBytes() {
    return (checkpoint == null ? 2L : 1L) * limits.frameBytes();
  }

  /** Null if they need more room. They are read again then, so that waiting takes no memory. */
  private @Nullable ReplicationMessage nextEntries(long room) {
    List<Entry> entries = store.readLog(nextVersion, limits.frameBytes());
    if (entries.isEmpty()) {
      // The store has dropped a damaged log. This ends the reconciliation, and the next sends a
      // checkpoint.
      throw new MalformedException("the log lost version " + nextVersion + " during a catch-up");
    }
    long bytes = entries.stream().mapToLong(entry -> entry.payload().length).sum();
    if (bytes > room) {
      nextBytes = bytes;
      return null;
    }
    nextBytes = usualBytes();
    Map<Long, Long> times = store.servedTimes(nextVersion, entries.getLast().version());
    nextVersion += entries.size();
    return new ReplicationMessage.Entries(entries, times);
  }

  private ReplicationMessage nextPiece(Transfer from) {
    byte[] part = from.next(limits.frameBytes());
    if (part != null) {
      return new ReplicationMessage.Piece(sent, part);
    }
    checkpoint = null;
    checkpointFrames = sent + 1;
    nextBytes = usualBytes();
    from.close();
    return new ReplicationMessage.Install(sent);
  }

  String describe() {
    return isInCheckpoint()
        ? "sending a checkpoint to its partner"
        : "sending the log to its partner";
  }

  @Override
  public void close() {
    window.close();
    if (checkpoint != null) {
      checkpoint.close();
    }
  }
}
