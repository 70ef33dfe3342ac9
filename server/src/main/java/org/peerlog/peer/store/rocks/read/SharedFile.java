package org.peerlog.peer.store.rocks.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file that many threads read. The JDK closes a channel for all of them if one is interrupted, as
 * a request's is when its client hangs up, so this opens it again.
 */
final class SharedFile implements AutoCloseable {
  private final Path path;
  private volatile FileChannel channel;
  private boolean isClosed;

  SharedFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path);
  }

  /** As {@link FileChannel#read(ByteBuffer, long)}. An interrupt is left for the caller to see. */
  int read(ByteBuffer bytes, long position) throws IOException {
    boolean wasInterrupted = false;
    int start = bytes.position();
    try {
      while (true) {
        wasInterrupted |= Thread.interrupted();
        try {
          return channel.read(bytes.position(start), position);
        } catch (ClosedChannelException e) {
          reopen(e);
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private synchronized void reopen(ClosedChannelException cause) throws IOException {
    if (isClosed) {
      throw cause;
    }
    if (!channel.isOpen()) {
      channel = FileChannel.open(path);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    channel.close();
  }
}
