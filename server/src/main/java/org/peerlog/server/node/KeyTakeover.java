package org.peerlog.server.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.peerlog.peer.copy.Copies;
import org.peerlog.peer.copy.FormerKeysFile;

/** For whoever installs a new key: a node that stops before it has taken it is a new machine. */
public final class KeyTakeover {
  /** A node looks at its folder once a second. */
  private static final Duration LONGEST = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofMillis(20);

  private KeyTakeover() {}

  /**
   * Waits for a running node's copies of those peers to take the key, and returns any that have
   * not.
   */
  public static List<String> await(Path nodeFolder, String key, Collection<String> peers) {
    if (!(LastRun.unendedIn(nodeFolder) instanceof Path data)) {
      return List.of();
    }
    List<String> late =
        peers.stream().filter(peer -> Files.isDirectory(Copies.folderOf(data, peer))).toList();
    for (long end = System.nanoTime() + LONGEST.toNanos();
        !late.isEmpty() && System.nanoTime() - end < 0; ) {
      LockSupport.parkNanos(PAUSE.toNanos());
      late = late.stream().filter(peer -> !FormerKeysFile.of(nodeFolder, peer).isOf(key)).toList();
    }
    return late;
  }
}
