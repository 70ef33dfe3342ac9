package org.peerlog.peer.access;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;

/**
 * A new primary's one chance to take over the tokens that a former primary signed.
 *
 * <p>Invariant: a former primary's key is believed at one exchange in each term of this primary, or
 * whoever has that key could make tokens for ever. The exchange is marked in the data folder at
 * once. It is marked outside that folder only when the replica has this primary's own list, since
 * until then a lost disk can be made good only from the former primary's. An exchange that leaves
 * this primary with no token, and shows it no former primary's list, does not count.
 *
 * <p>A term begins when the owner and the directory both say so: an owner may sign for a primary
 * that is never put in force, and an administrator must not begin a term alone. An authority may
 * have no record of a move, so a node that has itself seen another primary needs only the owner's
 * word. A mark counts only if it was made in the present term.
 *
 * <p>Only the primary that was last in force is believed. If that one never took over, the replica
 * has an earlier one's list. But a replica's host that kept an earlier key could say the same, so
 * such a list waits for the owner's word.
 *
 * <p>Nothing in a list shows that it is the latest. So none is taken until each former primary that
 * is believed, and may be running, has itself said which tokens are revoked.
 */
final class Takeover {
  static final String IN_DOUBT =
      "the replica's tokens were signed by an earlier primary than the last, and are not taken"
          + " over. If the last one never ran, sign with `peerlog owner place"
          + " --trust-earlier-primaries`. If it did, the list may be forged: say --drop-tokens.";

  private final TokenFile inData;
  private final TokenFile inNodeFolder;
  private final long placementMillis;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();
  private final Set<String> revoked = new HashSet<>();
  private final Map<String, SignedTokens> lastLists = new HashMap<>();
  private volatile List<String> formerPrimaries;
  private final List<String> earlierPrimaries;

  /**
   * The keys of the copies that the owner has seen to have the peer's tokens, and the last
   * primary's if it says so itself.
   */
  private final Set<String> seenComplete;

  private final String lastPrimary;

  private boolean isMarked;
  private boolean isMarkedInNodeFolder;
  private volatile boolean isFinished;

  /**
   * @param recordedMillis when this primary's term began as the authority has it, or 0
   * @param predecessor as the authority has it, or {@link Placement#NOBODY}
   */
  Takeover(
      Placement placement,
      long recordedMillis,
      String predecessor,
      TokenFile inData,
      TokenFile inNodeFolder)
      throws IOException {
    this.inData = inData;
    this.inNodeFolder = inNodeFolder;
    History history = placement.history();
    placementMillis = placement.signedAtMillis();
    seenComplete = new HashSet<>(seenUnderTheLatestPlacement(history.completeCopies()));
    long sinceMillis =
        inNodeFolder.isDeposed() ? ownersWord(placement) : sinceMillis(placement, recordedMillis);
    isMarkedInNodeFolder = isMarkedSince(inNodeFolder, sinceMillis);
    if (isMarkedInNodeFolder) {
      inNodeFolder.deleteDeposed();
    }
    isFinished = isMarkedInNodeFolder || (sinceMillis == 0 && history.formerPrimaries().isEmpty());
    isMarked =
        isFinished || isMarkedSince(inData, sinceMillis) || (sinceMillis == 0 && inData.exists());
    List<String> named = isMarked ? List.of() : history.formerPrimaries();
    lastPrimary = predecessor(placement, predecessor);
    formerPrimaries =
        named.stream()
            .filter(key -> key.equals(lastPrimary) || history.trustsEarlierPrimaries())
            .toList();
    earlierPrimaries = named.stream().filter(key -> !formerPrimaries.contains(key)).toList();
  }

  /** A copy that is behind its partner may have missed another primary's whole term. */
  private static List<String> seenUnderTheLatestPlacement(List<History.CompleteCopy> seen) {
    return seen.stream()
        .filter(
            copy ->
                seen.stream().allMatch(other -> other.placementMillis() <= copy.placementMillis()))
        .map(History.CompleteCopy::key)
        .toList();
  }

  /** The key of the last primary before this one, or {@link Placement#NOBODY}. */
  static String predecessor(Placement placement, String recorded) {
    List<String> named = placement.history().formerPrimaries();
    return recorded.equals(Placement.NOBODY) && !named.isEmpty() ? named.getLast() : recorded;
  }

  /** When the term began as far as the directory shows, or 0 if before terms were recorded. */
  static long sinceMillis(Placement placement, long recordedMillis) {
    return Math.min(ownersWord(placement), recordedMillis);
  }

  /** A placement in the first format names a former primary, but no time. */
  private static long ownersWord(Placement placement) {
    History history = placement.history();
    return history.primarySinceMillis() == 0 && !history.formerPrimaries().isEmpty()
        ? placement.signedAtMillis()
        : history.primarySinceMillis();
  }

