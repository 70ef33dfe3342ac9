package org.peerlog.peer.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;

/**
 * The sending side of a catch-up: the entries that the partner lacks if the log still has them, or
 * else a checkpoint. The entries that are written meanwhile follow. A large write empties the log,
 * so it waits in a {@link Spool}, after the entries before it.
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

  /** It goes after the checkpoint, and before the log. */
  private @Nullable Spool spool;

  /** The place of the last large write whose parts went into the spool. */
  private Position spooledWrite = Position.START;

  /** The first that has yet to be read from the log. */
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

  /** Hears of each frame of a write that goes to the other replica. */
  void keep(ReplicationMessage write) {
    if (write instanceof ReplicationMessage.NextPart(Part part)) {
      var place = new Position(part.version(), part.epoch());
      if (part.index() == 0
          && host.wireVersion(node) >= ReplicationMessage.FIRST_WITH_PARTS_IN_CATCH_UP) {
        while (nextVersion <= store.lastVersion()) {
          spoolEntries(readLog());
        }
        spooledWrite = place;
      }
      if (place.equals(spooledWrite)) {
        spool(write);
      }
    } else if (write instanceof ReplicationMessage.Entries(List<Entry> entries, _)
        && Position.endOf(store).equals(spooledWrite)) {
      spoolEntries(entries);
    }
  }

  private void spoolEntries(List<Entry> entries) {
    spool(new ReplicationMessage.Entries(entries));
    nextVersion += entries.size();
  }

  private void spool(ReplicationMessage message) {
    if (spool == null) {
      spool = host.openSpool();
    }
    spool.add(new ReplicationFrame(Value.of(""), Replicator.NO_RECONCILIATION, message).encode());
  }

  private boolean isAtEnd() {
    return checkpoint == null
        && (spool == null || spool.isEmpty())
        && nextVersion > store.lastVersion();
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
      ReplicationMessage frame = checkpoint == null ? nextOfWrites(held) : nextPiece(checkpoint);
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

  /** Null if it needs more room. It is read again then, so that waiting takes no memory. */
  private @Nullable ReplicationMessage nextOfWrites(long room) {
    Spool source = spool == null || spool.isEmpty() ? null : spool;
    ReplicationMessage next =
        source == null
            ? new ReplicationMessage.Entries(readLog())
            : ReplicationFrame.decode(source.first()).message();
    List<Entry> entries =
        next instanceof ReplicationMessage.Entries all ? all.entries() : List.of();
    long bytes =
        next instanceof ReplicationMessage.NextPart(Part part)
            ? part.payload().length
            : entries.stream().mapToLong(entry -> entry.payload().length).sum();
    if (bytes > room) {
      nextBytes = bytes;
      return null;
    }
    nextBytes = usualBytes();
    if (source == null) {
      nextVersion += entries.size();
    } else {
      source.removeFirst();
    }
    return entries.isEmpty()
        ? next
        : new ReplicationMessage.Entries(
            entries, store.servedTimes(entries.getFirst().version(), entries.getLast().version()));
  }

  private List<Entry> readLog() {
    List<Entry> entries = store.readLog(nextVersion, limits.frameBytes());
    if (entries.isEmpty()) {
      // The store has dropped a damaged log. This ends the reconciliation, and the next sends a
      // checkpoint.
      throw new MalformedException("the log lost version " + nextVersion + " during a catch-up");
    }
    return entries;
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
    if (spool != null) {
      spool.close();
    }
    if (checkpoint != null) {
      checkpoint.close();
    }
  }
}
