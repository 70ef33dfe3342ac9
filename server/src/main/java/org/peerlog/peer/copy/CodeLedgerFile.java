package org.peerlog.peer.copy;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.replication.CodeLedger;
import org.peerlog.peer.replication.Position;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One peer's {@link CodeLedger}: three longs and their checksum for each version. It is not synced,
 * and a damaged record counts as none. Confined to the copy's mailbox.
 *
 * <p>Invariant: after any error but that of adding a code, the file is deleted, since it may hold a
 * code that was to go.
 */
final class CodeLedgerFile implements CodeLedger, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CodeLedgerFile.class);
  private static final int BODY_BYTES = 3 * Long.BYTES;
  private static final int BYTES = BODY_BYTES + Integer.BYTES;

  private interface Step {
    void run(RandomAccessFile file) throws IOException;
  }

  private final Path folder;
  private final Path path;
  private @Nullable RandomAccessFile open;
  private @Nullable Code last;
  private long records;
  private long removedBefore;
  private boolean hasWarned;

  CodeLedgerFile(Path folder, String peer) {
    this.folder = folder;
    this.path = folder.resolve(peer);
  }

  @Override
  public @Nullable Code last() {
    if (open == null) {
      removeLastWhile(_ -> false);
    }
    return last;
  }

  @Override
  public void add(Code code) {
    run(
        file -> {
          var out = ByteBuffer.allocate(BYTES);
          out.putLong(code.place().version()).putLong(code.place().epoch()).putLong(code.mac());
          file.seek(records * BYTES);
          try {
            file.write(out.putInt(checksum(out.array())).array());
          } catch (IOException _) {
            return; // As on a full disk. The earlier codes are as good as they were.
          }
          records++;
          last = code;
        });
  }

  @Override
  public void removeLastWhile(Predicate<Code> isToGo) {
    if (open == null && !Files.exists(path)) {
      return;
    }
    run(
        file -> {
          for (last = null; records > 0 && last == null; ) {
            if (read(file, records - 1) instanceof Code code && !isToGo.test(code)) {
              last = code;
            } else {
              records--;
            }
          }
          if (file.length() > records * BYTES) {
            file.setLength(records * BYTES);
          }
        });
  }

  /** It copies the rest, so it waits until half of the file can go. */
  @Override
  public void removeBefore(long version) {
    if (version <= removedBefore || last() == null) {
      return;
    }
    removedBefore = version;
    run(
        file -> {
          long half = records / 2;
          if (half > 0
              && !(read(file, half) instanceof Code code && code.place().version() > version)) {
            Path draft = path.resolveSibling(path.getFileName() + CopyRecords.DRAFT);
            try (InputStream rest = new FileInputStream(path.toFile())) {
              rest.skipNBytes(half * BYTES);
              Files.copy(rest, draft, StandardCopyOption.REPLACE_EXISTING);
            }
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            close();
            removedBefore = 0;
          }
        });
  }

  @Override
  public void forEach(Consumer<Code> visitor) {
    if (last() == null) {
      return;
    }
    run(
        _ -> {
          try (var in = new BufferedInputStream(new FileInputStream(path.toFile()))) {
            for (long left = records; left > 0; left--) {
              if (decode(in.readNBytes(BYTES)) instanceof Code code) {
                visitor.accept(code);
              }
            }
          }
        });
  }

  private static @Nullable Code read(RandomAccessFile file, long record) throws IOException {
    var bytes = new byte[BYTES];
    file.seek(record * BYTES);
    file.readFully(bytes);
    return decode(bytes);
  }

  private static @Nullable Code decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    return bytes.length == BYTES && in.getInt(BODY_BYTES) == checksum(bytes)
        ? new Code(new Position(in.getLong(), in.getLong()), in.getLong())
        : null;
  }

  private static int checksum(byte[] record) {
    var checksum = new CRC32C();
    checksum.update(record, 0, BODY_BYTES);
    return (int) checksum.getValue();
  }

  private void run(Step step) {
    try {
      if (open == null) {
        Files.createDirectories(folder);
        open = new RandomAccessFile(path.toFile(), "rw");
        records = open.length() / BYTES;
      }
      step.run(open);
    } catch (IOException e) {
      if (!hasWarned) {
        LOG.warn("{} is given up, and begins again: {}", path, e.getMessage());
      }
      hasWarned = true;
      close();
      var _ = path.toFile().delete();
    }
  }

  @Override
  public void close() {
    last = null;
    try (RandomAccessFile _ = open) {
      open = null;
    } catch (IOException _) {
      // Nothing was promised of it.
    }
  }
}
