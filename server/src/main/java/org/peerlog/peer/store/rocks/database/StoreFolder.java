package org.peerlog.peer.store.rocks.database;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.release.VersionRange;
import org.peerlog.peer.process.OpenFiles;
import org.peerlog.peer.process.OverwrittenFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One store's files.
 *
 * <pre>
 * FORMAT     the disk format's number
 * metadata   the copy's own few bytes, with a checksum
 * note       the latest addition to those, which is synced a second later
 * served     when the newest version was first served, which is synced once writes pause
 * db/        the database
 * next/      a whole database that is about to replace it
 * damaged/   the last database that was found damaged, kept in case it is the only one with a write
 * lost       a version that it had reached, until the copy has been rebuilt
 * hashed/    hash index files, which are built again if they are missing
 * incoming/  as much of another copy's state as has arrived, until this one has caught up
 * scratch/   loads, and backups on their way in or out, which a restart deletes
 * </pre>
 *
 * <p>Invariant: {@code next} appears by one rename, and from then on it is the state, whatever is
 * left of {@code db}. That makes replacing the state atomic.
 */
public final class StoreFolder {
  /** Its databases can hold no part of a write, and are otherwise like format 4's. */
  private static final int OLDEST_READABLE = 3;

  private static final Pattern FORMAT = Pattern.compile("peerlog store format (\\d{1,9})\n");
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);

  private final Path root;
  private final StoreHealth health;
  private final OverwrittenFile noteFile;
  private final OverwrittenFile servedFile;

  public StoreFolder(Path root, StoreHealth health) {
    this.root = root.toAbsolutePath();
    this.health = health;
    this.noteFile = new OverwrittenFile(this.root, "note");
    this.servedFile = new OverwrittenFile(this.root, "served");
  }

  /** The line that names a format, in {@code FORMAT} and in a backup. */
  public static String formatLine(int format) {
    return "peerlog store format " + format + "\n";
  }

  /** The formats that open unchanged in a store of this one. */
  public static VersionRange readableIn(int format) {
    return new VersionRange(OLDEST_READABLE, format);
  }

  /** Empty if there is no {@code FORMAT}. */
  public String formatText() throws IOException {
    Path file = root.resolve("FORMAT");
    return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
  }

  /**
   * The folder's format, or the confirmed one if that is later. It stops a store in a format that
   * this release can't read.
   */
  public int chooseFormat(int confirmed) throws IOException {
    createDurably(root);
    String found = formatText();
    VersionRange readable = readableIn(Release.DISK_FORMATS.newest());
    OptionalInt named =
        FORMAT
            .matcher(found)
            .results()
            .mapToInt(line -> Integer.parseInt(line.group(1)))
            .filter(readable::contains)
            .min();
    if (named.isEmpty() && found.matches("(" + FORMAT + "){1,2}")) {
      throw health.stop(
          "is in \"%.40s\", but this version reads formats %s; run the version that wrote it"
              .formatted(found.lines().findFirst().orElseThrow(), readable),
          null);
    }
    return Math.max(confirmed, named.orElse(0));
  }

  /** Twice, so that a flipped bit is not taken for another format. */
  public void writeFormat(int format) throws IOException {
    String text = formatLine(format).repeat(2);
    if (!formatText().equals(text)) {
      replace(root.resolve("FORMAT"), text.getBytes(UTF_8));
    }
  }

  /**
   * Finishes any replacement, and returns the database's folder.
   *
   * @param create makes a database in an empty folder, if there is none. It is brought in as a
   *     replacement is, since one that a crash left half made would look damaged
   */
  public Path recover(Consumer<Path> create) throws IOException {
    Path database = database();
    Path next = root.resolve("next");
    createDurably(root);
    if (!Files.exists(next) && isMissingOrEmpty(database)) {
      Path draft = newScratch();
      create.accept(draft);
      sync(draft);
      supersede(draft);
    }
    if (Files.exists(next)) {
      delete(database);
      Files.move(next, database, StandardCopyOption.ATOMIC_MOVE);
      sync(root);
    }
    return database;
  }

  private static boolean isMissingOrEmpty(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isEmpty();
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  /** Makes a synced folder the state. The old one must be closed, and {@link #recover} follow. */
  public void supersede(Path replacement) throws IOException {
    Files.move(replacement, root.resolve("next"), StandardCopyOption.ATOMIC_MOVE);
    sync(root);
  }

  /**
   * Leaves no database. The loss is noted first, so that the folder can't pass for a new one. What
   * was set aside earlier is replaced only if the copy has been rebuilt since.
   */
  public void setAside(long version) throws IOException {
    Path database = database();
    Path damaged = root.resolve("damaged");
    long earlier = readLostVersion();
    if (earlier == 0) {
      delete(damaged);
    }
    replace(root.resolve("lost"), seal(Database.number(Math.max(1, Math.max(earlier, version)))));
    if (Files.exists(database) && !Files.exists(damaged)) {
      Files.move(database, damaged, StandardCopyOption.ATOMIC_MOVE);
    }
    delete(database);
    sync(root);
  }

  /** What was set aside, if the copy has not been rebuilt since and it now passes every check. */
  public Optional<Path> soundSetAside(Tuning tuning) throws IOException {
    Path damaged = root.resolve("damaged");
    return readLostVersion() > 0 && LogCheck.isSound(damaged, tuning)
        ? Optional.of(damaged)
        : Optional.empty();
  }

  /** See {@link org.peerlog.datalog.store.Store#lostVersion}. */
  public long readLostVersion() throws IOException {
    if (!Files.exists(root.resolve("lost"))) {
      return 0;
    }
    byte[] number = readSealed("lost");
    return number.length == Long.BYTES ? ByteBuffer.wrap(number).getLong() : 1;
  }

  public Path database() {
    return root.resolve("db");
  }

  public Path hashIndexes() {
    return root.resolve("hashed");
  }

  public Path incoming() {
    return root.resolve("incoming");
  }

  public Path scratch() {
    return root.resolve("scratch");
  }

  public Path newScratch() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(scratch()), "");
  }

  /** A twin of the closed database, in scratch. Tables never change, so the two share them. */
  public Path draftOfDatabase() throws IOException {
    Path draft = newScratch();
    try (Stream<Path> files = Files.list(database())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path twin = draft.resolve(file.getFileName());
        if (file.toString().endsWith(".sst")) {
          Files.createLink(twin, file);
        } else {
          sync(Files.copy(file, twin));
        }
      }
    }
    return draft;
  }

  public void clearScratch() {
    deleteScratch(scratch());
  }

  public byte[] readMetadata() throws IOException {
    return readSealed("metadata");
  }

  /**
   * A note goes with its metadata, which an operator deletes to make a copy forget. One that is
   * damaged is deleted too, since the next is written over it and may be shorter.
   */
  public byte[] recoverNote() throws IOException {
    byte[] note = new byte[0];
    try {
      note = Files.exists(root.resolve("metadata")) ? readSealed("note") : note;
    } catch (IOException e) {
      if (OpenFiles.isShortage(e.getMessage())) {
        throw e; // The note is sound, and may be all that knows of a write.
      }
      LOG.warn("{} can't be read, and is ignored: {}", root.resolve("note"), e.getMessage());
    }
    if (note.length == 0 && Files.deleteIfExists(root.resolve("note"))) {
      sync(root);
    }
    return note;
  }

  public void writeNote(byte[] note) throws IOException {
    noteFile.write(seal(note));
  }

  public void syncNote() throws IOException {
    noteFile.sync();
  }

  public void syncServed() throws IOException {
    servedFile.sync();
  }

  /** Empty if it is missing or can't be read, since a store is whole without it. */
  public byte[] readServed() {
    try {
      return readSealed("served");
    } catch (IOException e) {
      LOG.warn("{} can't be read, and is ignored: {}", root.resolve("served"), e.getMessage());
      return new byte[0];
    }
  }

  public void writeServed(byte[] served) throws IOException {
    servedFile.write(seal(served));
  }

  public void closeFiles() {
    try (noteFile) {
      servedFile.close();
    } catch (IOException e) {
      LOG.warn("a file in {} did not close: {}", root, e.getMessage());
    }
  }

  /** Empty if the file is missing or damaged. */
  private byte[] readSealed(String name) throws IOException {
    Path file = root.resolve(name);
    if (!Files.exists(file)) {
      return new byte[0];
    }
    byte[] sealed = Files.readAllBytes(file);
    byte[] bytes = Arrays.copyOf(sealed, Math.max(0, sealed.length - Integer.BYTES));
    if (!Arrays.equals(sealed, seal(bytes))) {
      LOG.warn("{} has a bad checksum, and is ignored", file);
      return new byte[0];
    }
    return bytes;
  }

  public void writeInterimMetadata(byte[] metadata) throws IOException {
    replace(root.resolve("metadata"), seal(metadata));
  }

  public void writeMetadata(byte[] metadata) throws IOException {
    writeInterimMetadata(metadata);
    if (Files.deleteIfExists(root.resolve("lost"))) {
      sync(root);
    }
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

  /** Another thread may be deleting the same files, as a backup does with its checkpoint. */
  public static void delete(Path folder) throws IOException {
    if (Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
        for (Path entry : entries) {
          delete(entry);
        }
      } catch (NoSuchFileException _) {
        return;
      } catch (DirectoryIteratorException e) {
        throw e.getCause();
      }
    }
    Files.deleteIfExists(folder);
  }

  public static void deleteScratch(Path folder) {
    try {
      delete(folder);
    } catch (IOException _) {
      // The next start clears it.
    }
  }
}
