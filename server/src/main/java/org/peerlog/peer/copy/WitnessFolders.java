package org.peerlog.peer.copy;

import java.nio.file.Path;
import java.util.concurrent.ScheduledExecutorService;

/**
 * All that a witness keeps on disk. Orders to forget have a folder of their own, since release
 * 0.4.0 would take any other file beside the notes for more of them.
 */
record WitnessFolders(HeldNotes notes, HeldNotes orders) implements AutoCloseable {
  static WitnessFolders in(Path parent, ScheduledExecutorService disk) {
    return new WitnessFolders(
        new HeldNotes(parent.resolve("witnessed"), disk),
        new HeldNotes(parent.resolve("witnessed-orders"), disk));
  }

  /** After the disk's thread has ended. */
  @Override
  public void close() {
    notes.close();
    orders.close();
  }
}
