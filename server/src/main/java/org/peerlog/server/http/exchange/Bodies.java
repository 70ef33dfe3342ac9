package org.peerlog.server.http.exchange;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Function;
import org.peerlog.datalog.memory.MemoryLimitException;

/** Reads whole bodies. Each byte is reserved in its request's account as it arrives. */
public final class Bodies {
  /** Up to this size, parsing on the event loop is cheaper than handing over to another thread. */
  private static final int SMALL_BYTES = 8 << 10;

  /**
   * Decoding a body and reading it as JSON make passing copies that come to this many times its
   * size.
   */
  private static final long COPIES_WHILE_PARSING = 6;

  /** A small body is parsed without fuel, and what it becomes is at most this many times larger. */
  private static final long SMALL_EXPANSION = 12;

  private static final byte[] NOTHING = {};

  private final int limitBytes;

  public Bodies(int limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Parses the body, on another thread if it is large, and then uses it on the event loop.
   *
   * @param parse spends fuel for what it makes, beyond one copy of the body
   */
  public <T> Future<?> read(
      Exchange exchange, Function<byte[], T> parse, Function<T, Future<?>> use) {
    return read(exchange, Exchange.NO_LIMIT, parse, use);
  }

  /**
   * @param patience how long the parsing may wait for its turns before the request gets 429
   */
  public <T> Future<?> read(
      Exchange exchange, Duration patience, Function<byte[], T> parse, Function<T, Future<?>> use) {
    return new Body(exchange)
        .receive()
        .compose(bytes -> parse(exchange, patience, bytes, parse))
        .compose(parsed -> use.apply(parsed).mapEmpty());
  }

  private static <T> Future<T> parse(
      Exchange exchange, Duration patience, byte[] body, Function<byte[], T> parse) {
    if (body.length <= SMALL_BYTES) {
      exchange.memory().reserve(SMALL_EXPANSION * body.length);
      return Future.succeededFuture(parse.apply(body));
    }
    return exchange.compute(
        Exchange.NO_LIMIT,
        patience,
        () -> {
          exchange.memory().reserve(COPIES_WHILE_PARSING * body.length);
          T parsed = parse.apply(body);
          exchange.memory().release((COPIES_WHILE_PARSING - 1) * body.length);
          return parsed;
        });
  }

  private final class Body {
    private final Exchange exchange;
    private final Promise<byte[]> whole = Promise.promise();
    private byte[] bytes = NOTHING;
    private int size;
    private int mostBytes = limitBytes;

    Body(Exchange exchange) {
      this.exchange = exchange;
    }

    Future<byte[]> receive() {
      HttpServerRequest request = exchange.request();
      if (request.getHeader(HttpHeaders.CONTENT_LENGTH) instanceof String announced) {
        if (Long.parseLong(announced) > limitBytes) {
          return Future.failedFuture(Refusal.tooLarge(limitBytes));
        }
        mostBytes = (int) Long.parseLong(announced);
      }
      exchange.inviteBody();
      exchange.client().awaitProgress(); // Once for the whole body: a trickle earns no more time.
      request.handler(this::add).endHandler(_ -> end());
      request.exceptionHandler(_ -> fail(Refusal.invalid("the body was cut short")));
      exchange.onInterrupt(this::fail);
      request.resume();
      return whole.future();
    }

    private void add(Buffer part) {
      if (whole.future().isComplete()) {
        return;
      }
      if (part.length() > mostBytes - size) {
        fail(Refusal.tooLarge(limitBytes));
      } else if (part.length() <= bytes.length - size
          || resize(Math.clamp(2L * bytes.length, size + part.length(), mostBytes))) {
        part.getBytes(bytes, size);
        size += part.length();
      }
    }

    private void end() {
      if (!whole.future().isComplete() && (size == bytes.length || resize(size))) {
        byte[] body = bytes;
        bytes = NOTHING;
        exchange.client().awaitNothing();
        whole.complete(body);
      }
    }

    /** Returns false if there is no memory for it, and then the request has failed. */
    private boolean resize(int capacity) {
      try {
        exchange.memory().reserve(capacity);
      } catch (MemoryLimitException e) {
        fail(e);
        return false;
      }
      exchange.memory().release(bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
      return true;
    }

    private void fail(RuntimeException why) {
      bytes = NOTHING;
      whole.tryFail(why);
    }
  }
}
