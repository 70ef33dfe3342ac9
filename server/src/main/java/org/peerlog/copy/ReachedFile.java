package org.peerlog.copy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.peerlog.replication.Position;
import org.peerlog.store.StoreFailedException;

/**
 * The last place that one of three copies secured, in the node's own folder. It is overwritten in
 * place and never synced, so a power cut may set it back. It can only cause a wait, so it needs no
 * checksum.
 */
record ReachedFile(Path file) {
  private static final int BYTES = 2 * Long.BYTES;

  /** {@link Position#START} if there is none, or it holds no place. */
  Position read() {
    try {
      var in = ByteBuffer.wrap(Files.readAllBytes(file));
      boolean isPlace =
          in.remaining() == BYTES && (in.getLong(0) | in.getLong(Long.BYTES)) >>> 62 == 0;
      return isPlace ? new Position(in.getLong(), in.getLong()) : Position.START;
    } catch (NoSuchFileException _) {
      return Position.START;
    } catch (IOException e) {
      throw new StoreFailedException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  void write(Position place) {
    byte[] bytes =
        ByteBuffer.allocate(BYTES).putLong(place.version()).putLong(place.epoch()).array();
    try {
      try {
        Files.write(file, bytes, StandardOpenOption.WRITE);
      } catch (NoSuchFileException _) {
        Files.createDirectories(file.getParent());
        Files.write(file, bytes);
      }
    } catch (IOException e) {
      throw new StoreFailedException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }
}
