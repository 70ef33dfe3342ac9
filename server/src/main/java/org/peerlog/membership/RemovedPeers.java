package org.peerlog.membership;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.peerlog.config.TextFiles;
import org.peerlog.trust.Placement;

/**
 * The last placement of each peer that was removed. Nodes remember a peer's owner for ever, and
 * would refuse the whole directory if the peer came back to them against that owner's word.
 */
record RemovedPeers(Path folder) {
  void add(Placement last) {
    Path file = fileOf(last.peer());
    if (Files.exists(file)) {
      TextFiles.replace(file, last.text());
    } else {
      TextFiles.create(file, last.text());
    }
  }

  Optional<Placement> lastPlacement(String peer) {
    Path file = fileOf(peer);
    return Files.exists(file)
        ? Optional.of(TextFiles.parse(file, Placement::read))
        : Optional.empty();
  }

  private Path fileOf(String peer) {
    return folder.resolve(peer + ".txt");
  }
}
