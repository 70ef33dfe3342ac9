package org.peerlog.peer.store.rocks.database;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.jar.JarEntry;
import org.peerlog.datalog.store.StoreFailedException;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native code. Left to itself, RocksDB unpacks 17 MB for each process, and leaves
 * them behind when it is killed. This unpacks once for each user and release, into a folder that
 * only that user can write to.
 */
public final class NativeLibrary {
  private static boolean loaded;

  private NativeLibrary() {}

  public static synchronized void load() {
    if (loaded) {
      return;
    }
    try {
      RocksDB.loadLibrary(List.of(unpack().toString()));
    } catch (IOException | UnsupportedOperationException | UnsatisfiedLinkError _) {
      loadPrivateCopy();
    }
    loaded = true;
  }

  private static void loadPrivateCopy() {
    try {
      RocksDB.loadLibrary();
    } catch (RuntimeException | UnsatisfiedLinkError e) {
      throw new StoreFailedException(
          "the storage library could not be loaded from "
              + System.getProperty("java.io.tmpdir")
              + "; set -Djava.io.tmpdir to a folder that has room and allows programs to run",
          e);
    }
  }

  /** Returns the folder that has the library. */
  private static Path unpack() throws IOException {
    URL packed = RocksDB.class.getResource("/" + Environment.getJniLibraryFileName("rocksdb"));
    if (packed == null || !(packed.openConnection() instanceof JarURLConnection jar)) {
      throw new IOException("the library is not in a jar");
    }
    JarEntry entry = jar.getJarEntry();
    String user = System.getProperty("user.name");
    Path folder =
        Path.of(System.getProperty("java.io.tmpdir"))
            .resolve("peerlog-rocksdb-%s-%08x".formatted(user, entry.getCrc()));
    createPrivate(folder, user);
    // The name that RocksDB looks for in a given folder.
    Path library = folder.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (!Files.exists(library) || Files.size(library) != entry.getSize()) {
      Path draft = Files.createTempFile(folder, "unpacking", "");
      try (InputStream in = jar.getInputStream()) {
        Files.copy(in, draft, StandardCopyOption.REPLACE_EXISTING);
        StoreFolder.sync(draft);
        Files.move(draft, library, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    }
    return folder;
  }

  private static void createPrivate(Path folder, String user) throws IOException {
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    try {
      Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
    } catch (FileAlreadyExistsException e) {
      var found =
          Files.readAttributes(folder, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      if (!found.isDirectory()
          || !found.owner().getName().equals(user)
          || !found.permissions().equals(ownerOnly)) {
        throw new IOException("someone else could have written to " + folder, e);
      }
    }
  }
}
