package org.peerlog.peer.access;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.trust.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One peer's tokens at this copy during one term of its primary, and who has been heard on them.
 */
final class TokenExchange {
  private static final Logger LOG = LoggerFactory.getLogger(Keyrings.class);

  /**
   * What a peer's tokens rest on. A copy begins a new exchange when any of it changes.
   *
   * @param primaryKey a fingerprint
   * @param sinceMillis when the primary's term began
   */
  record Term(
      boolean isPrimary,
      String primaryKey,
      long sinceMillis,
      long droppedAtMillis,
      boolean trustsEarlierPrimaries) {
    /** Tells this primary's term from every other, on disk. */
    String name() {
      return primaryKey + " " + sinceMillis;
    }
  }

  /** A new token is safe on two disks. A revoked one works at any replica that has not heard. */
  record Change(CompletableFuture<Boolean> isDone, boolean needsEveryReplica) {}

  final Text peer;
  final Term term;
  final Keyring keyring;

  /** Null at the replica. */
  final @Nullable Takeover takeover;

  /** Null at a replica, unless it was the last primary. */
  final @Nullable FormerReplicas formerReplicas;

  /** At the replica: what a dismissed primary had revoked, for its successor. */
  @Nullable SignedTokens farewell;

  /** The primary's last signed revocations, from before it could send a list in this term. */
  @Nullable SignedTokens revocationNotice;

  final List<Change> waiting = new ArrayList<>();

  /** Starts at random, so that a reply to an earlier process confirms nothing. */
  long offer = ThreadLocalRandom.current().nextLong();

  /** Former copies repeat it in their answers. */
  final long question = ThreadLocalRandom.current().nextLong();

  /** The nodes that have all of this keyring. */
  final Set<Integer> confirmedBy = new HashSet<>();

  /** At the primary: the keys of the replicas whose lists it has seen in this term. */
  final Set<String> seenLists = new HashSet<>();

  /** At the primary: the replicas that it has begun without, whose lists it has yet to see. */
  final Set<Integer> skippedReplicas = new HashSet<>();

  /** At a replica: those who wait for the primary's list. */
  final ListRefresh refresh = new ListRefresh();

  /** This copy's last own list, which is sent again and again while its partner is down. */
  @Nullable SignedTokens signed;

  boolean hasOfferedInStep;

  /** Whether the term began with this node not known to have the peer's tokens. */
  boolean isNewcomer;

  /** In this term. */
  volatile boolean heardFromPartner;

  /** Whether the replica's list waits for the owner's word; see {@link Takeover}. */
  volatile boolean isInDoubt;

  /** Whether it has heard from a partner since this node started, or the peer came to it. */
  volatile boolean isCurrent;

  volatile Placement placement;

  volatile Moves moves = Moves.NONE;

  volatile String ownKey = "";

  TokenExchange(
      Text peer,
      Term term,
      Placement placement,
      Keyring keyring,
      @Nullable Takeover takeover,
      @Nullable FormerReplicas formerReplicas) {
    this.formerReplicas = formerReplicas;
    this.peer = peer;
    this.term = term;
    this.placement = placement;
    this.keyring = keyring;
    this.takeover = takeover;
  }

  String subject() {
    return SignedTokens.subject(peer.toString(), term.droppedAtMillis);
  }

  String partnersKey() {
    return (term.isPrimary ? placement.replica() : placement.primary()).key();
  }

  /** A newcomer's is left over from an earlier time. */
  @Nullable SignedTokens spareList() {
    return isNewcomer ? null : keyring.spareList();
  }

  void heard() {
    heardFromPartner = true;
    isCurrent = true;
  }

  void saveWhoIsHeard(boolean isConfirmed) {
    if (!(formerReplicas instanceof FormerReplicas formers)) {
      return;
    }
    var now = new FormerReplicas.Mark(placement.signedAtMillis(), partnersKey());
    try {
      if (isConfirmed) {
        formers.bothCopiesAreCurrent(now);
      } else if (isUpToDate()) {
        formers.dataIsCurrent(now);
      } else {
        formers.stillWaiting();
      }
    } catch (IOException e) {
      LOG.warn("{}: former replicas will be asked again after a restart: {}", peer, e.toString());
    }
  }

  /** Whether no former copy can have an acknowledged change that this one lacks. */
  boolean isUpToDate() {
    return heardFromPartner || (isCurrent && !isInDoubt);
  }

  /** From a former primary. Returns whether it is news. */
  boolean takeRevocations(String key, List<String> hashes) throws IOException {
    if (takeover == null || !takeover.takeAnswer(key, hashes)) {
      return false;
    }
    List<Token> own = keyring.tokens();
    if (!own.isEmpty()) { // Even an empty file may pass for the mark of a takeover.
      keyring.merge(takeover.withRevocations(own));
    }
    return true;
  }

  boolean hasLeft(String key) {
    return formerReplicas != null && formerReplicas.includes(key, moves, partnersKey());
  }

  /** From a former replica. Returns whether anything has changed. */
  boolean takeOwnLists(String key, List<SignedTokens> lists) throws IOException {
    if (formerReplicas == null || !hasLeft(key)) {
      return false;
    }
    List<Token> before = keyring.list();
    for (SignedTokens list : lists) {
      // A replica that has met its primary has that one's list, and none of its own.
      if ((term.isPrimary || !heardFromPartner)
          && list.isSignedByOneOf(List.of(ownKey), subject())) {
        keyring.merge(list.tokens());
      }
    }
    return formerReplicas.answered(key) || !before.equals(keyring.list());
  }

  List<String> awaitedReplicas() {
    return formerReplicas == null || isUpToDate()
        ? List.of()
        : formerReplicas.awaited(moves, partnersKey());
  }

  /**
   * This primary sends no list meanwhile, so the replica keeps its own. With no token it can let
   * nobody in wrongly, and the owner may begin afresh by making one.
   */
  void awaitOwnersWord() {
    if (!isInDoubt) {
      LOG.error("{}: {}", peer, Takeover.IN_DOUBT);
    }
    isInDoubt = true;
    isCurrent = keyring.tokens().isEmpty();
  }
}
