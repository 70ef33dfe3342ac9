package org.peerlog.peer.config;

import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.file.Ownership;
import org.peerlog.peer.trust.TrustException;

/**
 * Small files, read and written whole, with errors that name the file.
 *
 * <p>Invariant: a write is durable when it returns. A reader, or a start after a crash, finds what
 * was there before, or all of the new text.
 */
public final class TextFiles {
  private static final int MOST_LINKS = 40;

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
    create(file, text, null);
  }

  /** Writes a new file that only its owner can read, from the moment that it exists. */
  public static void createSecret(Path file, String text) {
    create(file, text, isPosix(file) ? PosixFilePermissions.fromString("rw-------") : null);
  }

  private static void create(Path file, String text, @Nullable Set<PosixFilePermission> mode) {
    try {
      Durable.createFolder(folderOf(file));
      Path draft = draft(file, out -> out.write(text), mode);
      try {
        Files.move(draft, file); // A rename, which is refused if the file exists.
      } finally {
        Files.deleteIfExists(draft);
      }
      Durable.sync(folderOf(file));
    } catch (IOException e) {
      throw failure("write", file, e);
    }
  }

  /** A private file stays private, and a link stays a link: it is its target that is replaced. */
  public static void replace(Path file, String text) {
    replace(file, out -> out.write(text));
  }

  /** The same, for a text that is too large to hold. */
  public static void replace(Path file, Content text) {
    Path target = behindLinks(file);
    rename(draftToReplace(target, text), target);
  }

  /** As {@link #replace}, for a file whose link may lead to one that another program keeps. */
  public static void replaceEvenALink(Path file, String text) {
    rename(draftToReplace(file, out -> out.write(text)), file);
  }

  /**
   * As {@link #replace}, and the file belongs to the owner of another when it appears. Root follows
   * no link on that user's behalf, since it could lead to any file of the machine.
   */
  public static void replaceForOwnerOf(Path model, Path file, String text) {
    Path target = Ownership.isThisUsers(model) ? behindLinks(file) : file;
    Path draft = draftToReplace(target, out -> out.write(text));
    giveToOwnerOf(model, draft);
    rename(draft, target);
  }

  /** A link may lead to a file that is yet to be made. */
  public static Path behindLinks(Path named) {
    Path path = named;
    try {
      for (int links = 0; Files.isSymbolicLink(path); links++) {
        if (links == MOST_LINKS) {
          throw new ConfigException(named + " is a loop of symbolic links");
        }
        path = path.resolveSibling(Files.readSymbolicLink(path));
      }
    } catch (IOException e) {
      throw failure("read", path, e);
    }
    return path;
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

  private static Path draftToReplace(Path file, Content text) {
    try {
      Set<PosixFilePermission> mode = null;
      if (isPosix(file) && Files.exists(file)) {
        mode = Files.getPosixFilePermissions(file);
        mode.add(PosixFilePermission.OWNER_WRITE);
      }
      return draft(file, text, mode);
    } catch (IOException e) {
      throw failure("write", file, e);
    }
  }

  /** Synced. One that fails is deleted, or each would keep a little more of a full disk. */
  private static Path draft(Path file, Content text, @Nullable Set<PosixFilePermission> mode)
      throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid());
    Files.deleteIfExists(draft);
    if (mode != null) {
      Files.createFile(draft, PosixFilePermissions.asFileAttribute(mode));
    }
    try {
      try (Writer out = Files.newBufferedWriter(draft)) {
        text.writeTo(out);
      }
      try (var written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        written.force(/* metaData= */ true);
      }
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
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
          case FileAlreadyExistsException _ -> "it exists already";
          case AccessDeniedException _ -> "permission is denied";
          case CharacterCodingException _ -> "it is not UTF-8 text";
          default -> String.valueOf(e.getMessage());
        };
    return new ConfigException("cannot " + verb + " " + file + ": " + why, e);
  }
}
