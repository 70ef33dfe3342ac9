package org.peerlog.peer.process;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A few bytes that each write of facts replaces. They are written in place and in one call, so that
 * a killed process leaves the old bytes or the new. The file stays open, since opening it costs
 * more than the write. It is no channel, which an interrupt would close.
 */
public final class OverwrittenFile implements Closeable {
  private final Path folder;
  private final Path path;
  private @Nullable RandomAccessFile open;
  private boolean hasDurableName;

  public OverwrittenFile(Path folder, String name) {
    this.folder = folder;
    this.path = folder.resolve(name);
  }

  public synchronized void write(byte[] bytes) throws IOException {
    if (open == null) {
      open = new RandomAccessFile(path.toFile(), "rw");
      hasDurableName = false;
    }
    open.seek(0);
    open.write(bytes);
  }

  /** By name, so that it fails if its folder has been deleted or moved meanwhile. */
  public synchronized void sync() throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(/* metaData= */ false);
    }
    if (!hasDurableName) {
      try (FileChannel names = FileChannel.open(folder)) {
        names.force(/* metaData= */ true);
      }
      hasDurableName = true;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try (RandomAccessFile _ = open) {
      open = null;
    }
  }
}
