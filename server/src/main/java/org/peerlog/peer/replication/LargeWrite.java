package org.peerlog.peer.replication;

import java.io.UncheckedIOException;
import java.util.Iterator;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.value.MalformedException;

/**
 * A write that has {@link Part parts}, or a large entry, on its way to both stores. They apply its
 * parts at the same time, and only a few are unconfirmed, so memory is bounded at both ends. Each
 * frame also waits for {@linkplain WriteWindows room on the link}.
 *
 * <p>Invariant: its entry is logged only once both have applied every part. Until then the end of
 * the reconciliation undoes it at both; from then on it is a write like any other.
 */
final class LargeWrite {
  private final Entry entry;
  private final Iterator<byte[]> parts;
  private final ReplicationLimits limits;
  private long sent;
  private long taken;

  LargeWrite(Entry entry, Iterator<byte[]> parts, ReplicationLimits limits) {
    this.entry = entry;
    this.parts = parts;
    this.limits = limits;
  }

  Entry entry() {
    return entry;
  }

  boolean hasMoreParts() {
    return parts.hasNext();
  }

  /** About the most that its next frame takes. */
  long nextBytes() {
    return hasMoreParts() ? 2L * limits.frameBytes() : entry.payload().length;
  }

  /** Whether its next part, or else its entry, may go now. */
  boolean canGoOn() {
    return sent - taken < (hasMoreParts() ? limits.catchUpFrames() : 1);
  }

  /**
   * @throws MalformedException if it can't be read, which ends the reconciliation
   */
  Part nextPart() {
    try {
      return new Part(entry.version(), entry.epoch(), sent++, parts.next());
    } catch (UncheckedIOException e) {
      throw new MalformedException("a load's temporary file can't be read: " + e.getMessage());
    }
  }

  void setUnconfirmed(int parts) {
    taken = sent - parts;
  }
}
