package org.peerlog.peer.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.util.stream.Stream;

/** A node may run as a user of its own, who must be able to use what root has put in its folder. */
public final class Ownership {
  private Ownership() {}

  /**
   * Gives a file or a folder to the owner of another. A link is not followed.
   *
   * @throws IOException if this user may not do that
   */
  public static void match(Path made, Path model) throws IOException {
    UserPrincipal owner = Files.getOwner(model);
    var view = Files.getFileAttributeView(made, FileOwnerAttributeView.class, NOFOLLOW_LINKS);
    if (!view.getOwner().equals(owner)) {
      view.setOwner(owner);
    }
  }

  /** False if that can't be told. */
  public static boolean isThisUsers(Path file) {
    try {
      return Files.getOwner(file).getName().equals(System.getProperty("user.name"));
    } catch (IOException _) {
      return false;
    }
  }

  /** As {@link #match}, for a folder and all that is in it. */
  public static void matchAllIn(Path folder, Path model) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        match(path, model);
      }
    }
  }
}
