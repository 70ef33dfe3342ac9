package org.peerlog.replication;

import java.io.UncheckedIOException;
import java.util.Iterator;
import org.peerlog.store.Entry;
import org.peerlog.store.Part;
import org.peerlog.value.MalformedException;

/**
 * A write that has {@link Part parts}, on its way to both stores. They apply its parts at the same
 * time, and only a few are unconfirmed, so memory is bounded at both ends and on the link.
 *
 * <p>Invariant: its entry is logged only once both have applied every part. Until then the end of
 * the reconciliation undoes it at both; from then on it is a write like any other.
 */
final class LargeWrite {
  private final Entry entry;
  private final Iterator<byte[]> parts;
  private final int window;
  private long sent;
  private long taken;

  LargeWrite(Entry entry, Iterator<byte[]> parts, int window) {
    this.entry = entry;
    this.parts = parts;
    this.window = window;
  }

  Entry entry() {
    return entry;
  }

  boolean hasMoreParts() {
    return parts.hasNext();
  }

  /** Whether its next part, or else its entry, may go now. */
  boolean canGoOn() {
    return sent - taken < (hasMoreParts() ? window : 1);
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
