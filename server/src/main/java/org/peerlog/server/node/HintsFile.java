package org.peerlog.server.node;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.process.Failures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link Hints} over a restart. The file is not synced. It may be old or missing,
 * which costs only time, but its checksum must keep a damaged one from being believed.
 */
final class HintsFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HintsFile.class);
  private static final long SAVE_SECONDS = 30;

  /** A hub has tens of megabytes of links, a few of which change all the time. */
  private static final long BYTES_PER_SECOND = 16 << 10;

  private static final int BUFFER_BYTES = 64 << 10;

  /** Is part of the checksum, so that a file in another format counts as damaged. */
  private static final int FORMAT = 3;

  private final Path file;
  private final Hints hints;
  private final ScheduledExecutorService saver =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("hints").daemon().factory());
  private long savedChanges;
  private long savedBytes;
  private long allowedBytes;

  HintsFile(Path file, Hints hints) {
    this.file = file;
    this.hints = hints;
    if (Files.exists(file)) {
      load();
    }
    savedChanges = hints.changes();
    savedBytes = hints.memoryBytes();
    var _ =
        saver.scheduleWithFixedDelay(
            Failures.guarded(this::saveIfDue), SAVE_SECONDS, SAVE_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    saver.close();
    save();
  }

  private void load() {
    try {
      byte[] bytes = Files.readAllBytes(file);
      byte[] encoded = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
      CRC32C crc = newChecksum();
      crc.update(encoded);
      if (!Arrays.equals(bytesOf(crc), Arrays.copyOfRange(bytes, encoded.length, bytes.length))) {
        throw new IOException("it is damaged, or from another release");
      }
      hints.load(encoded);
    } catch (IOException | MalformedException e) {
      LOG.warn("paths will be learnt again, since {} can't be used: {}", file, e.getMessage());
    }
  }

  /** The file is written whole, so a large one is written seldom, unless it has grown much. */
  synchronized void saveIfDue() {
    allowedBytes += SAVE_SECONDS * BYTES_PER_SECOND;
    if (hints.memoryBytes() <= allowedBytes || hints.memoryBytes() > savedBytes * 5 / 4) {
      save();
    }
  }

  private synchronized void save() {
    long changes = hints.changes();
    long bytes = hints.memoryBytes();
    if (changes == savedChanges) {
      return;
    }
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      write(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      savedChanges = changes;
      savedBytes = bytes;
      allowedBytes = 0;
    } catch (IOException e) {
      LOG.warn("can't save {}; will try again: {}", file, e.toString());
    }
  }

  private void write(Path draft) throws IOException {
    CRC32C crc = newChecksum();
    try (var out =
        new CheckedOutputStream(
            new BufferedOutputStream(Files.newOutputStream(draft), BUFFER_BYTES), crc)) {
      for (var pieces = hints.encode().iterator(); pieces.hasNext(); ) {
        out.write(pieces.next());
      }
      out.write(bytesOf(crc));
    }
  }

  private static CRC32C newChecksum() {
    var crc = new CRC32C();
    crc.update(FORMAT);
    return crc;
  }

  private static byte[] bytesOf(CRC32C crc) {
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
  }
}
