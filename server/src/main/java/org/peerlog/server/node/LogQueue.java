package org.peerlog.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;

/**
 * Stands before standard error, which may be a pipe that nobody reads or a file on a disk that
 * hangs. Every thread logs, so otherwise that would stop them all.
 *
 * <p>Invariant: writing never waits. What does not fit is left out, and a line says how much.
 */
final class LogQueue extends OutputStream {
  static final int MOST_BYTES = 2 << 20;

  private final OutputStream target;

  // Guarded by this.
  private ByteArrayOutputStream waiting = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean isWriting;

  LogQueue(OutputStream target) {
    this.target = target;
  }

  LogQueue start() {
    Thread.ofPlatform().name("log").daemon().start(this::run);
    return this;
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || waiting.size() + length > MOST_BYTES) {
      droppedBytes += length;
    } else {
      waiting.write(bytes, offset, length);
    }
    notifyAll();
  }

  /** Waits until all has been written, but no longer than this. */
  synchronized void drain(Duration patience) {
    long until = System.nanoTime() + patience.toNanos();
    try {
      while ((isWriting || waiting.size() > 0) && until - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, until - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    while (true) {
      try {
        take().writeTo(target);
      } catch (IOException _) {
        // There is nowhere to say so, and the next write may succeed.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private synchronized ByteArrayOutputStream take() throws InterruptedException {
    isWriting = false;
    notifyAll();
    while (waiting.size() == 0 && droppedBytes == 0) {
      wait();
    }
    ByteArrayOutputStream taken = waiting;
    if (droppedBytes > 0) {
      String notice = droppedBytes + " bytes of this log were left out, since it was not read\n";
      taken.writeBytes(notice.getBytes(UTF_8));
    }
    waiting = new ByteArrayOutputStream();
    droppedBytes = 0;
    isWriting = true;
    return taken;
  }
}