  /** A mark that is later than the placement is by a former owner's clock. */
  private boolean isMarkedSince(TokenFile file, long sinceMillis) throws IOException {
    long markMillis = file.readTakeover();
    return sinceMillis <= markMillis && markMillis <= placementMillis;
  }

  /**
   * Whether only the owner can say if this list is the peer's last one, or a forgery.
   *
   * @param held from this node's time as the replica. If the last primary signed it, that one did
   *     take over, and an earlier one's list is merely old.
   */
  boolean isInDoubt(SignedTokens list, @Nullable SignedTokens held, String subject) {
    return !isMarked
        && list.isSignedByOneOf(earlierPrimaries, subject)
        && (held == null || !held.isSignedByOneOf(formerPrimaries, subject));
  }

  /** The keys that are believed just now, besides this node's own. */
  List<String> formerPrimaries() {
    return formerPrimaries;
  }

  /**
   * The keys of the former primaries whose {@link Revocations} are still to come. One that is now
   * the replica gives its own list. From any thread.
   *
   * @param placement the one in force, which may be later than this term's first
   */
  List<String> awaited(Placement placement) {
    Moves moves = placement.moves();
    return formerPrimaries.stream()
        .filter(key -> !answered.contains(key) && !placement.names(key) && !isOff(key, moves))
        .toList();
  }

  private static boolean isOff(String key, Moves moves) {
    return moves.areAllOthersOff()
        || moves.formerCopies().stream().anyMatch(copy -> copy.isOff() && copy.key().equals(key));
  }

  /** Returns whether it is that former primary's first answer to this term's question. */
  boolean takeAnswer(String key, List<String> hashes) {
    boolean counts = formerPrimaries.contains(key) && answered.add(key);
    if (counts) {
      hashes.stream().filter(Token::isHash).forEach(revoked::add);
    }
    return counts;
  }

  /** The list that a former primary has sent with its answer. */
  void takeLastList(String key, SignedTokens list, String subject) {
    if (!formerPrimaries.contains(key)) {
      return;
    }
    boolean isComplete = list.isSignedByOneOf(List.of(key), SignedTokens.completeSubject(subject));
    if (isComplete || list.isSignedByOneOf(List.of(key), subject)) {
      lastLists.put(key, list);
    }
    if (isComplete && key.equals(lastPrimary)) {
      seenComplete.add(key);
    }
  }

  /**
   * The last tokens of the former primary that signed this list, which may be from an old disk. One
   * of which the replica has no list may never have taken over, so its own would be out of date.
   */
  List<Token> lastTokensOf(@Nullable SignedTokens list, String subject) {
    return list != null
            && lastLists.get(Keys.sha256(list.signer())) instanceof SignedTokens last
            && list.isSignedByOneOf(formerPrimaries, subject)
        ? last.tokens()
        : List.of();
  }

  /** The last tokens of a former primary that is known to have taken over. */
  List<Token> lastTokensThatWereSeen() {
    return seenComplete.stream()
        .flatMap(key -> Stream.ofNullable(lastLists.get(key)))
        .flatMap(list -> list.tokens().stream())
        .toList();
  }

  /**
   * The tokens of a {@link Keyring#spareList}. It may lack any revocation, so they count only if
   * its signer has answered, or has been waited for until its farewell.
   */
  List<Token> tokensOfSpare(SignedTokens spare, Moves moves, String subject) {
    String key = Keys.sha256(spare.signer());
    boolean wasAwaited =
        !isOff(key, moves)
            && moves.formerCopies().stream().anyMatch(copy -> copy.key().equals(key));
    return (wasAwaited || answered.contains(key)) && spare.isSignedByOneOf(formerPrimaries, subject)
        ? spare.tokens()
        : List.of();
  }

  /** The same tokens, and a tombstone for each that a former primary has said is revoked. */
  List<Token> withRevocations(List<Token> tokens) {
    return Stream.concat(tokens.stream(), revoked.stream().map(Token::tombstone)).toList();
  }

  /** The replica's list has been seen, and what was taken from it is on disk. */
  void sawReplicasList() throws IOException {
    if (!isMarked) {
      inData.writeTakeover(placementMillis);
      isMarked = true;
      formerPrimaries = List.of();
      lastLists.clear();
    }
  }

  /** A peer's first primary marks it too, since a later placement may name one that never was. */
  void replicaHasOurList() throws IOException {
    if (isMarked && !isMarkedInNodeFolder) {
      inNodeFolder.writeTakeover(placementMillis);
      inNodeFolder.deleteDeposed();
      isMarkedInNodeFolder = true;
      isFinished = true;
    }
  }

  /** From any thread. */
  boolean isFinished() {
    return isFinished;
  }
}
