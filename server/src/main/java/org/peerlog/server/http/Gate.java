package org.peerlog.server.http;

import static io.vertx.core.http.HttpMethod.DELETE;
import static java.util.Objects.requireNonNull;

import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Tokens;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Disclosures.Disclosure;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.access.Caller;
import org.peerlog.peer.access.IdentityProvider;
import org.peerlog.peer.access.Keyring;
import org.peerlog.peer.access.OwnerProof;
import org.peerlog.peer.access.RevokingForm;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.copy.Copy;
import org.peerlog.peer.copy.GuardedCopy;
import org.peerlog.peer.copy.UnconfirmedCopy;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.Refusal;

/** The only way to a {@link Call}: decides who is asking, and whether they may, here and now. */
final class Gate {
  private static final String BEARER = "Bearer ";

  private final Services services;
  private final Services.Access access;
  private final FairSemaphore ownerProofs = new FairSemaphore(1);

  /** One for each peer, since its identity provider may be slow to give its keys. */
  private final Map<Value, FairSemaphore> jwts = new ConcurrentHashMap<>();

  private final Map<Value, OpenWrites> writes = new ConcurrentHashMap<>();

  Gate(Services services) {
    this.services = services;
    this.access = services.access();
  }

  /** Fails or throws unless the request may go on. No byte of its body has been read by then. */
  Future<Call> admit(Exchange exchange, ApiRoute route) {
    Peer peer = services.directory().get().peer(Value.of(exchange.pathParameter("peer")));
    Copy copy = peer == null ? null : services.copies().apply(peer.id());
    Keyring keyring = peer == null ? null : access.keyrings().of(peer);
    if (peer == null || copy == null || keyring == null) {
      throw Refusal.notFound(PeerClient.NO_COPY + "; check its name, and the address");
    }
    String bearer = bearerToken(exchange.request());
    String secret = RevokingForm.toReadOnly(bearer);
    boolean needsTokens =
        route.needs() != ApiRoute.Needs.NOTHING || mayBeNewToken(peer, keyring, secret);
    if (needsTokens && !access.keyrings().isCurrent(peer)) {
      throw lacksTokens(peer);
    }
    Future<?> mayIdentify =
        copy.isSkippable() && mayBeNewToken(peer, keyring, secret)
            ? refreshTokens(exchange, peer)
            : Future.succeededFuture();
    Runnable tokenCheck = () -> checkStillGood(peer, keyring, secret);
    var guarded = new GuardedCopy(copy, change -> writesOf(peer).submit(tokenCheck, change));
    return mayIdentify
        .compose(_ -> identify(exchange, peer, keyring, secret))
        .map(
            caller -> {
              exchange.authenticated(
                  peer.id(),
                  caller.alias(),
                  () -> {
                    tokenCheck.run();
                    checkHearsRevocations(peer);
                  });
              if (caller.role() == Role.LOADER) {
                exchange.onMatches(matches -> logMatches(peer, caller, matches));
              }
              return authorise(
                  new Call(exchange, asRequested(exchange, caller, route), guarded), route, bearer);
            })
        .compose(
            call ->
                copy.isSkippable() || peer.maySkip(services.node().id())
                    ? confirmLatest(call)
                    : Future.succeededFuture(call));
  }

  /** Completes once no change of that peer's can be saved under a token that has ended. */
  CompletableFuture<?> endUnauthorizedWrites(Peer peer) {
    return writesOf(peer).withdrawUnauthorized();
  }

  /** Withdraws every peer's queued changes whose tokens have expired. */
  void sweep() {
    for (OpenWrites each : writes.values()) {
      var _ = each.withdrawUnauthorized();
    }
  }

  /** A load's counts, and its refusal, tell a loader which rows are stored. */
  private void logMatches(Peer peer, Caller loader, Exchange.Matches matches) {
    access
        .disclosures()
        .record(
            new Disclosure(
                0,
                peer,
                matches.version(),
                peer,
                peer,
                loader.name(),
                matches.relation(),
                matches.sentRows(),
                matches.storedRows()));
  }

  private OpenWrites writesOf(Peer peer) {
    return writes.computeIfAbsent(peer.name(), _ -> new OpenWrites());
  }

  /** Done here for every route, so that none can read a replica that writes have skipped. */
  private static Future<Call> confirmLatest(Call call) {
    Exchange exchange = call.exchange();
    return awaitWithBodyHeld(exchange, call.copy().confirmLatest())
        .map(
            isLatest ->
                isLatest
                    ? call
                    : new Call(exchange, call.caller(), new UnconfirmedCopy(call.copy())));
  }

  /** A client gives up at 401, so one of two replicas says that only if it can't have missed it. */
  private Future<?> refreshTokens(Exchange exchange, Peer peer) {
    return awaitWithBodyHeld(exchange, access.keyrings().refresh(peer))
        .compose(
            isReached ->
                isReached
                    ? Future.succeededFuture()
                    : Future.failedFuture(
                        Refusal.unavailable(
                            "this replica does not know that token, and can't reach the primary,"
                                + " which may have made it since; ask another copy")));
  }

