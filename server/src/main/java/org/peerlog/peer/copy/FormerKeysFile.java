package org.peerlog.peer.copy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.file.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that a copy gave up while it was serving, so that it answers for them after a restart
 * too. The file is one line: the node's key, the placement's stamp, and those keys.
 *
 * <p>Invariant: it counts only with that key and under that placement. So a copy of the folder that
 * is given a key of its own can't pass for the original.
 */
public record FormerKeysFile(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(FormerKeysFile.class);

  public static FormerKeysFile of(Path nodeFolder, String peer) {
    return new FormerKeysFile(nodeFolder.resolve("former-keys").resolve(peer + ".txt"));
  }

  /** Whether a serving copy has taken that key. */
  public boolean isOf(String key) {
    return words().getFirst().equals(key);
  }

  List<String> read(String key, long placement) {
    List<String> words = words();
    return words.size() > 2 && words.subList(0, 2).equals(List.of(key, Long.toString(placement)))
        ? words.subList(2, words.size())
        : List.of();
  }

  void save(String key, long placement, List<String> formerKeys) {
    try {
      Durable.createFolder(file.resolveSibling(""));
      TextFiles.replace(file, key + " " + placement + " " + String.join(" ", formerKeys) + "\n");
    } catch (IOException | ConfigException e) {
      LOG.warn("Do not restart this node until its peers take writes: {}", e.getMessage());
    }
  }

  private List<String> words() {
    try {
      return Arrays.asList(TextFiles.read(file).strip().split(" ", -1));
    } catch (ConfigException _) {
      return List.of(""); // Without it, the peer waits for its owner.
    }
  }
}
