package org.peerlog.peer.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.peerlog.datalog.release.VersionRange;

/**
 * The disk format that a node's operator has confirmed. It is kept in the node's folder, so that it
 * also holds for data that is rebuilt after a lost disk.
 *
 * <p>Invariant: a node writes nothing in a later format than this one, and only {@link #confirm}
 * raises it. Until then, the release before can open whatever the node has written.
 *
 * @param known the formats that the running release writes
 */
public record DiskFormat(Path nodeFolder, VersionRange known) {
  private static final String FILE = "disk-format";

  /** The oldest known one, if the node has never started. */
  public int confirmed() {
    return saved().orElse(known.oldest());
  }

  /**
   * The format in which a node that starts now must write.
   *
   * @throws ConfigException if this release can't write it
   */
  public int forStart() {
    int format = confirmed();
    checkNotNewer(format);
    if (format < known.oldest()) {
      throw new ConfigException(
          ("%s is in disk format %d, and this release needs %d or later. Back its peers up, and run"
                  + " `peerlog upgrade %s --confirm`. Earlier releases can't open it after that.")
              .formatted(nodeFolder, format, known.oldest(), nodeFolder));
    }
    if (saved().isEmpty()) {
      TextFiles.replace(nodeFolder.resolve(FILE), format + "\n");
    }
    return format;
  }

  /** The node writes the newest known format from its next start on. */
  public void confirm() {
    checkNotNewer(confirmed());
    TextFiles.replaceForOwnerOf(nodeFolder, nodeFolder.resolve(FILE), known.newest() + "\n");
  }

  /**
   * @throws ConfigException if a later release has been confirmed
   */
  public void checkNotNewer(int format) {
    if (format > known.newest()) {
      throw new ConfigException(
          ("%s is in disk format %d, and this release reads up to %d. An upgrade that has been"
                  + " confirmed can't be taken back, so run the newer release.")
              .formatted(nodeFolder, format, known.newest()));
    }
  }

  /** A damaged file counts as none. That is safe, since no store lowers its own format. */
  private OptionalInt saved() {
    Path file = nodeFolder.resolve(FILE);
    try {
      String text = new String(Files.readAllBytes(file), US_ASCII);
      return OptionalInt.of(Integer.parseInt(text.strip()));
    } catch (NoSuchFileException | NumberFormatException _) {
      return OptionalInt.empty();
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file + ": " + e, e);
    }
  }
}