  private static <T> Future<T> awaitWithBodyHeld(Exchange exchange, CompletionStage<T> stage) {
    exchange.request().pause();
    Future<T> outcome = Future.fromCompletionStage(stage, exchange.loop());
    RequestDecoder.holdBodyUntil(outcome, exchange.client().channel().pipeline());
    return outcome;
  }

  private Future<Caller> identify(Exchange exchange, Peer peer, Keyring keyring, String secret) {
    long now = access.clock().millis();
    if (OwnerProof.looksLikeOne(secret)) {
      return checkSlowly(
          exchange, ownerProofs, () -> access.keyrings().identifyOwner(peer, secret, now));
    }
    IdentityProvider provider = providerOf(peer, secret);
    Caller known =
        provider == null ? keyring.identify(secret, now) : provider.recognise(secret, now);
    if (known != null) {
      return Future.succeededFuture(known);
    }
    FairSemaphore turns = jwts.computeIfAbsent(peer.name(), _ -> new FairSemaphore(1));
    return checkSlowly(exchange, turns, () -> verify(requireNonNull(provider), secret));
  }

  private boolean mayBeNewToken(Peer peer, Keyring keyring, String secret) {
    return !OwnerProof.looksLikeOne(secret)
        && providerOf(peer, secret) == null
        && !keyring.knows(secret);
  }

  private void checkHearsRevocations(Peer peer) {
    if (peer.primary() != services.node().id() && access.keyrings().isHeldUp()) {
      throw lacksTokens(peer);
    }
  }

  private Refusal lacksTokens(Peer peer) {
    return Refusal.unavailable(
        "this copy of %s is %s".formatted(peer.name(), access.keyrings().describeWait(peer)));
  }

  private void checkStillGood(Peer peer, Keyring keyring, String secret) {
    long now = access.clock().millis();
    if (OwnerProof.looksLikeOne(secret)) {
      OwnerProof.checkUnexpired(secret, now);
    } else if (providerOf(peer, secret) instanceof IdentityProvider provider) {
      provider.checkUnexpired(secret, now);
    } else {
      keyring.identify(secret, now);
    }
  }

  private @Nullable IdentityProvider providerOf(Peer peer, String secret) {
    return IdentityProvider.looksLikeJwt(secret)
        ? access.identityProviders().get(peer.name().toString())
        : null;
  }

  private static Future<Caller> checkSlowly(
      Exchange exchange, FairSemaphore turns, Callable<Caller> check) {
    exchange.request().pause();
    Future<Caller> caller = exchange.inBackground(turns, check);
    RequestDecoder.holdBodyUntil(caller, exchange.client().channel().pipeline());
    return caller;
  }

  private static Caller verify(IdentityProvider provider, String jwt) {
    try {
      return provider.verify(jwt);
    } catch (IOException e) {
      throw Refusal.unavailable(e.getMessage() + "; try again shortly");
    }
  }

  /** With the header, a caller keeps only those of its rights that an auditor has too. */
  private static Caller asRequested(Exchange exchange, Caller caller, ApiRoute route) {
    String role = exchange.request().getHeader(PeerClient.ROLE_HEADER);
    if (role != null && !role.equals(Role.AUDITOR.code())) {
      throw Refusal.invalid("the header " + PeerClient.ROLE_HEADER + " can only say auditor");
    }
    if (role != null && !route.audience().includes(Role.AUDITOR)) {
      throw Refusal.forbidden(
          "an auditor may not do this; leave out the header " + PeerClient.ROLE_HEADER);
    }
    return role != null && caller.role() == Role.OWNER
        ? new Caller(caller.name(), Role.AUDITOR, caller.alias())
        : caller;
  }

  private Call authorise(Call call, ApiRoute route, String bearer) {
    if (!route.audience().includes(call.caller().role())) {
      throw Refusal.forbidden(
          call.caller().role() == Role.LOADER
              ? "a loader's token may only load, sync and import; use another token"
              : "only the peer's owner may do this; use an owner's token");
    }
    int primary = call.peer().primary();
    // A revocation must reach a replica that is cut off, and is the only change that one takes.
    boolean isRevocation = route.method().equals(DELETE);
    boolean changes = route.needs() == ApiRoute.Needs.PRIMARY || isRevocation;
    if (changes && primary != services.node().id()) {
      if (isRevocation && !Tokens.isReadOnly(bearer)) {
        return call;
      }
      NodeAddress address = services.directory().get().node(primary);
      throw address == null
          ? call.notServing()
          : Refusal.misdirected(address.url() + call.exchange().pathAndQuery());
    }
    // A replica's host sees both lesser forms, so they must change nothing at the primary.
    if (changes && Tokens.isReadOnly(RevokingForm.toReadOnly(bearer))) {
      throw Refusal.forbidden("that is the read-only form of a token; send the whole token");
    }
    return call;
  }

  private static String bearerToken(HttpServerRequest request) {
    String header = request.getHeader(HttpHeaders.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw Refusal.unauthenticated(
          "there is no token; send the header Authorization: Bearer TOKEN");
    }
    return header.substring(BEARER.length()).strip();
  }
}
