package org.peerlog.server.http.exchange;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A request's body as a stream, for one reader off the event loop. The socket is read only a little
 * ahead of that reader, so a fast client waits in TCP and not in memory.
 *
 * <p>Invariant: once a read has failed, every later one fails at once. A parser may read on while
 * it closes, and would wait for bytes that never come.
 */
public final class BodyStream extends InputStream {
  private static final Logger LOG = LoggerFactory.getLogger(BodyStream.class);
  private static final int PARTS_AHEAD = 32;
  private static final int PARTS_PER_REQUEST = PARTS_AHEAD / 2;

  /** The largest part that the server is set to deliver. */
  public static final int PART_BYTES = 64 << 10;

  private static final long WAIT_MILLIS = 250;
  private static final Buffer END = Buffer.buffer(0);
  private static final Buffer CUT_SHORT = Buffer.buffer(0);

  private final Exchange exchange;
  private final String path;
  private final Duration longestPause;
  private final LongConsumer onWait;
  private final BlockingQueue<Buffer> parts = new LinkedBlockingQueue<>();
  private Buffer part = Buffer.buffer(0);
  private int position;
  private int partsTaken;
  private boolean started;
  private boolean ended;
  private boolean hasFailed;
  private long receivedBytes;
  private Duration silence = Duration.ZERO;

  /**
   * Make it on the event loop, and read it in {@link Exchange#onOwnThread}. Nothing is taken from
   * the socket before the first read.
   *
   * @param onWait hears, on the reader's thread, of the nanoseconds that it spends waiting for the
   *     client, as they pass
   */
  public BodyStream(Exchange exchange, Duration longestPause, LongConsumer onWait) {
    this.onWait = onWait;
    this.longestPause = longestPause;
    this.path = String.valueOf(exchange.request().path());
    this.exchange = exchange;
    HttpServerRequest request = exchange.request().pause();
    request.handler(parts::add).endHandler(_ -> parts.add(END));
    request.exceptionHandler(_ -> parts.add(CUT_SHORT));
  }

  @Override
  public int read() throws IOException {
    return advance() ? part.getByte(position++) & 0xFF : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!advance()) {
      return -1;
    }
    int count = Math.min(length, part.length() - position);
    part.getBytes(position, position + count, bytes, offset);
    position += count;
    return count;
  }

  private boolean advance() throws IOException {
    if (hasFailed) {
      throw new IOException("the body could not be read");
    }
    hasFailed = true;
    boolean hasMore = awaitBytes();
    hasFailed = false;
    return hasMore;
  }

  @SuppressWarnings("ReferenceEquality") // The markers are empty, and known by identity.
  private boolean awaitBytes() throws IOException {
    if (!started) {
      started = true;
      exchange.memory().reserve((long) PARTS_AHEAD * PART_BYTES);
      exchange
          .loop()
          .runOnContext(
              _ -> {
                exchange.inviteBody();
                exchange.request().fetch(PARTS_AHEAD);
              });
    }
    while (!ended && position == part.length()) {
      Buffer next = take();
      if (next == CUT_SHORT) {
        logEnd("the connection was closed or lost");
        throw new IOException("the body was cut short");
      }
      ended = next == END;
      part = next;
      position = 0;
      if (!ended && ++partsTaken % PARTS_PER_REQUEST == 0) {
        exchange.loop().runOnContext(_ -> exchange.request().fetch(PARTS_PER_REQUEST));
      }
    }
    return !ended;
  }

  /** The reader itself judges the silence, so a node that is slow never blames its client. */
  private Buffer take() {
    long began = System.nanoTime();
    try {
      while (true) {
        long before = System.nanoTime();
        Buffer next = parts.poll(WAIT_MILLIS, TimeUnit.MILLISECONDS);
        onWait.accept(System.nanoTime() - before);
        silence = Duration.ofNanos(System.nanoTime() - began);
        if (next != null) {
          receivedBytes += next.length();
          return next;
        }
        if (silence.compareTo(longestPause) > 0) {
          throw logged(
              Refusal.invalid(
                  "nothing was saved, since the upload sent nothing for %d s; export to a file first, and send that"
                      .formatted(longestPause.toSeconds())));
        }
      }
    } catch (InterruptedException _) {
      throw logged(exchange.whyInterrupted());
    }
  }

  private Refusal logged(Refusal why) {
    logEnd(String.valueOf(why.getMessage()));
    return why;
  }

  /** The client may never read the reply. */
  private void logEnd(String why) {
    LOG.warn(
        "An upload to {} ended after {} bytes and {} s of silence: {}",
        path,
        receivedBytes,
        silence.toSeconds(),
        why);
  }
}
