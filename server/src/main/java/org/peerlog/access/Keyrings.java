package org.peerlog.access;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.transport.Links;
import org.peerlog.value.MalformedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens of every peer on this node, kept in step with each peer's other copy.
 *
 * <p>A copy offers its whole keyring to its partner when it starts and after each change, again and
 * again until the partner replies with its own. Tokens do not go through the peer's log, since
 * writes stop while a copy is down, and a revocation must not.
 */
public final class Keyrings implements Links.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);
  private static final int NOBODY = -1;
  private static final Duration OFFER_AGAIN = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final int node;
  private final Supplier<Directory> directory;
  private final Links links;
  private final Map<Integer, Exchange> byPeer = new ConcurrentHashMap<>();

  /** The peers that the last directory put here. Guarded by this. */
  private final Set<Integer> hosted = new HashSet<>();

  private final Path nodeFolder;
  private final Path data;

  /** Does all merging and saving, and owns each {@link Exchange}. */
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tokens").daemon().factory());

  private static final class Exchange {
    final int peer;
    final Keyring keyring;
    final List<CompletableFuture<Boolean>> waiting = new ArrayList<>();

    /** Starts at random, so that a reply to an earlier process confirms nothing. */
    long offer = ThreadLocalRandom.current().nextLong();

    /** The node that has all of this keyring. A peer's other copy may move to one that has not. */
    int confirmedBy = NOBODY;

    volatile boolean heardFromPartner;

    Exchange(int peer, Keyring keyring) {
      this.peer = peer;
      this.keyring = keyring;
    }
  }

  public Keyrings(int node, Supplier<Directory> directory, Links links, Path nodeFolder, Path data)
      throws IOException {
    this.node = node;
    this.directory = directory;
    this.links = links;
    this.nodeFolder = nodeFolder;
    this.data = data;
    follow(directory.get());
  }

  /**
   * Takes in the peers that have come to this node. Each must hear from its partner, even one that
   * has been here before: tokens may have been revoked while it was away.
   */
  public synchronized void follow(Directory current) throws IOException {
    List<Peer> here = current.peers().stream().filter(peer -> peer.livesOn(node)).toList();
    hosted.retainAll(here.stream().map(Peer::id).collect(toSet()));
    for (Peer peer : here) {
      if (!hosted.contains(peer.id())) {
        Keyring known = of(peer);
        byPeer.put(peer.id(), new Exchange(peer.id(), known != null ? known : load(peer)));
        hosted.add(peer.id());
      }
    }
  }

  private Keyring load(Peer peer) throws IOException {
    String name = peer.name().toString();
    return new Keyring(TokenFile.of(nodeFolder, name), TokenFile.of(data, name));
  }

  /** Call it once the links are up. */
  public void start() {
    var _ =
        thread.scheduleWithFixedDelay(
            this::offerUnconfirmed, 0, OFFER_AGAIN.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Null if the peer has had no copy on this node. */
  public @Nullable Keyring of(Peer peer) {
    Exchange exchange = byPeer.get(peer.id());
    return exchange == null ? null : exchange.keyring;
  }

  /** False until the partner's tokens have been merged: this disk may lack a revocation. */
  public boolean isCurrent(Peer peer) {
    return exchange(peer).heardFromPartner;
  }

  /** Completes once it is on this disk, with whether it is on the partner's too. */
  public CompletableFuture<Boolean> add(Peer peer, Token token) {
    Exchange exchange = exchange(peer);
    var atBothCopies = new CompletableFuture<Boolean>();
    thread.execute(
        () -> {
          try {
            exchange.keyring.merge(List.of(token));
            exchange.waiting.add(
                atBothCopies.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
          } catch (IOException e) {
            atBothCopies.completeExceptionally(e);
          }
          exchange.offer++;
          exchange.confirmedBy = NOBODY;
          send(exchange, false, exchange.offer);
        });
    return atBothCopies;
  }

  /**
   * As {@link #add}, for a token whose secret is handed out only if both copies have it. Otherwise
   * it is revoked again, or it would pass for an owner's way in when the real one is revoked.
   */
  public CompletableFuture<Boolean> addOrWithdraw(Peer peer, Token token) {
    return add(peer, token)
        .whenComplete(
            (atBothCopies, failure) -> {
              if (failure != null || !atBothCopies) {
                var _ = revoke(peer, token);
              }
            });
  }

  /** Completes as {@link #add} does. */
  public CompletableFuture<Boolean> revoke(Peer peer, Token token) {
    return add(peer, token.revoke());
  }

  @Override
  public void received(int from, byte[] frame) {
    KeyringMessage message;
    try {
      message = KeyringMessage.decode(frame);
    } catch (MalformedException e) {
      LOG.warn("node {} sent malformed tokens: {}", from, e.getMessage());
      return;
    }
    Exchange exchange = byPeer.get(message.peer());
    Peer peer = directory.get().peer(message.peer());
    if (exchange == null || peer == null || !peer.livesOn(node) || peer.partnerOf(node) != from) {
      LOG.warn("node {} sent tokens for peer {}, and is not its other copy", from, message.peer());
      return;
    }
    later(() -> merge(exchange, from, message));
  }

  @Override
  public void lost(int node) {
    // An offer stays unconfirmed until it is answered, so there is nothing to recover.
  }

  @Override
  public void restored(int node) {
    later(this::offerUnconfirmed);
  }

  private void merge(Exchange exchange, int partner, KeyringMessage message) {
    try {
      exchange.keyring.merge(message.tokens());
    } catch (IOException e) {
      LOG.error("can't save the tokens of peer {}: {}", exchange.peer, e.toString());
      return;
    }
    exchange.heardFromPartner = true;
    if (!message.isReply()) {
      send(exchange, true, message.offer());
    } else if (message.offer() == exchange.offer) {
      exchange.confirmedBy = partner;
      exchange.waiting.forEach(change -> change.complete(true));
      exchange.waiting.clear();
    }
  }

  private void offerUnconfirmed() {
    for (Exchange exchange : byPeer.values()) {
      Peer peer = directory.get().peer(exchange.peer);
      if (peer != null && exchange.confirmedBy != peer.partnerOf(node)) {
        exchange.waiting.removeIf(CompletableFuture::isDone);
        send(exchange, false, exchange.offer);
      }
    }
  }

  private void send(Exchange exchange, boolean isReply, long offer) {
    Peer peer = directory.get().peer(exchange.peer);
    if (peer != null && peer.livesOn(node)) {
      var message = new KeyringMessage(exchange.peer, isReply, offer, exchange.keyring.tokens());
      links.send(peer.partnerOf(node), message.encode());
      links.flush();
    }
  }

  private void later(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("tokens arrived while closing; the partner will offer them again");
    }
  }

  private Exchange exchange(Peer peer) {
    return requireNonNull(byPeer.get(peer.id()), "the peer has no copy on this node");
  }

  @Override
  public void close() {
    thread.close();
  }
}
