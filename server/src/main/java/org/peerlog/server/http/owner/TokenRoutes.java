package org.peerlog.server.http.owner;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.peerlog.client.PeerClient;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.access.Keyring;
import org.peerlog.peer.access.Keyrings;
import org.peerlog.peer.access.Revocation;
import org.peerlog.peer.access.Token;
import org.peerlog.server.http.exchange.Bodies;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.format.TokenRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An owner's say over who may ask. */
public final class TokenRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(TokenRoutes.class);

  /** How long a revocation waits for a write that its token has begun. Clients wait a minute. */
  private static final long WRITE_WAIT_SECONDS = 45;

  private final NodeAddress thisNode;
  private final Keyrings keyrings;
  private final InstantSource clock;
  private final Bodies bodies;
  private final Function<Peer, CompletableFuture<?>> endRevokedRequests;

  /**
   * @param endRevokedRequests completes once nothing more can be saved under a revoked token
   */
  public TokenRoutes(
      NodeAddress thisNode,
      Keyrings keyrings,
      InstantSource clock,
      Bodies bodies,
      Function<Peer, CompletableFuture<?>> endRevokedRequests) {
    this.endRevokedRequests = endRevokedRequests;
    this.thisNode = thisNode;
    this.keyrings = keyrings;
    this.clock = clock;
    this.bodies = bodies;
  }

  public Future<?> listTokens(Call call) {
    ObjectNode reply = Json.object();
    ArrayNode tokens = reply.putArray("tokens");
    tokens(call).forEach(token -> tokens.add(describe(token)));
    return call.exchange().reply(reply);
  }

  public Future<?> createToken(Call call) {
    return bodies.read(call.exchange(), TokenRequest::read, request -> create(call, request));
  }

  private Future<?> create(Call call, TokenRequest request) {
    call.exchange().requireLiveToken();
    if (tokens(call).size() >= Keyring.MOST_MADE) {
      throw Refusal.tooLarge(
          "a peer may make " + Keyring.MOST_MADE + " tokens; use an identity provider");
    }
    Instant expires = clock.instant().plus(request.lifetime());
    Token.Minted minted =
        Token.mint(request.name(), request.role(), expires, keyrings.placement(call.peer()));
    log(call, "made", minted.token());
    return replyOnceConfirmed(
            call,
            keyrings.addOrWithdraw(call.peer(), minted.token()),
            describe(minted.token()).put("token", minted.secret()),
            "the other copy is out of reach, so the new token's secret was thrown away; try again"
                + " later")
        .recover(failure -> unsaved(failure, "the new token's secret was thrown away"));
  }

  public Future<?> revokeToken(Call call) {
    String id = call.exchange().pathParameter("id");
    Token token =
        tokens(call).stream()
            .filter(candidate -> candidate.id().equals(id))
            .findFirst()
            .orElseThrow(
                () -> Refusal.notFound("there is no token with that id; list them to find it"));
    return call.exchange()
        .await(keyrings.revokeUnlessLastOwner(call.peer(), token, clock.millis()))
        .recover(
            failure ->
                unsaved(failure, "the token is refused here, but perhaps only until a restart"))
        .compose(
            outcome -> awaitWrites(call).compose(_ -> replyToRevocation(call, token, outcome)));
  }

  private static <T> Future<T> unsaved(Throwable failure, String outcome) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return Future.failedFuture(
        cause instanceof IOException e
            ? Refusal.unavailable(
                "this node can't save its tokens (%s), so %s; mend its disk, and try again"
                    .formatted(e.getMessage(), outcome))
            : failure);
  }

  private Future<?> awaitWrites(Call call) {
    return call.exchange()
        .await(endRevokedRequests.apply(call.peer()).orTimeout(WRITE_WAIT_SECONDS, SECONDS))
        .recover(
            _ ->
                Future.failedFuture(
                    Refusal.unavailable(
                        "a write that began before its token was revoked is still being saved;"
                            + " revoke the token again to learn when that has ended")));
  }

  private Future<?> replyToRevocation(Call call, Token token, Revocation outcome) {
    if (outcome != Revocation.REFUSED) {
      log(call, "revoked", token);
    }
    return switch (outcome) {
      case REFUSED ->
          throw Refusal.invalid(
              "that is the last owner's token; make another before you revoke it");
      case ONLY_HERE ->
          throw Refusal.unavailable(
              call.peer().primary() == thisNode.id()
                  ? "the token is revoked at the primary, but the replica is out of reach and will"
                      + " learn of it when they meet; if it is running, revoke the token there too"
                  : PeerClient.REVOKED_AT_REPLICA
                      + ". The primary does not take the replica's word for it, so revoke the token"
                      + " there too");
      case AT_BOTH_COPIES ->
          replyOnceConfirmed(
              call,
              call.copy().formersHaveStopped(),
              describe(token).put("revoked", true),
              "the token is revoked at both copies, but the peer has been moved, and a former copy"
                  + " may still be serving; if it is running, revoke the token there too");
    };
  }

  private static Future<?> replyOnceConfirmed(
      Call call, CompletableFuture<Boolean> change, ObjectNode reply, String otherwise) {
    return call.exchange()
        .await(change)
        .compose(
            isConfirmed -> {
              if (!isConfirmed) {
                throw Refusal.unavailable(otherwise);
              }
              return call.exchange().reply(reply);
            });
  }

  private List<Token> tokens(Call call) {
    return requireNonNull(keyrings.of(call.peer())).tokens();
  }

  private static void log(Call call, String verb, Token token) {
    LOG.info(
        "{} at {} {} the {} token {} of {}",
        call.caller().name(),
        call.peer().name(),
        verb,
        token.role().code(),
        token.id(),
        token.name());
  }

  private static ObjectNode describe(Token token) {
    ObjectNode item = Json.object().put("id", token.id()).put("name", token.name());
    item.put("role", token.role().code()).put("revoked", token.revoked());
    return token.expiresAtMillis() == Token.NEVER
        ? item
        : item.put("expires", Instant.ofEpochMilli(token.expiresAtMillis()).toString());
  }
}
