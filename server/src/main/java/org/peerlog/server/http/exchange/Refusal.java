package org.peerlog.server.http.exchange;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.NoRoomException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.peer.access.UnauthenticatedException;
import org.peerlog.peer.replication.UnavailableException;
import org.peerlog.supply.gate.WriteRefusedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reply other than 200. Every failure in a route becomes one, so no client sees a stack trace.
 */
public final class Refusal extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(Refusal.class);

  private static final String CHALLENGE = "Bearer realm=\"peerlog\"";

  private final int status;
  private final transient ObjectNode body = Json.object();
  private final transient ObjectNode error = body.putObject("error");
  private final transient Map<String, String> headers = new HashMap<>();

  private Refusal(int status, String code, @Nullable String message) {
    super(message, null, false, false);
    this.status = status;
    error.put("code", code).put("message", message);
  }

  /** Not a redirect: common clients drop the token on the way, or take the reply for success. */
  public static Refusal misdirected(String location) {
    return new Refusal(
            421,
            "misdirected",
            "nothing was saved: this is the replica; send writes to " + location)
        .header("Location", location);
  }

  public static Refusal invalid(String message) {
    return new Refusal(400, "invalid", message);
  }

  public static Refusal unauthenticated(@Nullable String message) {
    return new Refusal(401, "unauthenticated", message).header("WWW-Authenticate", CHALLENGE);
  }

  public static Refusal forbidden(String message) {
    return new Refusal(403, "forbidden", message);
  }

  public static Refusal notFound(String message) {
    return new Refusal(404, "not_found", message);
  }

  /**
   * @param methods those that the path takes, with commas between them
   */
  public static Refusal methodNotAllowed(String methods) {
    return new Refusal(405, "method_not_allowed", "this path takes only " + methods)
        .header("Allow", methods);
  }

  public static Refusal preconditionFailed(String message) {
    return new Refusal(412, "precondition_failed", message);
  }

  static Refusal unsupported(String message) {
    return new Refusal(415, "unsupported_media_type", message);
  }

  public static Refusal compressed() {
    return unsupported("the body is compressed; unpack it, and send it as it is")
        .header("Accept-Encoding", "identity");
  }

  static Refusal tooLarge(int limitBytes) {
    return tooLarge(
        "the body is over "
            + limitBytes
            + " bytes; split it. `peerlog load` adds any number of facts, and `peerlog sync`"
            + " removes any number");
  }

  public static Refusal tooLarge(@Nullable String message) {
    return new Refusal(413, "too_large", message);
  }

  public static Refusal outOfMemory() {
    return busy(
        "this node's memory is full, and this token's requests hold too much of it",
        Duration.ofSeconds(1));
  }

  public static Refusal crowdedOut() {
    return busy("other requests need the memory that this query held", Duration.ofSeconds(1));
  }

  /** Says where, so that a member can't have queries refused without being named. */
  public static Refusal crowdedOut(Missing cause) {
    return busy("at %s, %s".formatted(cause.peer(), cause.detail()), Duration.ofSeconds(1));
  }

  public static Refusal busy(Duration retryAfter) {
    return busy("too much is being asked", retryAfter);
  }

  private static Refusal busy(String why, Duration retryAfter) {
    long seconds = Math.max(1, Math.ceilDiv(retryAfter.toMillis(), 1000));
    return new Refusal(429, "busy", why + "; try again in " + seconds + " s")
        .header("Retry-After", Long.toString(seconds))
        .with("retry_after_ms", retryAfter.toMillis());
  }

  /** In place of an incomplete answer, in a format that could not say that it is one. */
  public static Refusal incomplete(String message, JsonNode missing) {
    var refusal = new Refusal(424, "incomplete", message);
    refusal.error.set("missing", missing);
    return refusal;
  }

  public static Refusal unavailable(@Nullable String message) {
    return new Refusal(503, "unavailable", message).header("Retry-After", "1");
  }

  public static Refusal of(Throwable failure) {
    return switch (failure) {
      case Refusal refusal -> refusal;
      case CompletionException e when e.getCause() != null -> of(requireNonNull(e.getCause()));
      case WriteRefusedException e -> invalid(requireNonNull(e.getMessage())).with(e.details());
      case InvalidException e -> of(e.diagnostic());
      case UnauthenticatedException e ->
          unauthenticated(e.getMessage())
              .header("WWW-Authenticate", CHALLENGE + ", error=\"invalid_token\"");
      case MemoryLimitException e ->
          e.isTooLargeAlone()
              ? tooLarge(e.getMessage() + "; split it into smaller ones")
              : outOfMemory();
      case DeadlineException e -> tooLarge(e.getMessage());
      case ConflictException e ->
          new Refusal(409, e.isVersionGone() ? "version_gone" : "conflict", e.getMessage())
              .with("version", e.newest());
      case UnavailableException _, UnreadableException _, StoreFailedException _ ->
          unavailable(failure.getMessage());
      case NoRoomException e -> unavailable("the write was not saved: " + e.getMessage());
      case RejectedExecutionException _ -> stopping();
      default -> {
        LOG.error("a request failed", failure);
        yield new Refusal(
            500, "internal", "the node failed; its operator will find why in its log");
      }
    };
  }

  public static Refusal stuck() {
    return unavailable("this node is stuck; ask the peer's other copy");
  }

  public static Refusal stopping() {
    return unavailable("this node is shutting down; ask the peer's other copy");
  }

  private static Refusal of(Diagnostic diagnostic) {
    Refusal refusal = invalid(diagnostic.message());
    refusal.error.put("problem", diagnostic.code());
    Span span = diagnostic.span();
    return span == null ? refusal : refusal.with("line", span.line()).with("column", span.column());
  }

  public Refusal with(String field, long value) {
    error.put(field, value);
    return this;
  }

  public Refusal with(ObjectNode fields) {
    error.setAll(fields);
    return this;
  }

  /** The fields of its error. */
  public JsonNode details() {
    return error;
  }

  public int status() {
    return status;
  }

  /** As it is sent. */
  public String body() {
    return body + "\n";
  }

  Future<Void> sendTo(HttpServerResponse response) {
    headers.forEach(response::putHeader);
    return Json.send(response.setStatusCode(status), body);
  }

  private Refusal header(String name, String value) {
    headers.put(name, value);
    return this;
  }
}
