package org.peerlog.store.rocks.database;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * One store's files.
 *
 * <pre>
 * FORMAT     the disk format's number
 * metadata   the copy's own few bytes, with a checksum
 * db/        the database
 * next/      a whole database that is about to replace it
 * hashed/    hash index files, which are built again if they are missing
 * scratch/   checkpoints on their way in or out, which a restart deletes
 * </pre>
 *
 * <p>Invariant: {@code next} appears by one rename, and from then on it is the state, whatever is
 * left of {@code db}. That makes replacing the state atomic.
 */
public final class StoreFolder {
  public static final String FORMAT = "peerlog store format 2";
  public static final String CORRUPT =
      "is corrupt; if the other copy is sound, stop the node, move that folder away and start"
          + " again, and it will be rebuilt";

  private final Path root;
  private final StoreHealth health;

  public StoreFolder(Path root, StoreHealth health) {
    this.root = root.toAbsolutePath();
    this.health = health;
  }

  /** Checks the format, finishes any replacement, and returns the database's folder. */
  public Path recover() throws IOException {
    Path format = root.resolve("FORMAT");
    Path database = root.resolve("db");
    Path next = root.resolve("next");
    if (!Files.exists(format)) {
      createDurably(root);
      replace(format, (FORMAT + "\n").getBytes(UTF_8));
    }
    String found = new String(Files.readAllBytes(format), UTF_8).strip();
    if (!found.equals(FORMAT)) {
      throw health.stop(
          "is in \"%.40s\", but this version reads \"%s\"; run the version that wrote it"
              .formatted(found, FORMAT),
          null);
    }
    if (Files.exists(next)) {
      delete(database);
      Files.move(next, database, StandardCopyOption.ATOMIC_MOVE);
      sync(root);
    }
    createDurably(database);
    return database;
  }

  /** Makes a synced folder the state. The old one must be closed, and {@link #recover} follow. */
  public void supersede(Path replacement) throws IOException {
    Files.move(replacement, root.resolve("next"), StandardCopyOption.ATOMIC_MOVE);
    sync(root);
  }

  public Path hashIndexes() {
    return root.resolve("hashed");
  }

  private Path scratch() {
    return root.resolve("scratch");
  }

  public Path newScratch() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(scratch()), "");
  }

  public void clearScratch() {
    deleteScratch(scratch());
  }

  public byte[] readMetadata() throws IOException {
    Path file = root.resolve("metadata");
    if (!Files.exists(file)) {
      return new byte[0];
    }
    byte[] sealed = Files.readAllBytes(file);
    byte[] bytes = Arrays.copyOf(sealed, Math.max(0, sealed.length - Integer.BYTES));
    if (!Arrays.equals(sealed, seal(bytes))) {
      throw health.stop(CORRUPT + " (the metadata has a bad checksum)", null);
    }
    return bytes;
  }

  public void writeMetadata(byte[] metadata) throws IOException {
    replace(root.resolve("metadata"), seal(metadata));
  }

  private static byte[] seal(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return ByteBuffer.allocate(bytes.length + Integer.BYTES)
        .put(bytes)
        .putInt((int) checksum.getValue())
        .array();
  }

  private void replace(Path file, byte[] bytes) throws IOException {
    Path draft = Files.write(file.resolveSibling(file.getFileName() + ".new"), bytes);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(root);
  }

  /** A folder survives power loss only once its parent has been synced. */
  public static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  public static void deleteScratch(Path folder) {
    try {
      delete(folder);
    } catch (IOException _) {
      // The next start clears it.
    }
  }
}
