package org.peerlog.peer.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Scanner;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.replication.RestoredStore;

/**
 * A peer's rules, facts and past versions as one zip file: a label, the store's stamp, the epochs
 * of its versions, and then a checkpoint's files.
 *
 * <p>A restored copy is just an old disk, so it serves only once it has met its partner, and a
 * restore can never overwrite a write that the partner acknowledged.
 */
public final class Backup implements AutoCloseable {
  private static final String LABEL = "peerlog-backup.txt";
  private static final String EPOCHS = "peerlog-epochs.txt";
  private static final String STAMP = "peerlog-stamp.txt";
  private static final String STORE = "store/";

  /** There are labels with the digits of their node's language, such as Arabic. */
  private static final Pattern LABEL_TEXT =
      Pattern.compile("peer ([a-z][a-z0-9_-]{0,62})\nversion (\\p{Nd}{1,18})\n");

  private static final int LONGEST_LABEL = 200;
  private static final int BUFFER_BYTES = 1 << 20;

  /**
   * Whose backup it is, and the last of its versions that was on both disks. It may also hold later
   * writes, which had not been confirmed.
   */
  public record Label(String peer, long version) {}

  private final String peer;
  private final Checkpoint checkpoint;
  private final long version;
  private final long stamp;

  Backup(String peer, Checkpoint checkpoint, long version, long stamp) {
    this.stamp = stamp;
    this.version = version;
    this.peer = peer;
    this.checkpoint = checkpoint;
  }

  public Label label() {
    return new Label(peer, version);
  }

  /**
   * Writes nothing if the copy is damaged. Closes the stream, but only if all went well: part of a
   * backup must not pass for a whole.
   */
  public void writeTo(OutputStream out) throws IOException {
    checkpoint.verify();
    zipTo(out);
  }

  /** How many bytes {@link #writeTo} gives. It reads every file. */
  public long length() throws IOException {
    var counter = new ByteCounter();
    zipTo(counter);
    return counter.bytes;
  }

  private static final class ByteCounter extends OutputStream {
    long bytes;

    @Override
    public void write(int oneByte) {
      bytes++;
    }

    @Override
    public void write(byte[] some, int offset, int length) {
      bytes += length;
    }
  }

  private void zipTo(OutputStream out) throws IOException {
    var zip = new ZipOutputStream(out);
    zip.setLevel(Deflater.NO_COMPRESSION); // The store's files are compressed already.
    zip.putNextEntry(new ZipEntry(LABEL));
    zip.write("peer %s\nversion %d\n".formatted(peer, version).getBytes(UTF_8));
    zip.putNextEntry(new ZipEntry(STAMP));
    zip.write(HexFormat.of().toHexDigits(stamp).getBytes(UTF_8));
    zip.putNextEntry(new ZipEntry(EPOCHS));
    Files.copy(checkpoint.epochs(), zip);
    for (Path file : checkpoint.files()) {
      zip.putNextEntry(new ZipEntry(STORE + file.getFileName()));
      Files.copy(file, zip);
    }
    zip.close();
  }

  @Override
  public void close() {
    checkpoint.close();
  }

  /**
   * Reads a backup's label. The list of contents comes last, so this also shows that it is whole.
   *
   * @throws MalformedException if the file is cut short, or is no backup
   */
  public static Label inspect(Path file) throws IOException {
    try (var zip = new ZipFile(file.toFile())) {
      ZipEntry label = zip.getEntry(LABEL);
      byte[] text =
          label == null ? new byte[0] : zip.getInputStream(label).readNBytes(LONGEST_LABEL);
      Matcher fields = LABEL_TEXT.matcher(new String(text, UTF_8));
      if (!fields.matches()) {
        throw new MalformedException("it is a zip file, but not one that `peerlog backup` made");
      }
      return new Label(fields.group(1), Long.parseLong(fields.group(2)));
    } catch (ZipException | EOFException e) {
      throw new MalformedException("it is cut short, or is not a backup");
    }
  }

  /**
   * Checks that every byte of a backup is as the node sent it.
   *
   * @throws MalformedException if not
   */
  public static void verify(Path file) throws IOException {
    try (var zip =
        new ZipInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      while (zip.getNextEntry() != null) {
        zip.closeEntry(); // Reads it, and compares its checksum.
      }
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      throw new MalformedException("it is damaged (" + e.getMessage() + ")");
    }
  }

  /** Finds the epoch of a backup's version by restoring it somewhere. */
  public interface Unpacker {
    long epochAt(Path backup, long version) throws IOException;
  }

  /**
   * Why something would be lost if a file were replaced by a new backup. Empty if the file is a
   * backup whose writes are all in the new one, or holds nothing.
   *
   * @param unpacker asked only about a backup of a release that listed no epochs
   */
  public static Optional<String> lossByReplacing(Path file, Path newBackup, Unpacker unpacker)
      throws IOException {
    if (!Files.exists(file) || Files.size(file) == 0) {
      return Optional.empty();
    }
    Label next = inspect(newBackup);
    try {
      Label old = inspect(file);
      if (!old.peer().equals(next.peer())) {
        return Optional.of("it is a backup of another peer, " + old.peer());
      }
      if (old.version() > next.version()) {
        return Optional.of(
            "it has version %d, and the peer is at version %d"
                .formatted(old.version(), next.version()));
      }
      // An epoch has one primary, so the same epoch at a version means the same writes up to it.
      return old.version() == 0
              || epochAt(file, old.version(), unpacker)
                  == epochAt(newBackup, old.version(), unpacker)
          ? Optional.empty()
          : Optional.of(
              "its version %d is of another history than the peer's".formatted(old.version()));
    } catch (MalformedException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private static long epochAt(Path file, long version, Unpacker unpacker) throws IOException {
    long epoch = 0;
    try (var zip = new ZipFile(file.toFile())) {
      ZipEntry entry = zip.getEntry(EPOCHS);
      if (entry == null) {
        return unpacker.epochAt(file, version);
      }
      var numbers = new Scanner(zip.getInputStream(entry), UTF_8).useLocale(Locale.ROOT);
      while (numbers.hasNext() && numbers.nextLong() <= version) {
        epoch = numbers.nextLong();
      }
    } catch (ZipException | NoSuchElementException e) {
      throw new MalformedException("it is damaged (" + e.getMessage() + ")");
    }
    return epoch;
  }

  /**
   * Makes a backup the state of a store that no node has open.
   *
   * @throws MalformedException if the file is damaged; the store is then unchanged
   */
  public static void restore(Path file, Store store) throws IOException {
    restore(file, store, _ -> true);
  }

  /**
   * @param isInHistory false for a stamp that is to be left out, such as another consortium's
   */
  public static void restore(Path file, Store store, LongPredicate isInHistory) throws IOException {
    Label label = inspect(file);
    long stamp = Roster.NO_STAMP;
    try (var zip =
            new ZipInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
        Installation installation = store.install()) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.getName().equals(STAMP)) {
          stamp = HexFormat.fromHexDigitsToLong(new String(zip.readNBytes(LONGEST_LABEL), UTF_8));
        }
        int length = entry.getName().startsWith(STORE) ? buffer.length : 0;
        while (length == buffer.length) {
          length = zip.readNBytes(buffer, 0, buffer.length);
          installation.write(entry.getName().substring(STORE.length()), buffer, 0, length);
        }
      }
      installation.commit();
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      throw new MalformedException("it is damaged (" + e.getMessage() + ")");
    }
    RestoredStore.mark(store, label.version(), isInHistory.test(stamp) ? stamp : Roster.NO_STAMP);
  }
}
