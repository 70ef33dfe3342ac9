package org.peerlog.peer.access;

import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One peer's tokens at one copy. Any thread may read; one thread at a time may merge.
 *
 * <p>Invariant: a token that is revoked stays so. At the primary the set only grows (a two-phase
 * set), so an old disk can't undo a revocation that the replica knows of. The replica has the
 * primary's list, with any revocations of its own. Revocations are also kept outside the data
 * folder, since after a move no partner may know of those that an old disk lacks. One that outlives
 * its token is passed on as a {@link Token#tombstone}, for an earlier copy may still have that
 * token as a live one. The replica keeps the primary's list in both folders, since it is the only
 * source once that machine has been replaced.
 */
public final class Keyring {
  /** How many tokens a peer may make, revoked and expired ones included. */
  public static final int MOST_MADE = 20_000;

  /**
   * How many a list from another node may have, and a copy keeps. An honest primary can pass {@link
   * #MOST_MADE} a little, by requests that come together or by a merge, and its lists must not be
   * refused then.
   */
  static final int MOST_KEPT = 2 * MOST_MADE;

  private final TokenFile granted;
  private final TokenFile saved;

  /** Of every revoked token that this copy has heard of, whether it has the token or not. */
  private Set<String> revoked;

  private boolean hasUnsavedRevocations;

  private volatile Map<String, Token> byHash = Map.of();
  private volatile boolean isDropped;
  private boolean unsaved;
  private boolean isListInBothFolders;
  private volatile @Nullable SignedTokens primarysList;
  private @Nullable SignedTokens spareList;

  /** For a peer that has left this node. */
  Keyring(TokenFile granted, TokenFile saved) throws IOException {
    this(granted, saved, List.of());
  }

  /**
   * @param granted the tokens that `cluster init` made, which outlive the data folder
   * @param saved where all are kept from now on
   * @param lastPrimaries as for {@link SignedTokens#isLaterThan}
   */
  Keyring(TokenFile granted, TokenFile saved, List<String> lastPrimaries) throws IOException {
    this.granted = granted;
    this.saved = saved;
    revoked = granted.readRevoked();
    byHash = with(granted.read());
    List<Token> kept = saved.read();
    byHash = withRevocations(with(kept));
    unsaved = kept.isEmpty(); // It may be damaged.
    // A primary gives up its list in both folders, so one in the data folder alone is left over.
    boolean wasLastThePrimary = granted.readTakeover() > 0 && !granted.hasSigned();
    primarysList = wasLastThePrimary ? null : saved.readSigned();
    if (granted.readSignedInPlaceOf(saved, revokedHashes(), lastPrimaries)
        instanceof SignedTokens later) {
      Map<String, Token> all = withRevocations(with(later.tokens()));
      all.values().removeIf(Token::isTombstone);
      byHash = all;
      unsaved = true;
      primarysList = later;
    }
    spareList = primarysList == null ? granted.readSound() : null;
  }

  /**
   * @throws UnauthenticatedException unless the secret is that of a live token
   */
  public Caller identify(String secret, long nowMillis) {
    // The time that a lookup takes tells of the hash, which says nothing about any secret.
    Token token = byHash.get(Token.hash(secret));
    if (token == null || isDropped) {
      throw new UnauthenticatedException("this peer has no such token; ask its owner for one");
    }
    if (token.revoked()) {
      throw new UnauthenticatedException("the token was revoked; ask the owner for a new one");
    }
    if (nowMillis >= token.expiresAtMillis()) {
      throw new UnauthenticatedException(
          "the token expired at %s; ask the owner for a new one"
              .formatted(Instant.ofEpochMilli(token.expiresAtMillis())));
    }
    return new Caller(token.name(), token.role());
  }

  /** Whether it has that token, live or not. */
  public boolean knows(String secret) {
    return byHash.containsKey(Token.hash(secret));
  }

  boolean hasHeardOf(List<Token> tokens) {
    return tokens.stream()
        .map(Token::sha256)
        .allMatch(hash -> byHash.containsKey(hash) || revoked.contains(hash));
  }

  /** As tombstones. */
  List<Token> unheardRevocationsIn(SignedTokens list) {
    return list.tokens().stream()
        .filter(token -> token.revoked() && !revoked.contains(token.sha256()))
        .map(token -> Token.tombstone(token.sha256()))
        .toList();
  }

  /** By name. */
  public List<Token> tokens() {
    return byHash.values().stream()
        .sorted(Comparator.comparing(Token::name).thenComparing(Token::sha256))
        .toList();
  }

  /** At a replica: those that it refuses, and that its primary last listed as live. */
  public List<Token> revokedOnlyHere(long nowMillis) {
    return primarysList instanceof SignedTokens list
        ? list.tokens().stream()
            .filter(token -> token.isLive(nowMillis))
            .filter(token -> byHash.get(token.sha256()) instanceof Token here && here.revoked())
            .toList()
        : List.of();
  }

  /** All that this copy tells others: its tokens, and then as many tombstones as have room. */
  List<Token> list() {
    Stream<Token> tombstones =
        revoked.stream().filter(hash -> !byHash.containsKey(hash)).sorted().map(Token::tombstone);
    return Stream.concat(tokens().stream(), tombstones).limit(MOST_KEPT).toList();
  }

  List<String> revokedHashes() {
    return list().stream().filter(Token::revoked).map(Token::sha256).toList();
  }

  /** At the replica: the revoked hashes that {@link #primarysList} does not have as revoked. */
  List<String> revokedBesidePrimarysList() {
    if (!(primarysList instanceof SignedTokens list)) {
      return List.of();
    }
    var beside = new TreeSet<>(revokedHashes());
    list.tokens().stream().filter(Token::revoked).map(Token::sha256).forEach(beside::remove);
    return List.copyOf(beside);
  }

  /** Durable when it returns. A full keyring takes only revocations of the tokens that it has. */
  void merge(Collection<Token> others) throws IOException {
    Map<String, Token> merged = with(others);
    for (Token other : others) {
      if (merged.size() > MOST_KEPT && !byHash.containsKey(other.sha256())) {
        merged.remove(other.sha256());
      }
    }
    become(merged);
  }

  /** From any thread. Ends the requests under way too, which go on checking their token here. */
  void drop() {
    isDropped = true;
  }

  /** At the primary: a list from its time as a replica must not pass for its latest. */
  void forgetPrimarysList() throws IOException {
    if (primarysList != null) {
      saved.deleteSigned();
      primarysList = null;
    }
  }

  /** At the primary, once the tokens no longer depend on its data folder alone. */
  void forgetSpareList() throws IOException {
    granted.deleteSigned();
    spareList = null;
  }

  /** At the replica: the list that {@link #follow} last saved. */
  @Nullable SignedTokens primarysList() {
    return primarysList;
  }

  /**
   * A primary's list that only the node's folder has. It is the latest if the data folder was lost,
   * but of any age if the machine was rebuilt from a saved folder.
   */
  @Nullable SignedTokens spareList() {
    return spareList;
  }

  /**
   * At the replica: takes the primary's list in place of its own, since a token that the primary
   * does not know could never be listed or revoked there. Durable when it returns.
   */
  void follow(SignedTokens list) throws IOException {
    var next = new HashMap<String, Token>();
    list.tokens().forEach(token -> next.put(token.sha256(), token));
    for (Token token : byHash.values()) {
      // One that is forgotten for want of room is not in the list either, so it lets nobody in.
      if (token.revoked() && (next.size() < MOST_KEPT || next.containsKey(token.sha256()))) {
        next.put(token.sha256(), token);
      }
    }
    become(next);
    if (primarysList == null
        || !isListInBothFolders
        || !primarysList.tokens().equals(list.tokens())
        || !Arrays.equals(primarysList.signer(), list.signer())
        || !Arrays.equals(primarysList.signature(), list.signature())) {
      isListInBothFolders = false;
      saved.writeSigned(list);
      primarysList = list;
      spareList = null;
      granted.writeSigned(list);
      isListInBothFolders = true;
    }
  }

  private void become(Map<String, Token> next) throws IOException {
    // In effect first: a full disk must not keep a revoked token alive.
    noteRevocations(withRevocations(next).values());
    next.values().removeIf(Token::isTombstone);
    if (!next.equals(byHash)) {
      byHash = next;
      unsaved = true;
    }
    if (unsaved) {
      saved.write(tokens());
      unsaved = false;
    }
    if (hasUnsavedRevocations) {
      granted.writeRevoked(revoked);
      hasUnsavedRevocations = false;
    }
  }

  private void noteRevocations(Collection<Token> tokens) {
    Set<String> all =
        tokens.stream()
            .filter(Token::revoked)
            .map(Token::sha256)
            .collect(toCollection(HashSet::new));
    if (!revoked.containsAll(all)) {
      List<String> absent = revoked.stream().filter(hash -> !all.contains(hash)).toList();
      absent.stream().limit(Math.max(0, MOST_KEPT - all.size())).forEach(all::add);
      revoked = all;
      hasUnsavedRevocations = true;
    }
  }

  private Map<String, Token> withRevocations(Map<String, Token> tokens) {
    revoked.forEach(hash -> tokens.computeIfPresent(hash, (_, token) -> token.revoke()));
    return tokens;
  }

  private Map<String, Token> with(Collection<Token> others) {
    var merged = new HashMap<>(byHash);
    for (Token other : others) {
      merged.merge(other.sha256(), other, Keyring::combine);
    }
    return merged;
  }

  private static Token combine(Token ours, Token theirs) {
    Token known = ours.isTombstone() ? theirs : ours;
    return ours.revoked() || theirs.revoked() ? known.revoke() : known;
  }
}
