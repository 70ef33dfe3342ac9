package org.peerlog.copy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.peerlog.replication.Transfer;
import org.peerlog.store.Checkpoint;
import org.peerlog.store.StoreFailedException;

/** Reads a checkpoint's files one after another, a part at a time. It owns the checkpoint. */
final class CheckpointReader implements Transfer {
  private final Checkpoint checkpoint;
  private final Queue<Path> files;
  private long offset;

  CheckpointReader(Checkpoint checkpoint) {
    this.checkpoint = checkpoint;
    this.files = new ArrayDeque<>(checkpoint.files());
  }

  @Override
  public @Nullable Part next(int maxBytes) {
    Path path = files.peek();
    if (path == null) {
      return null;
    }
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      long left = file.length() - offset;
      byte[] bytes = new byte[(int) Math.min(left, maxBytes)];
      file.seek(offset);
      file.readFully(bytes);
      offset += bytes.length;
      if (bytes.length == left) {
        files.remove();
        offset = 0;
      }
      return new Part(path.getFileName().toString(), bytes);
    } catch (IOException e) {
      throw new StoreFailedException(
          "can't read %s (%s); check the disk, then restart the node"
              .formatted(path, e.getMessage()),
          e);
    }
  }

  @Override
  public void close() {
    checkpoint.close();
  }
}
