package org.peerlog.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one {@link Load}, whose rows are written into a pipe as the request reads them.
 *
 * <p>Invariant: the body gets its last line only if all the rows were written without a failure. A
 * node saves nothing of a body without that line.
 */
final class LoadCall implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  /** One run of the load's rows. */
  private final class Body {
    private final Pipe pipe = Pipe.open();
    private final Thread writer;
    private volatile boolean isAbandoned;
    private volatile @Nullable Throwable failure;

    Body() throws IOException {
      writer = Thread.ofPlatform().name("load-rows").daemon().unstarted(this::write);
    }

    private void write() {
      try (Pipe.SinkChannel sink = pipe.sink()) {
        try {
          var out = new LoadWriter(Channels.newOutputStream(sink));
          load.rows().writeTo(out);
          out.end();
        } catch (IOException | RuntimeException | Error e) {
          failure = isAbandoned ? null : e; // Before the node can see the body end.
        }
      } catch (IOException _) {
        // The request has failed, and says why.
      }
    }

    void abandon() {
      isAbandoned = true;
      try {
        pipe.source().close();
      } catch (IOException _) {
        // It is closed all the same.
      }
      stop(writer);
    }
  }

  private final Copies copies;
  private final Load load;
  private final String id = UUID.randomUUID().toString();
  private @Nullable Body body;
  private @Nullable Thread poller;

  LoadCall(Copies copies, Load load) {
    this.copies = copies;
    this.load = load;
  }

  byte[] send(Duration timeout) throws IOException {
    if (load.listener() instanceof Consumer<Load.Progress> listener) {
      poller = Thread.ofVirtual().name("load-progress").start(() -> poll(listener));
    }
    String path = "/load?" + load.parameters() + "&id=" + id;
    var rows = BodyPublishers.ofInputStream(this::open);
    try {
      return copies.write(new Call("POST", path, "application/x-ndjson", rows, timeout));
    } catch (IOException e) {
      switch (failureOfRows()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    }
  }

  private synchronized @Nullable Throwable failureOfRows() {
    return body == null ? null : body.failure;
  }

  private synchronized InputStream open() {
    if (body != null) {
      body.abandon();
    }
    try {
      body = new Body();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    body.writer.start();
    return Channels.newInputStream(body.pipe.source());
  }

  private void poll(Consumer<Load.Progress> listener) {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        if (copies.primary() instanceof URI primary) {
          report(primary, listener);
        }
      }
    } catch (InterruptedException _) {
      // The load has ended.
    }
  }

  private void report(URI primary, Consumer<Load.Progress> listener) {
    try {
      byte[] reply = copies.only(primary).read(Call.get("/load", POLL_TIMEOUT));
      for (JsonNode each : Json.MAPPER.readTree(reply).path("loads")) {
        if (each.path("id").asText().equals(id)) {
          listener.accept(
              new Load.Progress(
                  each.path("phase").asText(),
                  each.path("done").asLong(),
                  each.path("total").asLong()));
        }
      }
    } catch (IOException _) {
      // The load itself will say if the node has gone.
    }
  }

  /** It may be stuck on an input that can't be interrupted, so the wait is bounded. */
  private static void stop(Thread thread) {
    thread.interrupt();
    try {
      var _ = thread.join(POLL_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public synchronized void close() {
    if (poller != null) {
      stop(poller);
    }
    if (body != null) {
      body.abandon();
    }
  }
}
