package org.peerlog.peer.copy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.process.OverwrittenFile;
import org.peerlog.peer.replication.Position;
import org.peerlog.peer.replication.Reached;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node has {@link Reached} of one peer, in the node's own folder: nine longs and their
 * checksum, overwritten in place. The time of the owner's last signature follows, with a checksum
 * of its own, since release 0.3.0 neither reads nor writes it.
 */
final class ReachedFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReachedFile.class);
  private static final int BODY_BYTES = 9 * Long.BYTES;
  private static final int BYTES = BODY_BYTES + Integer.BYTES;
  private static final int SIGNATURE_BYTES = Long.BYTES + Integer.BYTES;

  private final Path folder;
  private final Path file;
  private final OverwrittenFile writer;
  private boolean exists;

  ReachedFile(Path folder, String peer) {
    this.folder = folder;
    this.file = folder.resolve(peer);
    this.writer = new OverwrittenFile(folder, peer);
  }

  Reached read() {
    try {
      var in = ByteBuffer.wrap(Files.readAllBytes(file));
      if (in.remaining() >= BYTES && in.getInt(BODY_BYTES) == checksum(in.slice(0, BODY_BYTES))) {
        return decode(in);
      }
      LOG.warn("{} is damaged", file);
    } catch (NoSuchFileException _) {
      return Reached.NOTHING;
    } catch (IOException e) {
      LOG.warn("{} can't be read: {}", file, e.getMessage());
    }
    return Reached.UNREADABLE;
  }

  /**
   * Release 0.2.0 ends the note with a write that the peer has gone on without, if there is one.
   */
  private static Reached decode(ByteBuffer in) {
    Position place = position(in);
    Position rival = position(in);
    long placedAtMillis = in.getLong();
    long spentVersion = in.getLong();
    long forgottenBefore = in.getLong();
    long lostVersion = in.getLong();
    return lostVersion == 0
        ? new Reached(
            place,
            rival,
            placedAtMillis,
            spentVersion,
            new Forgotten(forgottenBefore, in.getLong()),
            signedAtMillis(in))
        : Reached.at(new Position(lostVersion, in.getLong()), placedAtMillis);
  }

  private static long signedAtMillis(ByteBuffer in) {
    boolean isSound =
        in.limit() >= BYTES + SIGNATURE_BYTES
            && in.getInt(BYTES + Long.BYTES) == checksum(in.slice(BYTES, Long.BYTES));
    return isSound ? in.getLong(BYTES) : 0;
  }

  private static Position position(ByteBuffer in) {
    return new Position(in.getLong(), in.getLong());
  }

  private static int checksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  void write(Reached reached) {
    var out = ByteBuffer.allocate(BYTES + SIGNATURE_BYTES);
    put(put(out, reached.place()), reached.rival()).putLong(reached.placedAtMillis());
    out.putLong(reached.spentVersion()).putLong(reached.forgotten().before());
    out.putLong(0).putLong(reached.forgotten().mac()).putInt(checksum(out.slice(0, BODY_BYTES)));
    out.putLong(reached.signedAtMillis()).putInt(checksum(out.slice(BYTES, Long.BYTES)));
    try {
      if (!exists && !Files.exists(file)) {
        create(out.array());
      }
      exists = true;
      writer.write(out.array());
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  void sync() {
    try {
      writer.sync();
    } catch (IOException e) {
      throw cannotWrite(e);
    }
  }

  private StoreFailedException cannotWrite(IOException e) {
    return new StoreFailedException("cannot write " + file + ": " + e.getMessage(), e);
  }

  /** In one step, or a crash could leave a note that looks damaged. */
  private void create(byte[] bytes) throws IOException {
    Durable.createFolder(folder);
    Path draft = Files.write(folder.resolve(file.getFileName() + CopyRecords.DRAFT), bytes);
    Durable.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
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
