package org.peerlog.peer.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.release.VersionRange;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.Tuning;

/** Gathers a backup's checkpoint in a scratch folder, and hands it over only if it proves sound. */
final class IncomingCheckpoint implements Installation {
  private static final Pattern FILE_NAME =
      Pattern.compile("CONTENTS|CURRENT|(MANIFEST|OPTIONS)-\\d{1,20}|\\d{1,20}\\.(sst|log)");

  /** Their names are in memory while they are checked. So many tables hold some 500 GiB. */
  private static final int MOST_FILES = 1 << 17;

  private static final int LAST_LINE_BYTES = 64;

  private final Path folder;
  private final int format;
  private final Tuning tuning;
  private final StoreHealth health;
  private final Consumer<Path> adopt;
  private int fileCount;

  IncomingCheckpoint(
      Path folder, int format, Tuning tuning, StoreHealth health, Consumer<Path> adopt) {
    this.folder = folder;
    this.format = format;
    this.tuning = tuning;
    this.health = health;
    this.adopt = adopt;
  }

  @Override
  public void write(String file, byte[] bytes, int offset, int length) {
    if (!FILE_NAME.matcher(file).matches()) {
      throw new MalformedException("no checkpoint has a file called %.60s".formatted(file));
    }
    if (Files.notExists(folder.resolve(file)) && ++fileCount > MOST_FILES) {
      throw new MalformedException("a checkpoint has at most " + MOST_FILES + " files");
    }
    try (OutputStream out =
        Files.newOutputStream(
            folder.resolve(file), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      out.write(bytes, offset, length);
    } catch (IOException e) {
      throw health.stop(e);
    }
  }

  @Override
  public void commit() {
    try {
      for (Path file : CheckpointFiles.list(folder)) {
        StoreFolder.sync(file);
      }
      verify();
      StoreFolder.sync(folder);
    } catch (IOException e) {
      throw health.stop(e);
    }
    adopt.accept(folder);
  }

  /** Empty unless the first line names a format that this store can take. */
  private String afterFormat(String contents) {
    VersionRange readable = StoreFolder.readableIn(format);
    return IntStream.concat(
            IntStream.of(FormatOne.NUMBER),
            IntStream.rangeClosed(readable.oldest(), readable.newest()))
        .mapToObj(StoreFolder::formatLine)
        .filter(contents::startsWith)
        .map(line -> contents.substring(line.length()))
        .findFirst()
        .orElse("");
  }

  private void verify() throws IOException {
    Path list = folder.resolve(CheckpointFiles.CONTENTS);
    String files = CheckpointFiles.describeFiles(folder);
    boolean isPlausible =
        Files.exists(list)
            && Files.size(list)
                <= StoreFolder.formatLine(format).length() + files.length() + LAST_LINE_BYTES;
    String text = isPlausible ? new String(Files.readAllBytes(list), UTF_8) : "";
    String contents = afterFormat(text);
    if (!contents.startsWith(files + "version ")) {
      throw new MalformedException("the checkpoint is incomplete, or of another disk format");
    }
    Files.delete(list);
    if (text.startsWith(StoreFolder.formatLine(FormatOne.NUMBER))) {
      convertFromFormatOne();
    }
    try (var database = new Database(folder, tuning, new StoreHealth(folder))) {
      long version =
          database.call(
              db -> {
                db.verifyChecksum();
                var _ = new Catalog(database); // Its rules must parse.
                return Progress.read(database).lastVersion();
              });
      if (!contents.equals(files + "version " + version + "\n")) {
        throw new MalformedException("the checkpoint is not of the version that it claims");
      }
    } catch (StoreFailedException e) {
      throw new MalformedException(
          "the checkpoint can't be read: " + Objects.requireNonNullElse(e.getCause(), e));
    } catch (InvalidException e) {
      throw new MalformedException(
          "the checkpoint has rules that this release can't read (%s); use the release that made it"
              .formatted(e.getMessage()));
    }
  }

  private void convertFromFormatOne() throws IOException {
    Path old = Files.move(folder, folder.resolveSibling(folder.getFileName() + ".old"));
    try {
      new FormatOne(tuning, new StoreHealth(folder)).copy(old, Files.createDirectory(folder));
    } catch (StoreFailedException e) {
      throw new MalformedException("the checkpoint can't be converted: " + e.getMessage());
    } finally {
      StoreFolder.deleteScratch(old);
    }
  }

  @Override
  public void close() {
    StoreFolder.deleteScratch(folder);
  }
}
