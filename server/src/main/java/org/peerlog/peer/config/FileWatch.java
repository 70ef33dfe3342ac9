package org.peerlog.peer.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** Notices that a file was written or replaced, at the cost of one {@code stat}. */
public final class FileWatch {
  private final Path file;
  private String seen;

  public FileWatch(Path file) {
    this.file = file;
    this.seen = stamp(file);
  }

  public boolean hasChanged() {
    String before = seen;
    seen = stamp(file);
    return !seen.equals(before);
  }

  private static String stamp(Path file) {
    try {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
    } catch (IOException absent) {
      return "";
    }
  }
}
