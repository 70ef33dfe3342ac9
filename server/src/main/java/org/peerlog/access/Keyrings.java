package org.peerlog.access;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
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
import org.peerlog.trust.Placement;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Text;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens of every peer on this node, kept in step with each peer's other copy.
 *
 * <p>A copy offers its whole list to its partner when it starts and after each change, again and
 * again until the partner replies with its own. Tokens do not go through the peer's log, since
 * writes stop while a copy is down, and a revocation must not.
 *
 * <p>Invariant: only the primary changes the list. It signs what it sends, and takes back from the
 * replica only a list that it signed itself, or that a former primary signed whom the owner names.
 */
public final class Keyrings implements Links.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);
  private static final int NOBODY = -1;
  private static final Duration OFFER_AGAIN = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final int node;
  private final Supplier<Directory> directory;
  private final Links links;
  private final Signers signers;
  private final Map<Text, Exchange> byPeer = new ConcurrentHashMap<>();

  /** The peers that the last directory put here. Guarded by this. */
  private final Set<Text> hosted = new HashSet<>();

  private final Path nodeFolder;
  private final Path data;

  /** Does all merging and saving, and owns each {@link Exchange}. */
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tokens").daemon().factory());

  /** This node's public key, as that thread last saw it. */
  private byte[] signingKey = new byte[0];

  private static final class Exchange {
    final Text peer;
    final Keyring keyring;
    final List<CompletableFuture<Boolean>> waiting = new ArrayList<>();

    /** Starts at random, so that a reply to an earlier process confirms nothing. */
    long offer = ThreadLocalRandom.current().nextLong();

    /** The node that has all of this keyring. A peer's other copy may move to one that has not. */
    int confirmedBy = NOBODY;

    /** Whether this copy was the primary when it last spoke. */
    boolean wasPrimary;

    /** The primary's last list, which is sent again and again while the replica is down. */
    @Nullable SignedTokens signed;

    volatile boolean heardFromPartner;

    Exchange(Text peer, Keyring keyring) {
      this.peer = peer;
      this.keyring = keyring;
    }
  }

  public Keyrings(
      int node,
      Supplier<Directory> directory,
      Signers signers,
      Links links,
      Path nodeFolder,
      Path data)
      throws IOException {
    this.node = node;
    this.directory = directory;
    this.links = links;
    this.signers = signers;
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
    hosted.retainAll(here.stream().map(Peer::name).collect(toSet()));
    for (Peer peer : here) {
      if (!hosted.contains(peer.name())) {
        Keyring known = of(peer);
        byPeer.put(peer.name(), new Exchange(peer.name(), known != null ? known : load(peer)));
        hosted.add(peer.name());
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
    Exchange exchange = byPeer.get(peer.name());
    return exchange == null ? null : exchange.keyring;
  }

  /** False until the partner's tokens have been merged: this disk may lack a revocation. */
  public boolean isCurrent(Peer peer) {
    return exchange(peer).heardFromPartner;
  }

  /** Whether the peer would keep its tokens if its other copy were taken away. */
  public boolean isComplete(Peer peer) {
    return byPeer.get(peer.name()) instanceof Exchange exchange && exchange.heardFromPartner;
  }

  /**
   * Checks an {@link OwnerProof}, which takes a millisecond or so.
   *
   * @throws UnauthenticatedException unless the peer's owner has just signed it
   */
  public Caller identifyOwner(Peer peer, String proof, long nowMillis) {
    return OwnerProof.verify(proof, signers.placements().apply(peer), nowMillis);
  }

  /**
   * Completes once it is on this disk, with whether it is on the partner's too. At the replica that
   * is never so.
   */
  public CompletableFuture<Boolean> add(Peer peer, Token token) {
    Exchange exchange = exchange(peer);
    var atBothCopies = new CompletableFuture<Boolean>();
    thread.execute(
        () -> {
          try {
            exchange.keyring.merge(List.of(token));
            if (peer.primary() != node) {
              atBothCopies.complete(false);
              return;
            }
            exchange.waiting.add(
                atBothCopies.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
          } catch (IOException e) {
            atBothCopies.completeExceptionally(e);
          }
          offerAfresh(exchange);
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
    Runnable release = links.quota().of(from).hold(frame);
    later( // A long list takes too long to read on a link's thread.
        () -> {
          release.run();
          read(from, frame);
        });
  }

  private void read(int from, byte[] frame) {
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
      LOG.warn("node {} sent tokens for a peer whose other copy it does not hold", from);
      return;
    }
    take(exchange, peer, message);
  }

  @Override
  public void lost(int node) {
    // An offer stays unconfirmed until it is answered, so there is nothing to recover.
  }

  @Override
  public void restored(int node) {
    later(this::offerUnconfirmed);
  }

  private void take(Exchange exchange, Peer peer, KeyringMessage message) {
    SignedTokens list = message.list();
    try {
      if (peer.primary() == node) {
        takeBack(exchange, peer, list);
      } else if (list != null && !message.isReply() && !exchange.heardFromPartner) {
        // The primary must see this disk's list before its own replaces it. Its reply will follow.
        send(exchange, false, exchange.offer);
        return;
      } else if (list != null) {
        exchange.keyring.follow(list);
        exchange.heardFromPartner = true;
      }
    } catch (IOException e) {
      LOG.error("can't save the tokens of {}: {}", peer.name(), e.toString());
      return;
    }
    if (!message.isReply()) {
      send(exchange, true, message.offer());
    } else if (message.offer() == exchange.offer && exchange.heardFromPartner) {
      exchange.confirmedBy = peer.partnerOf(node);
      exchange.waiting.forEach(change -> change.complete(true));
      exchange.waiting.clear();
    }
  }

  /** The primary may be on an old or empty disk. */
  private void takeBack(Exchange exchange, Peer peer, @Nullable SignedTokens list)
      throws IOException {
    List<Token> before = exchange.keyring.tokens();
    boolean isFirst = !exchange.heardFromPartner;
    if (list != null && !Set.copyOf(before).containsAll(list.tokens())) {
      Placement placement = signers.placements().apply(peer);
      var trusted = new ArrayList<>(List.of(placement.primary().key()));
      if (isFirst) {
        placement.history().formerPrimaries().stream()
            .filter(key -> !placement.names(key))
            .forEach(trusted::add);
      }
      if (list.isSignedByOneOf(trusted, placement.peer())) {
        exchange.keyring.merge(list.tokens());
      } else {
        LOG.warn("{}: ignoring the replica's tokens, which no trusted primary signed", peer.name());
      }
    }
    exchange.heardFromPartner = true;
    if (isFirst || !before.equals(exchange.keyring.tokens())) {
      offerAfresh(exchange);
    }
  }

  private void offerAfresh(Exchange exchange) {
    exchange.offer++;
    exchange.confirmedBy = NOBODY;
    send(exchange, false, exchange.offer);
  }

  private void offerUnconfirmed() {
    byte[] key = signers.node().get().getPublic().getEncoded();
    boolean hasNewKey = !Arrays.equals(key, signingKey);
    signingKey = key;
    for (Exchange exchange : byPeer.values()) {
      Peer peer = directory.get().peer(exchange.peer);
      if (peer == null) {
        continue;
      }
      exchange.waiting.removeIf(CompletableFuture::isDone);
      boolean isPrimary = peer.primary() == node;
      if (hasNewKey || isPrimary != exchange.wasPrimary) {
        exchange.wasPrimary = isPrimary;
        offerAfresh(exchange); // The replica's list must bear the present primary's signature.
      } else if (exchange.confirmedBy != peer.partnerOf(node)) {
        send(exchange, false, exchange.offer);
      }
    }
  }

  private void send(Exchange exchange, boolean isReply, long offer) {
    Peer peer = directory.get().peer(exchange.peer);
    if (peer != null && peer.livesOn(node)) {
      var message = new KeyringMessage(exchange.peer, isReply, offer, listOf(exchange, peer));
      links.send(peer.partnerOf(node), message.encode());
      links.flush();
    }
  }

  private @Nullable SignedTokens listOf(Exchange exchange, Peer peer) {
    if (peer.primary() != node) {
      return exchange.keyring.primarysList();
    }
    if (!exchange.heardFromPartner) {
      return null;
    }
    List<Token> tokens = exchange.keyring.tokens();
    KeyPair keys = signers.node().get();
    SignedTokens last = exchange.signed;
    if (last == null
        || !last.tokens().equals(tokens)
        || !Arrays.equals(last.signer(), keys.getPublic().getEncoded())) {
      exchange.signed = SignedTokens.sign(peer.name().toString(), tokens, keys);
    }
    return exchange.signed;
  }

  private void later(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("tokens arrived while closing; the partner will offer them again");
    }
  }

  private Exchange exchange(Peer peer) {
    return requireNonNull(byPeer.get(peer.name()), "the peer has no copy on this node");
  }

  @Override
  public void close() {
    thread.close();
  }
}
