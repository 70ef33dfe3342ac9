package org.peerlog.peer.config;

import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.Function;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.file.Ownership;
import org.peerlog.peer.trust.TrustException;

/** Small files, read and written whole, with errors that name the file. */
public final class TextFiles {
  public interface Content {
    void writeTo(Writer out) throws IOException;
  }

  private TextFiles() {}

  public static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw failure("read", file, e);
    }
  }

  public static <T> T parse(Path file, Function<String, T> parser) {
    try {
      return parser.apply(read(file));
    } catch (TrustException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }

  /** Writes a new file and its folder. */
  public static void create(Path file, String text) {
    try {
      Durable.createFolder(folderOf(file));
      Files.writeString(file, text, StandardOpenOption.CREATE_NEW);
    } catch (IOException e) {
      throw failure("write", file, e);
    }
  }

  /**
   * Writes a new file that only its owner can read, from the moment that it exists. It is synced,
   * since a key can't be made again.
   */
  public static void createSecret(Path file, String text) {
    try {
      Durable.createFolder(folderOf(file));
      if (isPosix(file)) {
        var ownerOnly = PosixFilePermissions.fromString("rw-------");
        Files.createFile(file, PosixFilePermissions.asFileAttribute(ownerOnly));
      }
      Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
      Durable.sync(folderOf(file));
    } catch (IOException e) {
      throw failure("write", file, e);
    }
  }

  /**
   * A reader, or a restart after a crash, finds all of the old text or all of the new. A private
   * file stays private.
   */
  public static void replace(Path file, String text) {
    replace(file, out -> out.write(text));
  }

  /** The same, for a text that is too large to hold. */
  public static void replace(Path file, Content text) {
    rename(draft(file, text), file);
  }

  /** As {@link #replace}, and the file belongs to the owner of another when it appears. */
  public static void replaceForOwnerOf(Path model, Path file, String text) {
    Path draft = draft(file, out -> out.write(text));
    giveToOwnerOf(model, draft);
    rename(draft, file);
  }

  /** A new file that can't be handed over is deleted, since its node could not use it. */
  public static void giveToOwnerOf(Path model, Path made) {
    try {
      try {
        Ownership.match(made, model);
      } catch (IOException e) {
        Files.delete(made);
        throw e;
      }
    } catch (IOException e) {
      throw new ConfigException(
          "cannot give %s to the owner of %s; run this as that user".formatted(made, model), e);
    }
  }

  private static Path draft(Path file, Content text) {
    Path draft = file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid());
    try {
      if (isPosix(file) && Files.exists(file)) {
        var mode = Files.getPosixFilePermissions(file);
        Files.deleteIfExists(draft);
        mode.add(PosixFilePermission.OWNER_WRITE);
        Files.createFile(draft, PosixFilePermissions.asFileAttribute(mode));
      }
      try (Writer out = Files.newBufferedWriter(draft)) {
        text.writeTo(out);
      }
      try (var written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        written.force(/* metaData= */ true);
      }
    } catch (IOException e) {
      throw failure("write", file, e);
    }
    return draft;
  }

  /** Durable when it returns, or a power cut could make the authority use a serial twice. */
  public static void rename(Path from, Path to) {
    try {
      Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
      Durable.sync(folderOf(to));
    } catch (IOException e) {
      throw failure("write", to, e);
    }
  }

  private static Path folderOf(Path file) {
    return file.toAbsolutePath().resolveSibling("");
  }

  private static boolean isPosix(Path file) {
    return file.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  private static ConfigException failure(String verb, Path file, IOException e) {
    String why =
        switch (e) {
          case NoSuchFileException _ -> "there is no such file";
          case AccessDeniedException _ -> "permission is denied";
          case CharacterCodingException _ -> "it is not UTF-8 text";
          default -> String.valueOf(e.getMessage());
        };
    return new ConfigException("cannot " + verb + " " + file + ": " + why, e);
  }
}
