package org.peerlog.peer.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/**
 * Looks for signs that an authority's folder lacks a directory that it once signed. The next one
 * would leave placements out of a peer's history, and no roll call would ask their machines for
 * writes or revocations. The authority is offline, so only a person can settle such a doubt.
 */
record StaleDirectory(Path root) {
  /** A file that is restored or copied has another time of creation, whatever tool was used. */
  void noteSigned(long serial) {
    TextFiles.replace(noteFile(), note(serial));
  }

  boolean isNoted(long serial) {
    return Files.exists(noteFile()) && TextFiles.read(noteFile()).equals(note(serial));
  }

  /** A directory with a higher serial than the note's has been copied in, which is the remedy. */
  void checkFolder(long serial) {
    if (!Files.exists(noteFile())) {
      throw refusal(
          root + " has no note of what it last signed, so it may be an old backup.", serial);
    }
    String noted = TextFiles.read(noteFile());
    String notedSerial = noted.substring(0, Math.max(0, noted.indexOf(' ')));
    boolean isCopiedIn = notedSerial.matches("\\d{1,18}") && Long.parseLong(notedSerial) < serial;
    if (!isCopiedIn && !isNoted(serial)) {
      throw refusal(
          root + " has been restored or copied since it last signed, and may lack later changes.",
          serial);
    }
  }

  /**
   * @param was the peer's last placement that this folder knows of
   * @param after has the next one
   */
  static void checkPlacement(Placement was, Register after) {
    Placement next = after.placement(was.peer());
    for (History.CompleteCopy seen : next.history().completeCopies()) {
      if (seen.placementMillis() > was.signedAtMillis()
          && seen.placementMillis() != next.signedAtMillis()) {
        throw refusal(
            "a node of %s told its owner that it has a later placement than this directory."
                .formatted(was.peer()),
            after.serial());
      }
    }
    for (History.FormerCopy former : next.history().formerCopies()) {
      String key = former.host().key();
      boolean isAsked = after.listsKey(key) && !after.move(was.peer()).neverHeld().contains(key);
      if (former.leftAtMillis() > was.signedAtMillis() && !was.names(key) && !isAsked) {
        throw refusal(
            ("the owner of %s has signed for a copy at %s, which this directory does not have."
                    + " Either that placement was given up, or this folder has forgotten it.")
                .formatted(was.peer(), former.host().url()),
            after.serial());
      }
    }
  }

  private static ConfigException refusal(String sign, long serial) {
    return new ConfigException(
        ("%s Copy a running node's directory.txt into the authority's folder. If no node has a"
                + " later one than number %d, say --directory-is-latest.")
            .formatted(sign, serial));
  }

  private String note(long serial) {
    Path file = root.resolve(NodeFolder.DIRECTORY);
    try {
      return serial
          + " "
          + Files.readAttributes(file, BasicFileAttributes.class).creationTime()
          + "\n";
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  private Path noteFile() {
    return root.resolve("last-signed.txt");
  }
}
