package org.peerlog.peer.access;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.peerlog.peer.access.TokenThread.NOBODY;
import static org.peerlog.peer.access.TokenThread.ownWork;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.transport.LinkNews;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.access.TokenExchange.Change;
import org.peerlog.peer.access.TokenExchange.Term;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens of every peer on this node, kept in step with each peer's other copies.
 *
 * <p>Tokens do not go through the peer's log, since writes stop while a copy is down, and a
 * revocation must not. {@link ListOffers} has the protocol between the present copies, and {@link
 * FormerLists} that with former ones.
 */
public final class Keyrings implements Links.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);
  private static final Duration OFFER_AGAIN = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Shorter than {@link #PATIENCE}, so that a token is refused once its revocation has a reply. */
  private static final Duration LONGEST_SAVE = Duration.ofSeconds(4);

  private final int node;
  private final Supplier<Directory> directory;
  private final Links links;
  private final Signers signers;
  private final AwaitedCopies awaited;
  private final Map<Text, TokenExchange> byPeer = new ConcurrentHashMap<>();

  /** The peers that the last directory put here. Guarded by this. */
  private final Set<Text> hosted = new HashSet<>();

  /** The hashes of new tokens whose secrets may yet be thrown away. */
  private final Set<String> unshown = ConcurrentHashMap.newKeySet();

  private final LinkNews<Keyrings> news;
  private final TokenNode shared;
  private final Terms terms;
  private final ListOffers offers;
  private final FormerLists formerLists;
  private final RevocationRelay relay;

  /** Does all merging and saving, and owns each {@link TokenExchange}. */
  private final TokenThread thread;

  /** Read when they are first wanted, and again after each directory. */
  private volatile @Nullable LeftLists leftLists;

  public Keyrings(
      int node,
      Supplier<Directory> directory,
      Signers signers,
      Links links,
      Path nodeFolder,
      Path data)
      throws IOException {
    this(node, directory, signers, links, nodeFolder, data, new FairThread("tokens"));
  }

  Keyrings(
      int node,
      Supplier<Directory> directory,
      Signers signers,
      Links links,
      Path nodeFolder,
      Path data,
      TokenThread thread)
      throws IOException {
    this.node = node;
    this.thread = thread;
    this.news = new LinkNews<>((_, place) -> thread.later(ownWork(""), () -> place.accept(this)));
    this.directory = directory;
    this.links = links;
    this.signers = signers;
    this.awaited = new AwaitedCopies(directory, signers);
    this.shared = new TokenNode(node, directory, signers, links, nodeFolder, data, byPeer);
    this.terms = new Terms(shared);
    this.relay = new RevocationRelay(shared);
    this.offers = new ListOffers(shared, awaited, this::finish, relay);
    this.formerLists = new FormerLists(shared, offers);
    follow(directory.get());
  }

  /**
   * Takes in the peers that have come to this node. Each must hear from its partner, even one that
   * has been here before: tokens may have been revoked while it was away.
   */
  public synchronized void follow(Directory current) throws IOException {
    List<Peer> here = current.peers().stream().filter(peer -> peer.livesOn(node)).toList();
    leftLists = null;
    hosted.retainAll(here.stream().map(Peer::name).collect(toSet()));
    current.peers().stream()
        .filter(peer -> peer.primary() != node)
        .forEach(terms::noteOtherPrimary);
    for (Peer peer : here) {
      Placement placement = signers.placements().apply(peer);
      Term term = terms.termOf(peer, placement);
      TokenExchange last = byPeer.get(peer.name());
      if (last == null || !hosted.contains(peer.name()) || !last.term.equals(term)) {
        begin(peer, placement, term, last);
      }
      TokenExchange exchange = exchange(peer);
      boolean hasMoved = !exchange.placement.equals(placement);
      exchange.placement = placement;
      exchange.ownKey = terms.ownKey(peer, placement);
      exchange.moves = terms.movesOf(peer, placement);
      thread.later(
          ownWork(peer.name().toString()),
          () -> {
            if (hasMoved) {
              offers.offerAfresh(exchange); // Another machine may have the partner's number now.
            }
            exchange.saveWhoIsHeard(false);
          });
    }
  }

  private void begin(Peer peer, Placement placement, Term term, @Nullable TokenExchange last)
      throws IOException {
    TokenExchange exchange = terms.begin(peer, placement, term, last);
    exchange.isCurrent = last != null && last.isUpToDate() && hosted.contains(peer.name());
    exchange.moves = terms.movesOf(peer, placement);
    exchange.ownKey = terms.ownKey(peer, placement);
    byPeer.put(peer.name(), exchange);
    hosted.add(peer.name());
    if (last != null) {
      thread.later(
          ownWork(peer.name().toString()), () -> offers.send(exchange, false, exchange.offer));
    }
  }

  /** Call it once the links are up. */
  public void start() {
    thread.repeat(Failures.guarded(offers::offerUnconfirmed), OFFER_AGAIN);
  }

  /** Null if the peer has had no copy on this node. */
  public @Nullable Keyring of(Peer peer) {
    TokenExchange exchange = byPeer.get(peer.name());
    return exchange == null ? null : exchange.keyring;
  }

  /**
   * False while this copy may lack a revocation: until the partner's tokens have been merged, and
   * while it {@link #isHeldUp}.
   */
  public boolean isCurrent(Peer peer) {
    return exchange(peer).isCurrent && !isHeldUp();
  }

  /** Whether a revocation may be waiting behind a save that does not end. */
  public boolean isHeldUp() {
    return thread.isHeldUp(LONGEST_SAVE);
  }

  /** Completes within seconds, with whether this copy now has every token that has been made. */
  public CompletableFuture<Boolean> refresh(Peer peer) {
    TokenExchange exchange = exchange(peer);
    if (exchange.term.isPrimary()) {
      return CompletableFuture.completedFuture(exchange.heardFromPartner);
    }
    Runnable ask =
        () -> {
          exchange.refresh.asking();
          offers.offerAfresh(exchange);
        };
    return exchange.refresh.await(() -> thread.later(ownWork(peer.name().toString()), ask));
  }

  /** Whether only the owner can say if the replica's tokens are to be taken over. */
  public boolean isInDoubt(Peer peer) {
    return exchange(peer).isInDoubt && !exchange(peer).heardFromPartner;
  }

  /** For a copy that is in doubt or not current. It continues the words "this copy is". */
  public String describeWait(Peer peer) {
    if (isHeldUp()) {
      return "waiting for its disk, and may not know which tokens are revoked; ask another copy";
    }
    if (isInDoubt(peer)) {
      return "waiting for its owner: " + Takeover.IN_DOUBT;
    }
    if (!awaitsFormerCopy(peer)) {
      return "waiting for its partner to say which tokens are revoked; ask the other copy, or try"
          + " again shortly";
    }
    Directory now = directory.get();
    String where =
        awaited.awaitedNodes(exchange(peer), peer).stream()
            .flatMap(id -> Stream.ofNullable(now.node(id)))
            .map(former -> " (node " + former.name() + ")")
            .collect(joining());
    return "waiting to hear from a former copy which tokens are revoked"
        + where
        + "; ask the other copy. If that node is off for good, sign that with `peerlog owner place"
        + " --former-is-off`";
  }

  /** Whether the peer would keep its tokens if its other copy were taken away. */
  public boolean isComplete(Peer peer) {
    return byPeer.get(peer.name()) instanceof TokenExchange exchange
        && exchange.isCurrent
        && (exchange.takeover == null || exchange.takeover.isFinished());
  }

  /** Whether this is a replica whose list was signed by another key than its primary's. */
  public boolean awaitsTakeover(Peer peer) {
    return byPeer.get(peer.name()) instanceof TokenExchange exchange
        && !exchange.term.isPrimary()
        && !exchange.heardFromPartner
        && (exchange.keyring.primarysList() instanceof SignedTokens list
            ? !Keys.sha256(list.signer()).equals(exchange.term.primaryKey())
            : !exchange.keyring.tokens().isEmpty());
  }

  public Placement placement(Peer peer) {
    return signers.placements().apply(peer);
  }

  /** When the placement that this copy's tokens last followed was signed. */
  public long placedAtMillis(Peer peer) {
    return exchange(peer).placement.signedAtMillis();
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
    TokenExchange exchange = exchange(peer);
    var atBothCopies = new CompletableFuture<Boolean>();
    thread.execute(ownWork(peer.name().toString()), () -> add(exchange, token, atBothCopies));
    return atBothCopies;
  }

  private void add(TokenExchange exchange, Token token, CompletableFuture<Boolean> atBothCopies) {
    try {
      exchange.keyring.merge(List.of(token));
      if (!exchange.term.isPrimary()) {
        atBothCopies.complete(false);
        return;
      }
      exchange.waiting.add(
          new Change(
              atBothCopies.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS),
              token.revoked()));
    } catch (IOException e) {
      atBothCopies.completeExceptionally(e);
    }
    offers.offerAfresh(exchange);
    if (token.revoked()) {
      relay.announce(exchange);
    }
  }

  /**
   * As {@link #add}, for a token whose secret is handed out only if both copies have it. Otherwise
   * it is revoked again, or it would pass for an owner's way in when the real one is revoked.
   */
  public CompletableFuture<Boolean> addOrWithdraw(Peer peer, Token token) {
    unshown.add(token.sha256());
    return add(peer, token)
        .whenComplete(
            (atBothCopies, failure) -> {
              if (failure != null || !atBothCopies) {
                var _ = revoke(peer, token);
                thread.later(ownWork(peer.name().toString()), () -> unshown.remove(token.sha256()));
              } else {
                unshown.remove(token.sha256());
              }
            });
  }

  /** Completes as {@link #add} does. */
  public CompletableFuture<Boolean> revoke(Peer peer, Token token) {
    return add(peer, token.revoke());
  }

  /** The owners are counted in the same step, so two that revoke each other leave one. */
  public CompletableFuture<Revocation> revokeUnlessLastOwner(
      Peer peer, Token token, long nowMillis) {
    TokenExchange exchange = exchange(peer);
    return CompletableFuture.completedFuture(exchange)
        .thenComposeAsync(
            _ -> {
              if (liveOwners(exchange, nowMillis).equals(List.of(token.sha256()))) {
                return CompletableFuture.completedFuture(Revocation.REFUSED);
              }
              var atBothCopies = new CompletableFuture<Boolean>();
              add(exchange, token.revoke(), atBothCopies);
              return atBothCopies.thenApply(
                  atBoth -> atBoth ? Revocation.AT_BOTH_COPIES : Revocation.ONLY_HERE);
            },
            task -> thread.execute(ownWork(peer.name().toString()), task));
  }

  private List<String> liveOwners(TokenExchange exchange, long nowMillis) {
    return exchange.keyring.tokens().stream()
        .filter(token -> token.role() == Role.OWNER && token.isLive(nowMillis))
        .map(Token::sha256)
        .filter(hash -> !unshown.contains(hash))
        .toList();
  }

  @Override
  public void received(int from, byte[] frame) {
    Runnable release = links.quota().of(from).hold(frame);
    thread.later( // A long list takes too long to read on a link's thread.
        new Asker(from, ""),
        () -> {
          release.run();
          read(from, frame);
        });
  }

  private void read(int from, byte[] frame) {
    KeyringMessage message;
    try {
      if (Revocations.isIn(frame)) {
        Revocations revocations = Revocations.decode(frame);
        formerLists.read(from, revocations);
        relay.take(from, revocations);
        return;
      }
      message = KeyringMessage.decode(frame);
    } catch (MalformedException e) {
      LOG.warn("node {} sent malformed tokens: {}", from, e.getMessage());
      return;
    }
    TokenExchange exchange = byPeer.get(message.peer());
    Peer peer = directory.get().peer(message.peer());
    if (exchange == null
        || peer == null
        || !peer.livesOn(node)
        || !shared.partnersOf(peer).contains(from)) {
      LOG.warn("node {} sent tokens for a peer whose other copy it does not hold", from);
      return;
    }
    if (exchange.term.isPrimary() == (peer.primary() == node)) {
      offers.take(exchange, peer, from, message);
    }
  }

  /**
   * For a node that has been dismissed: its {@link LeftLists} for the node with this key. Null
   * until they have been read. It does not block.
   */
  public byte @Nullable [] farewell(String key) {
    if (leftLists instanceof LeftLists lists) {
      return lists.encodeFor(key);
    }
    news.tell(NOBODY, "farewell", Keyrings::readLeftLists);
    return null;
  }

  private synchronized void readLeftLists() {
    try {
      leftLists = LeftLists.read(shared.folder(), shared.data(), signers.node().get());
    } catch (IOException e) {
      LOG.error("can't read the tokens that this node held: {}", e.toString());
    }
  }

  /**
   * Takes the {@link #farewell} of a machine that the directory no longer lists.
   *
   * @param then runs once it has been taken
   */
  public void departed(String key, byte[] farewell, Runnable then) {
    if (byPeer.values().stream()
        .noneMatch(exchange -> exchange.hasLeft(key) || formerLists.wasPrimary(exchange, key))) {
      then.run();
      return;
    }
    news.tell(
        NOBODY,
        "departed " + key,
        _ -> {
          formerLists.takeLeftLists(key, farewell);
          then.run();
        });
  }

  /**
   * Whether this copy may act on that machine's farewell, and so pass it on to its partner. A
   * newcomer is not shown the list that a former replica held, so it leaves that to the survivor.
   */
  public boolean mayPassOnFarewell(Peer peer, String key) {
    return !(byPeer.get(peer.name()) instanceof TokenExchange exchange)
        || exchange.isCurrent
        || !signers.moves().apply(peer).newcomer().equals(exchange.ownKey)
        || formerLists.wasPrimary(exchange, key);
  }

  /** Whether this copy has yet to hear from a former copy which tokens are revoked. */
  public boolean awaitsFormerCopy(Peer peer) {
    return awaited.awaitsFormerCopy(exchange(peer), peer);
  }

  /** Whether a copy here has a question for that node, which a placement need not list. */
  public boolean awaits(int other) {
    return directory.get().peers().stream()
        .filter(peer -> peer.livesOn(node))
        .anyMatch(
            peer ->
                byPeer.get(peer.name()) instanceof TokenExchange exchange
                    && awaited.awaitedNodes(exchange, peer).contains(other));
  }

  @Override
  public void lost(int node) {
    // An offer stays unconfirmed until it is answered, so there is nothing to recover.
  }

  @Override
  public void restored(int node) {
    news.tell(NOBODY, "restored", _ -> offers.offerUnconfirmed());
    news.tell(NOBODY, "restored " + node, _ -> relay.announceAgainTo(node));
  }

  /** A term that has just ended must not wipe out the note that it has. */
  private synchronized void finish(TokenExchange exchange, Takeover takeover) throws IOException {
    if (hosted.contains(exchange.peer) && exchange.equals(byPeer.get(exchange.peer))) {
      takeover.replicaHasOurList();
      exchange.keyring.forgetSpareList();
    }
  }

  private TokenExchange exchange(Peer peer) {
    return requireNonNull(byPeer.get(peer.name()), "the peer has no copy on this node");
  }

  @Override
  public void close() {
    thread.close();
  }
}
