package org.peerlog.http.exchange;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * A request's body as a stream, for one reader off the event loop. The socket is read only a little
 * ahead of that reader, so a fast client waits in TCP and not in memory.
 */
public final class BodyStream extends InputStream {
  private static final int PARTS_AHEAD = 32;
  private static final int PARTS_PER_REQUEST = PARTS_AHEAD / 2;

  /** The largest part that the server is set to deliver. */
  public static final int PART_BYTES = 64 << 10;

  private static final long WAIT_MILLIS = 250;
  private static final Buffer END = Buffer.buffer(0);
  private static final Buffer CUT_SHORT = Buffer.buffer(0);

  private final Exchange exchange;
  private final BlockingQueue<Buffer> parts = new LinkedBlockingQueue<>();
  private Buffer part = Buffer.buffer(0);
  private int position;
  private int partsTaken;
  private boolean started;
  private boolean ended;
  private final LongConsumer onWait;

  /**
   * Make it on the event loop, and read it in {@link Exchange#interruptibly}. Nothing is taken from
   * the socket before the first read.
   *
   * @param onWait hears, on the reader's thread, of the nanoseconds that it spends waiting for the
   *     client, as they pass
   */
  public BodyStream(Exchange exchange, LongConsumer onWait) {
    this.onWait = onWait;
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

  @SuppressWarnings("ReferenceEquality") // The markers are empty, and known by identity.
  private boolean advance() throws IOException {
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

  private Buffer take() {
    exchange.client().awaitProgress();
    try {

      while (true) {
        long before = System.nanoTime();
        Buffer next = parts.poll(WAIT_MILLIS, TimeUnit.MILLISECONDS);
        onWait.accept(System.nanoTime() - before);
        if (next != null) {
          return next;
        }
      }
    } catch (InterruptedException _) {
      throw exchange.whyInterrupted();
    } finally {
      exchange.client().awaitNothing();
    }
  }
}
