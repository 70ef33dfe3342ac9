package org.peerlog.http.exchange;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Reads whole bodies, within a limit for each and a budget for all of them together. */
public final class Bodies {
  /** Up to this size, parsing on the event loop is cheaper than handing over to another thread. */
  private static final int SMALL_BYTES = 8 << 10;

  private static final int LARGEST_BODIES_AT_ONCE = 4;

  private final int limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  public Bodies(int limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Parses the body, on another thread if it is large, and then uses it on the event loop. */
  public <T> Future<?> read(
      Exchange exchange, Function<byte[], T> parse, Function<T, Future<?>> use) {
    var body = new Body(exchange);
    return body.receive()
        .compose(
            bytes ->
                bytes.length <= SMALL_BYTES
                    ? Future.succeededFuture(parse.apply(bytes))
                    : exchange.inBackground(() -> parse.apply(bytes)))
        .compose(parsed -> use.apply(parsed).mapEmpty())
        .andThen(_ -> heldBytes.addAndGet(-body.chargedBytes));
  }

  private final class Body {
    private final Exchange exchange;
    private final Promise<byte[]> whole = Promise.promise();
    private Buffer received = Buffer.buffer();
    private long chargedBytes;

    Body(Exchange exchange) {
      this.exchange = exchange;
    }

    Future<byte[]> receive() {
      HttpServerRequest request = exchange.request();
      String announced = request.getHeader(HttpHeaders.CONTENT_LENGTH);
      if (announced != null && Long.parseLong(announced) > limitBytes) {
        return Future.failedFuture(Refusal.tooLarge(limitBytes));
      }
      exchange.inviteBody();
      exchange.client().awaitProgress(); // Once for the whole body: a trickle earns no more time.
      request.handler(this::add).endHandler(_ -> end());
      request.exceptionHandler(_ -> whole.tryFail(Refusal.invalid("the body was cut short")));
      request.resume();
      return whole.future();
    }

    private void add(Buffer part) {
      if (whole.future().isComplete()) {
        return;
      }
      if (part.length() > limitBytes - received.length()) {
        whole.fail(Refusal.tooLarge(limitBytes));
        return;
      }
      received.appendBuffer(part);
      if (received.length() > SMALL_BYTES) {
        chargedBytes += part.length();
        if (heldBytes.addAndGet(part.length()) > (long) LARGEST_BODIES_AT_ONCE * limitBytes) {
          whole.fail(Refusal.busy(Duration.ofSeconds(1)));
        }
      }
    }

    private void end() {
      byte[] bytes = received.getBytes();
      received = Buffer.buffer(0);
      exchange.client().awaitNothing();
      whole.tryComplete(bytes);
    }
  }
}
