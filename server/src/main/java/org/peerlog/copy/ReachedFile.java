package org.peerlog.copy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.peerlog.process.OverwrittenFile;
import org.peerlog.replication.Position;
import org.peerlog.replication.Reached;
import org.peerlog.store.StoreFailedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node has {@link Reached} of one peer, in the node's own folder: nine longs and their
 * checksum. It is overwritten in place, and synced only for a new loss, so a power cut may set it
 * back.
 */
final class ReachedFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReachedFile.class);
  private static final int BODY_BYTES = 9 * Long.BYTES;
  private static final int BYTES = BODY_BYTES + Integer.BYTES;

  private final Path folder;
  private final Path file;
  private final OverwrittenFile writer;
  private boolean hasFolder;

  ReachedFile(Path folder, String peer) {
    this.folder = folder;
    this.file = folder.resolve(peer);
    this.writer = new OverwrittenFile(folder, peer);
  }

  /** {@link Reached#NOTHING} if there is none, or it can't be read. */
  Reached read() {
    try {
      var in = ByteBuffer.wrap(Files.readAllBytes(file));
      if (in.remaining() >= BYTES && in.getInt(BODY_BYTES) == checksum(in)) {
        return new Reached(
            position(in), position(in), in.getLong(), new Reached.Loss(position(in), position(in)));
      }
      LOG.warn("{} is damaged, and is ignored", file);
    } catch (NoSuchFileException _) {
      return Reached.NOTHING;
    } catch (IOException e) {
      LOG.warn("{} can't be read, and is ignored: {}", file, e.getMessage());
    }
    return Reached.NOTHING;
  }

  private static Position position(ByteBuffer in) {
    return new Position(in.getLong(), in.getLong());
  }

  private static int checksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.slice(0, BODY_BYTES));
    return (int) checksum.getValue();
  }

  void write(Reached reached, boolean isSynced) {
    var out = ByteBuffer.allocate(BYTES);
    put(put(out, reached.place()), reached.rival()).putLong(reached.placedAtMillis());
    put(put(out, reached.loss().wentOnFrom()), reached.loss().last());
    try {
      if (!hasFolder) {
        Files.createDirectories(folder);
        hasFolder = true;
      }
      writer.write(out.putInt(checksum(out)).array());
      if (isSynced) {
        writer.sync();
      }
    } catch (IOException e) {
      throw new StoreFailedException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  private static ByteBuffer put(ByteBuffer out, Position place) {
    return out.putLong(place.version()).putLong(place.epoch());
  }

  @Override
  public void close() {
    try {
      writer.close();
    } catch (IOException e) {
      LOG.warn("{} did not close: {}", file, e.getMessage());
    }
  }
}
