package org.peerlog.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Breaks off a request to a node that is paused or cut off, which a socket alone would wait on for
 * ever. Silence is not enough to tell, since a query may find nothing for a long while, so the
 * watchdog then asks whether waiting is still worth it. Time spent in the caller is not silence.
 */
final class Watchdog implements AutoCloseable {
  /** How long a node is silent before the watchdog asks, unless the caller has little time. */
  static final Duration SILENCE = Duration.ofMillis(500);

  private final Future<HttpResponse<InputStream>> reply;
  private final Duration interval;
  private final Predicate<Duration> worthWaiting;
  private final Thread thread;
  private volatile @Nullable InputStream body;
  private volatile boolean brokenOff;

  /** Identifies the wait that the caller is in, if any. */
  private volatile @Nullable Object wait = new Object();

  /**
   * @param worthWaiting is told how long the node has been silent
   */
  Watchdog(
      Future<HttpResponse<InputStream>> reply,
      Duration interval,
      Predicate<Duration> worthWaiting) {
    this.interval = interval;
    this.reply = reply;
    this.worthWaiting = worthWaiting;
    this.thread = Thread.startVirtualThread(this::watch);
  }

  HttpResponse<InputStream> response() throws IOException {
    try {
      HttpResponse<InputStream> response = reply.get();
      body = response.body();
      wait = null;
      return response;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } catch (CancellationException | ExecutionException e) {
      throw !brokenOff && e.getCause() instanceof IOException cause ? cause : silent(e);
    }
  }

  /** Closing it ends the watch too. */
  InputStream watched(InputStream stream) {
    return new FilterInputStream(stream) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        wait = new Object();
        try {
          return in.read(bytes, offset, length);
        } catch (IOException e) {
          throw brokenOff ? silent(e) : new IOException("the connection broke in mid-answer", e);
        } finally {
          wait = null;
        }
      }

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public void close() {
        Watchdog.this.close();
      }
    };
  }

  @Override
  public void close() {
    thread.interrupt();
    hangUp();
  }

  private void watch() {
    try {
      Duration silence = Duration.ZERO;
      while (true) {
        Object before = wait;
        long startNanos = System.nanoTime();
        Thread.sleep(interval);
        boolean isSilent = before != null && before.equals(wait);
        boolean givesUp = isSilent && !worthWaiting.test(silence);
        silence = isSilent ? silence.plusNanos(System.nanoTime() - startNanos) : Duration.ZERO;
        if (givesUp && Objects.equals(before, wait)) {
          brokenOff = true;
          hangUp();
        }
      }
    } catch (InterruptedException _) {
      // The request is over.
    }
  }

  private void hangUp() {
    InputStream open = body;
    if (open == null) {
      reply.cancel(true);
      return;
    }
    try {
      open.close();
    } catch (IOException _) {
      // It is being abandoned anyway.
    }
  }

  private static IOException silent(Exception cause) {
    return new IOException("the node stopped responding", cause);
  }
}
