package org.peerlog.access;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.access.TokenExchange.Change;
import org.peerlog.access.TokenExchange.Term;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Moves;
import org.peerlog.directory.Peer;
import org.peerlog.fairness.Asker;
import org.peerlog.process.Failures;
import org.peerlog.transport.LinkNews;
import org.peerlog.transport.Links;
import org.peerlog.trust.History;
import org.peerlog.trust.Keys;
import org.peerlog.trust.Placement;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Text;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens of every peer on this node, kept in step with each peer's other copies.
 *
 * <p>A copy offers its whole list to its partner when it starts and after each change, again and
 * again until the partner replies with its own. Tokens do not go through the peer's log, since
 * writes stop while a copy is down, and a revocation must not.
 *
 * <p>Invariant: only the primary changes the list. It signs what it sends, and takes back from the
 * replica only a list that it signed itself. The one exception is a new primary's {@link Takeover}.
 *
 * <p>Of two replicas, either may have the only other copy of a change. So a primary that starts
 * sees both lists before it uses or sends its own.
 */
public final class Keyrings implements Links.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);
  private static final int NOBODY = -1;
  private static final Duration OFFER_AGAIN = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** How long a new token waits for a second replica, so that it works at once at all that run. */
  private static final Duration SECOND_REPLICA_WAIT = Duration.ofMillis(500);

  /** A node keeps one list of a peer for each time that its tokens were dropped. */
  private static final int MOST_LEFT_LISTS = 16;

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

  private final LinkNews<Keyrings> news =
      new LinkNews<>((_, place) -> later(ownWork(""), () -> place.accept(this)));
  private final Path nodeFolder;
  private final Path data;

  /** Does all merging and saving, and owns each {@link TokenExchange}. */
  private final FairThread thread = new FairThread("tokens");

  /** Read when they are first wanted, and again after each directory. */
  private volatile @Nullable LeftLists leftLists;

  /** This node's public key, as that thread last saw it. */
  private byte[] signingKey = new byte[0];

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
    this.awaited = new AwaitedCopies(directory, signers);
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
    leftLists = null;
    hosted.retainAll(here.stream().map(Peer::name).collect(toSet()));
    current.peers().stream().filter(peer -> peer.primary() != node).forEach(this::noteOtherPrimary);
    for (Peer peer : here) {
      Placement placement = signers.placements().apply(peer);
      Term term = termOf(peer, placement);
      TokenExchange last = byPeer.get(peer.name());
      if (last == null || !hosted.contains(peer.name()) || !last.term.equals(term)) {
        begin(peer, placement, term, last);
      }
      TokenExchange exchange = exchange(peer);
      boolean hasMoved = !exchange.placement.equals(placement);
      exchange.placement = placement;
      exchange.ownKey = ownKey(peer, placement);
      exchange.moves = movesOf(peer, placement);
      later(
          ownWork(peer.name().toString()),
          () -> {
            if (hasMoved) {
              offerAfresh(exchange); // Another machine may have the partner's number now.
            }
            exchange.saveWhoIsHeard(false);
          });
    }
  }

  private String ownKey(Peer peer, Placement placement) {
    List<String> keys = placement.keys();
    return keys.get(Math.min(peer.nodes().indexOf(node), keys.size() - 1));
  }

  /** Replicas do not talk to each other. */
  private List<Integer> partnersOf(Peer peer) {
    return peer.primary() == node ? peer.othersThan(node) : List.of(peer.primary());
  }

  private Moves movesOf(Peer peer, Placement placement) {
    return placement.moves().without(signers.moves().apply(peer).neverHeld());
  }

  /** This node may have been the primary in any release, and need not have restarted since. */
  private void noteOtherPrimary(Peer peer) {
    Placement placement = signers.placements().apply(peer);
    long droppedAtMillis = placement.history().tokensDroppedAtMillis();
    TokenFile granted = TokenFile.of(nodeFolder, placement.peer()).since(droppedAtMillis);
    TokenFile saved = TokenFile.of(data, placement.peer()).since(droppedAtMillis);
    try {
      if (!granted.isDeposed()
          && (peer.livesOn(node) || saved.exists() || granted.readTakeover() >= 0)) {
        granted.writeDeposed();
      }
    } catch (IOException e) {
      LOG.error("can't save that {} has another primary: {}", peer.name(), e.toString());
    }
  }

  private Term termOf(Peer peer, Placement placement) {
    History history = placement.history();
    return new Term(
        peer.primary() == node,
        placement.primary().key(),
        Takeover.sinceMillis(placement, signers.moves().apply(peer).primarySinceMillis()),
        history.tokensDroppedAtMillis(),
        history.trustsEarlierPrimaries());
  }

  private void begin(Peer peer, Placement placement, Term term, @Nullable TokenExchange last)
      throws IOException {
    Keyring kept = null;
    if (last != null && last.term.droppedAtMillis() == term.droppedAtMillis()) {
      kept = last.keyring;
    } else if (last != null) {
      last.keyring.drop();
    }
    TokenFile granted = TokenFile.of(nodeFolder, placement.peer()).since(term.droppedAtMillis());
    TokenFile saved = TokenFile.of(data, placement.peer()).since(term.droppedAtMillis());
    var exchange =
        new TokenExchange(
            peer.name(),
            term,
            placement,
            kept != null ? kept : new Keyring(granted, saved),
            term.isPrimary()
                ? new Takeover(
                    placement,
                    signers.moves().apply(peer).primarySinceMillis(),
                    signers.moves().apply(peer).formerPrimary(),
                    saved,
                    granted)
                : null,
            term.isPrimary() || predecessor(peer).equals(ownKey(peer, placement))
                ? new FormerReplicas(
                    saved,
                    granted,
                    // The last primary's replica left just as this term began.
                    Math.max(
                        term.sinceMillis() - (term.isPrimary() ? 0 : 1), term.droppedAtMillis()),
                    signers.inStepAtMillis().applyAsLong(peer),
                    placement.signedAtMillis())
                : null);
    exchange.farewell = term.isPrimary() ? null : granted.readFarewell(term.name());
    exchange.isCurrent = last != null && last.isCurrent && hosted.contains(peer.name());
    exchange.moves = movesOf(peer, placement);
    exchange.ownKey = ownKey(peer, placement);
    byPeer.put(peer.name(), exchange);
    hosted.add(peer.name());
    if (last != null) {
      later(ownWork(peer.name().toString()), () -> send(exchange, false, exchange.offer));
    }
  }

  private String predecessor(Peer peer) {
    return Takeover.predecessor(placement(peer), signers.moves().apply(peer).formerPrimary());
  }

  /** Call it once the links are up. */
  public void start() {
    thread.repeat(Failures.guarded(this::offerUnconfirmed), OFFER_AGAIN);
  }

  /** Null if the peer has had no copy on this node. */
  public @Nullable Keyring of(Peer peer) {
    TokenExchange exchange = byPeer.get(peer.name());
    return exchange == null ? null : exchange.keyring;
  }

  /** False until the partner's tokens have been merged: this disk may lack a revocation. */
  public boolean isCurrent(Peer peer) {
    return exchange(peer).isCurrent;
  }

  /** Whether only the owner can say if the replica's tokens are to be taken over. */
  public boolean isInDoubt(Peer peer) {
    return exchange(peer).isInDoubt && !exchange(peer).heardFromPartner;
  }

  /** For a copy that is in doubt or not current. It continues the words "this copy is". */
  public String describeWait(Peer peer) {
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
    offerAfresh(exchange);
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
                later(ownWork(peer.name().toString()), () -> unshown.remove(token.sha256()));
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
    later( // A long list takes too long to read on a link's thread.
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
        read(from, Revocations.decode(frame));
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
        || !partnersOf(peer).contains(from)) {
      LOG.warn("node {} sent tokens for a peer whose other copy it does not hold", from);
      return;
    }
    if (exchange.term.isPrimary() == (peer.primary() == node)) {
      take(exchange, peer, from, message);
    }
  }

  private void read(int from, Revocations message) {
    Directory now = directory.get();
    Peer peer = now.peer(message.peer());
    if (peer == null) {
      return;
    }
    try {
      if (message.hashes() == null) {
        // Until this node knows of the move, it may take further revocations.
        if (peer.livesOn(from)) {
          links.send(from, answer(peer, message.question(), now.keyOf(from)).encode());
          links.flush();
        }
      } else if (byPeer.get(peer.name()) instanceof TokenExchange exchange) {
        List<SignedTokens> lists = message.list() == null ? List.of() : List.of(message.list());
        if (message.question() == exchange.question) {
          String key = now.keyOf(from);
          if (exchange.takeover != null && message.list() != null) {
            exchange.takeover.takeLastList(key, message.list(), exchange.subject());
          }
          boolean wasReplica =
              exchange.awaitedReplicas().contains(key) && exchange.takeOwnLists(key, lists);
          if (exchange.takeRevocations(key, message.hashes()) || wasReplica) {
            offerAfresh(exchange);
          }
        } else if (peer.primary() == node && peer.livesOn(from)) {
          takeFarewellOf(predecessor(peer), exchange, lists);
        }
      }
    } catch (IOException e) {
      LOG.error("can't read or save the tokens of {}: {}", peer.name(), e.toString());
    }
  }

  /**
   * From a former primary that has been dismissed. Its key may have been stolen, so it is believed
   * only on revocations. One that is listed must answer for itself, since this may be a replay.
   */
  private void takeFarewellOf(String key, TokenExchange exchange, List<SignedTokens> lists)
      throws IOException {
    if (exchange.heardFromPartner || directory.get().nodeWithKey(key).isPresent()) {
      return;
    }
    String subject = SignedTokens.farewellSubject(exchange.subject());
    for (SignedTokens list : lists) {
      if (!list.isSignedByOneOf(List.of(key), subject)) {
        continue;
      }
      if (exchange.term.isPrimary()) {
        List<String> hashes = list.tokens().stream().map(Token::sha256).toList();
        if (exchange.takeRevocations(key, hashes)) {
          offerAfresh(exchange);
        }
      } else if (exchange.farewell == null
          || !Arrays.equals(exchange.farewell.signature(), list.signature())) {
        TokenFile.of(nodeFolder, exchange.peer.toString())
            .since(exchange.term.droppedAtMillis())
            .writeFarewell(list, exchange.term.name());
        exchange.farewell = list;
        send(exchange, false, exchange.offer);
      }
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
      leftLists = LeftLists.read(nodeFolder, data, signers.node().get());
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
        .noneMatch(exchange -> exchange.hasLeft(key) || wasPrimary(exchange, key))) {
      then.run();
      return;
    }
    news.tell(
        NOBODY,
        "departed " + key,
        _ -> {
          takeLeftLists(key, farewell);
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
        || wasPrimary(exchange, key);
  }

  private boolean wasPrimary(TokenExchange exchange, String key) {
    return directory.get().peer(exchange.peer) instanceof Peer peer
        && predecessor(peer).equals(key);
  }

  private void takeLeftLists(String key, byte[] farewell) {
    try {
      List<LeftLists.Left> all = LeftLists.decode(farewell).lists();
      for (TokenExchange exchange : byPeer.values()) {
        List<SignedTokens> lists =
            all.stream()
                .filter(left -> left.peer().equals(exchange.peer.toString()))
                .map(LeftLists.Left::list)
                .limit(MOST_LEFT_LISTS)
                .toList();
        if (exchange.takeOwnLists(key, lists)) {
          offerAfresh(exchange);
        }
        if (wasPrimary(exchange, key)) {
          takeFarewellOf(key, exchange, lists);
        }
      }
    } catch (IOException | MalformedException e) {
      LOG.warn("can't take the tokens that a dismissed node held: {}", e.toString());
    }
  }

  /** This node may have restarted since the peer left it. */
  private Revocations answer(Peer peer, long question, String askersKey) throws IOException {
    Placement placement = signers.placements().apply(peer);
    long droppedAtMillis = placement.history().tokensDroppedAtMillis();
    Keyring keyring =
        byPeer.get(peer.name()) instanceof TokenExchange last
                && last.term.droppedAtMillis() == droppedAtMillis
            ? last.keyring
            : new Keyring(
                TokenFile.of(nodeFolder, placement.peer()).since(droppedAtMillis),
                TokenFile.of(data, placement.peer()).since(droppedAtMillis));
    SignedTokens list = keyring.primarysList();
    if (list != null) {
      list = Keys.sha256(list.signer()).equals(askersKey) ? list : null;
    } else if (placement.primary().key().equals(askersKey)
        && signers.isOwnersWord().test(placement)) {
      String subject = SignedTokens.subject(placement.peer(), droppedAtMillis);
      list = SignedTokens.sign(subject, keyring.list(), signers.node().get());
    }
    return new Revocations(peer.name(), question, keyring.revokedHashes(), list);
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

  private void askFormerCopies(TokenExchange exchange, Peer peer) {
    if (exchange.term.isPrimary() == (peer.primary() == node)) {
      byte[] question = new Revocations(exchange.peer, exchange.question, null).encode();
      awaited.awaitedNodes(exchange, peer).forEach(former -> links.send(former, question));
    }
  }

  @Override
  public void lost(int node) {
    // An offer stays unconfirmed until it is answered, so there is nothing to recover.
  }

  @Override
  public void restored(int node) {
    news.tell(NOBODY, "restored", Keyrings::offerUnconfirmed);
  }

  private void take(TokenExchange exchange, Peer peer, int from, KeyringMessage message) {
    SignedTokens list = message.list();
    try {
      if (exchange.takeover != null) {
        if (message.isFromPrimary()) {
          return; // A reply would tell it that its revocation is safe here.
        }
        if (list == null && !exchange.heardFromPartner) {
          return; // The replica was the primary, and is itself waiting for a former copy.
        }
        if (mayLackARevocation(exchange, peer, message)
            && !ListRecovery.isInDoubt(exchange, exchange.takeover, list)) {
          return; // It will be offered again.
        }
        if (ListRecovery.takeBack(
            exchange,
            exchange.takeover,
            list,
            message.alsoRevoked(),
            () -> noteListOf(from, exchange, peer))) {
          offerAfresh(exchange);
        }
      } else if (list != null && !message.isReply() && !exchange.heardFromPartner) {
        // The primary must see this disk's list before its own replaces it. Its reply will follow.
        send(exchange, false, exchange.offer);
        return;
      } else if (list != null) {
        if (!list.isSignedByOneOf(List.of(exchange.term.primaryKey()), exchange.subject())) {
          return; // One of us has an older directory. The list will be offered again.
        }
        exchange.keyring.follow(list);
        exchange.heard();
        exchange.saveWhoIsHeard(false);
      }
      if (!message.isReply()) {
        send(exchange, true, message.offer(), other -> other == from);
      } else if (message.offer() == exchange.offer && exchange.heardFromPartner) {
        confirmed(exchange, peer, from);
      }
    } catch (IOException e) {
      LOG.error("can't save the tokens of {}: {}", peer.name(), e.toString());
    }
  }

  /** Returns whether every replica's list has been seen. */
  private boolean noteListOf(int replica, TokenExchange exchange, Peer peer) {
    Directory now = directory.get();
    exchange.seenLists.add(now.keyOf(replica));
    return partnersOf(peer).stream().map(now::keyOf).allMatch(exchange.seenLists::contains);
  }

  private void confirmed(TokenExchange exchange, Peer peer, int partner) throws IOException {
    exchange.confirmedBy.add(partner);
    if (!exchange.confirmedBy.containsAll(partnersOf(peer))) {
      for (Change change : exchange.waiting) {
        if (!change.needsEveryReplica()) {
          var _ =
              change
                  .isDone()
                  .completeOnTimeout(true, SECOND_REPLICA_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        }
      }
      return;
    }
    exchange.saveWhoIsHeard(true);
    exchange.waiting.forEach(change -> change.isDone().complete(true));
    exchange.waiting.clear();
    if (exchange.takeover != null) {
      finish(exchange, exchange.takeover);
    }
  }

  /**
   * If the wait has ended only because the copies are in step, the replica may have taken a
   * farewell since it sent this. So only its reply to a later offer counts.
   */
  private boolean mayLackARevocation(TokenExchange exchange, Peer peer, KeyringMessage message) {
    if (awaited.awaitsFormerCopy(exchange, peer)) {
      return true;
    }
    if (exchange.isUpToDate() || awaited.awaitedKeys(exchange, peer).isEmpty()) {
      return false;
    }
    if (!exchange.hasOfferedInStep) {
      exchange.hasOfferedInStep = true;
      offerAfresh(exchange);
    }
    return !message.isReply() || message.offer() != exchange.offer;
  }

  /** A term that has just ended must not wipe out the note that it has. */
  private synchronized void finish(TokenExchange exchange, Takeover takeover) throws IOException {
    if (hosted.contains(exchange.peer) && exchange.equals(byPeer.get(exchange.peer))) {
      takeover.replicaHasOurList();
    }
  }

  private void offerAfresh(TokenExchange exchange) {
    exchange.offer++;
    exchange.confirmedBy.clear();
    send(exchange, false, exchange.offer);
  }

  private void offerUnconfirmed() {
    byte[] key = signers.node().get().getPublic().getEncoded();
    boolean hasNewKey = !Arrays.equals(key, signingKey);
    signingKey = key;
    for (TokenExchange exchange : byPeer.values()) {
      Peer peer = directory.get().peer(exchange.peer);
      if (peer == null) {
        continue;
      }
      exchange.waiting.removeIf(change -> change.isDone().isDone());
      if (hasNewKey) {
        offerAfresh(exchange); // The replica's list must bear the present primary's signature.
      } else if (!exchange.confirmedBy.containsAll(partnersOf(peer))) {
        send(exchange, false, exchange.offer, other -> !exchange.confirmedBy.contains(other));
      }
    }
  }

  private void send(TokenExchange exchange, boolean isReply, long offer) {
    send(exchange, isReply, offer, _ -> true);
  }

  private void send(TokenExchange exchange, boolean isReply, long offer, Predicate<Integer> isFor) {
    Peer peer = directory.get().peer(exchange.peer);
    if (peer != null && peer.livesOn(node) && exchange.equals(byPeer.get(exchange.peer))) {
      List<Integer> partners = partnersOf(peer).stream().filter(isFor).toList();
      if (exchange.farewell != null && !exchange.heardFromPartner) {
        var farewell = new Revocations(exchange.peer, 0, List.of(), exchange.farewell);
        partners.forEach(other -> links.send(other, farewell.encode()));
      }
      var message =
          new KeyringMessage(
              exchange.peer,
              isReply,
              exchange.term.isPrimary(),
              offer,
              listOf(exchange, peer),
              exchange.heardFromPartner ? List.of() : exchange.keyring.revokedBesidePrimarysList());
      partners.forEach(other -> links.send(other, message.encode()));
      askFormerCopies(exchange, peer);
      links.flush();
    }
  }

  /** A replica that has no primary's list may have been the primary itself, so it signs its own. */
  private @Nullable SignedTokens listOf(TokenExchange exchange, Peer peer) {
    if (!exchange.term.isPrimary()
        && exchange.keyring.primarysList() instanceof SignedTokens list) {
      return list;
    }
    if (exchange.term.isPrimary()
        ? !exchange.heardFromPartner
        : awaited.awaitsFormerCopy(exchange, peer)) {
      return null;
    }
    List<Token> tokens = exchange.keyring.list();
    KeyPair keys = signers.node().get();
    SignedTokens last = exchange.signed;
    if (last == null
        || !last.tokens().equals(tokens)
        || !Arrays.equals(last.signer(), keys.getPublic().getEncoded())) {
      exchange.signed = SignedTokens.sign(exchange.subject(), tokens, keys);
    }
    return exchange.signed;
  }

  /** Each other node has a share for its frames, and the peers here divide this node's. */
  private static Asker ownWork(String peer) {
    return new Asker(NOBODY, peer);
  }

  private void later(Asker asker, Runnable task) {
    try {
      thread.execute(asker, task);
    } catch (RejectedExecutionException e) {
      LOG.debug("tokens arrived while closing; the partner will offer them again");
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
