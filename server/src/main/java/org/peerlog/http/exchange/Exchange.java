package org.peerlog.http.exchange;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;

/** One request and its reply. Confined to the connection's event loop, unless a method says not. */
public final class Exchange {
  private final RoutingContext routing;
  private final Connections.Client client;
  private final Executor background;
  private final MeterRegistry metrics;
  private final Context loop = requireNonNull(Vertx.currentContext());
  private final long arrivalNanos = System.nanoTime();
  private boolean isAccepted;
  private boolean isBodyInvited;

  public Exchange(
      RoutingContext routing,
      Connections.Client client,
      Executor background,
      MeterRegistry metrics) {
    this.routing = routing;
    this.client = client;
    this.background = background;
    this.metrics = metrics;
  }

  public HttpServerRequest request() {
    return routing.request();
  }

  public HttpServerResponse response() {
    return routing.response();
  }

  public Connections.Client client() {
    return client;
  }

  public Context loop() {
    return loop;
  }

  public String pathParameter(String name) {
    return requireNonNull(routing.pathParam(name));
  }

  /** Any thread may call. */
  public Duration sinceArrival() {
    return Duration.ofNanos(System.nanoTime() - arrivalNanos);
  }

  public void authenticated() {
    isAccepted = true;
    client.authenticated();
    client.awaitNothing();
  }

  /** Tells a client that waits for leave to send its body to go ahead. */
  void inviteBody() {
    if (awaitsInvitation()) {
      response().writeContinue();
    }
    isBodyInvited = true;
  }

  /** Runs work that blocks or takes long, and comes back to the event loop with its result. */
  public <T> Future<T> inBackground(Callable<T> work) {
    var result = new CompletableFuture<T>();
    background.execute(
        () -> {
          try {
            result.complete(work.call());
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          }
        });
    return await(result);
  }

  public <T> Future<T> await(CompletionStage<T> result) {
    return Future.fromCompletionStage(result, loop);
  }

  public Future<?> reply(JsonNode body) {
    return sent(Json.send(response(), body));
  }

  public Future<?> reply(String contentType, Buffer body) {
    return sent(response().putHeader(HttpHeaders.CONTENT_TYPE, contentType).end(body));
  }

  public void refuse(Throwable failure) {
    Refusal refusal = Refusal.of(failure);
    metrics
        .counter("peerlog.http.refusals", "status", Integer.toString(refusal.status()))
        .increment();
    if (response().headWritten() || response().closed()) {
      client.drop();
    } else if (awaitsInvitation()) {
      // The body may or may not follow, so nothing after it on this connection can be trusted.
      response().putHeader(HttpHeaders.CONNECTION, "close");
      sent(refusal.sendTo(response()).andThen(_ -> request().connection().close()));
    } else {
      sent(refusal.sendTo(response()));
    }
  }

  /**
   * Follows a reply's last write. The rest of an unread body is thrown away, since many clients
   * read no reply until they have sent it all.
   */
  public Future<?> sent(Future<Void> lastWrite) {
    client.awaitProgress();
    HttpServerRequest request = request();
    if (request.isEnded()) {
      lastWrite.onSuccess(_ -> client.awaitNextRequest());
    } else {
      request.handler(_ -> drained());
      request.exceptionHandler(_ -> {}).endHandler(_ -> client.awaitNextRequest()).resume();
    }
    return Future.succeededFuture();
  }

  private void drained() {
    if (isAccepted) {
      client.awaitProgress();
    }
  }

  private boolean awaitsInvitation() {
    return !isBodyInvited
        && "100-continue".equalsIgnoreCase(request().getHeader(HttpHeaders.EXPECT));
  }
}
