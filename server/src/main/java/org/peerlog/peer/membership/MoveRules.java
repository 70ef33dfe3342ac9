package org.peerlog.peer.membership;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/**
 * Judges a whole step against the directory that was last published, however many requests and
 * placements it has. A machine is known by its key, since one that replaces another keeps its name.
 *
 * <p>Invariant: each peer keeps a copy that is known to have its facts and its tokens. A node that
 * comes to a peer is not known to have them until the owner says so in a later placement. For the
 * facts this only spares the owner a wait, since the copies' roll call would find the loss.
 */
final class MoveRules {
  private MoveRules() {}

  /**
   * @return {@code after}, with what must be remembered of its moves
   * @throws ConfigException if the step could lose a peer's facts or tokens
   */
  static Register check(Register before, Register after, RemovedPeers removed) {
    Register checked = after;
    for (Peer peer : before.peers()) {
      String name = peer.name().toString();
      Placement was = before.placement(name);
      Placement next = after.placement(name);
      List<String> keys = keysOf(after, after.peer(name).orElseThrow());
      if (!next.equals(was) || !keys.stream().allMatch(was::names)) {
        Register.Move last = before.move(name);
        List<String> neverHeld = neverHeld(was, last.neverHeld(), next, removed.forgotten(name));
        checked = checked.withMove(name, check(was, last, next, keys).withNeverHeld(neverHeld));
      }
    }
    for (Peer peer : after.peers()) {
      String name = peer.name().toString();
      if (before.peer(name).isEmpty()
          && removed.lastPlacement(name).orElse(null) instanceof Placement was) {
        for (Placement earlier : removed.forgotten(name)) {
          checkOffMarksAreCurrent(earlier, after.placement(name));
          checkNoHolderIsForgotten(earlier, after.placement(name));
        }
        Placement next = after.placement(name);
        if (next.keys().stream().noneMatch(was::names)) {
          checkNoEarlierNodeReturns(was, next, removed.unlisted(name)::contains);
        }
        List<String> neverHeld =
            neverHeld(was, removed.neverHeld(name), next, removed.forgotten(name));
        checkSurvivorWasFilled(was, removed.newcomer(was), next);
        Register.Move move = checkReturn(was, next).withNeverHeld(neverHeld);
        boolean isSamePair = next.keys().stream().allMatch(was::names);
        checked =
            checked.withMove(name, isSamePair ? move.withNewcomer(removed.newcomer(was)) : move);
      }
      if (before.peer(name).isEmpty() && checked.move(name).primarySinceMillis() == 0) {
        long sinceMillis = removed.primarySinceMillis(after.placement(name));
        checked = checked.withMove(name, checked.move(name).withPrimarySince(sinceMillis));
      }
    }
    return checked;
  }

  /**
   * An owner's folder lists the nodes of every placement that it has signed, and copies would wait
   * for a machine that never was a member. Placements come into force in the order of their times,
   * so one that was signed between these two never did. In any doubt a key counts as a holder's.
   *
   * @param before the same for {@code was}
   * @param forgotten see {@link RemovedPeers#forgotten}
   */
  static List<String> neverHeld(
      Placement was, List<String> before, Placement next, List<Placement> forgotten) {
    return next.history().formerCopies().stream()
        .filter(copy -> before.contains(copy.host().key()) || isUnheardOf(copy, was, forgotten))
        .map(copy -> copy.host().key())
        .toList();
  }

  private static boolean isUnheardOf(
      History.FormerCopy copy, Placement was, List<Placement> forgotten) {
    String key = copy.host().key();
    return copy.leftAtMillis() > was.signedAtMillis()
        && !isKnown(was, key)
        && forgotten.stream().noneMatch(earlier -> isKnown(earlier, key));
  }

  /** A peer that comes back on one of its last two nodes is judged as if it had been moved. */
  private static void checkSurvivorWasFilled(Placement was, String newcomer, Placement next) {
    List<String> staying = next.keys().stream().filter(was::names).toList();
    if (staying.equals(List.of(newcomer)) && !isFilled(was, newcomer, next)) {
      throw tooSoon(was, newcomer);
    }
  }

  private static boolean isFilled(Placement was, String newcomer, Placement next) {
    return next.history().completeCopies().stream()
        .filter(copy -> copy.key().equals(newcomer))
        .anyMatch(copy -> copy.placementMillis() >= was.signedAtMillis());
  }

  /** A removed peer may begin afresh elsewhere, but its former nodes still have its tokens. */
  static Register.Move checkReturn(Placement was, Placement next) {
    checkOffMarksAreCurrent(was, next);
    boolean dropsTokens = dropsTokens(was, next);
    checkNoHolderIsForgotten(was, next);
    checkLeavingsAreCurrent(was, next);
    String primary = next.primary().key();
    List<String> added = next.keys().stream().filter(key -> !was.names(key)).toList();
    if (added.size() == next.keys().size()) {
      checkNothingOldIsRevived(was, next, dropsTokens);
    } else if (added.size() > 1) {
      throw twoNewNodes(was.peer());
    }
    String newcomer = added.size() == 1 ? added.getFirst() : Placement.NOBODY;
    if (primary.equals(was.primary().key())) {
      return new Register.Move(0, newcomer, Placement.NOBODY);
    }
    if (!dropsTokens && !was.names(primary) && next.keys().stream().anyMatch(was::names)) {
      checkTokensFollow(was, next, primary, Placement.NOBODY);
    }
    return new Register.Move(next.signedAtMillis(), newcomer, was.primary().key());
  }

  /**
   * A copy that comes back does not wait for a node that had left when it was last in step. A
   * restored folder may not know that such a node has held the peer again.
   */
  private static void checkLeavingsAreCurrent(Placement was, Placement next) {
    for (History.FormerCopy copy : next.history().formerCopies()) {
      String key = copy.host().key();
      boolean hasHeldItSince =
          was.names(key)
              ? copy.leftAtMillis() <= was.signedAtMillis()
              : copy.leftAtMillis() < leftAtMillis(was, key);
      if (hasHeldItSince && !copy.isOff()) {
        throw new ConfigException(
            ("%s was held at %s later than this placement, from a new or restored folder, says."
                    + " Sign from a later folder; or make sure that the peer's former nodes are"
                    + " off, and sign with --former-is-off.")
                .formatted(was.peer(), copy.host().url()));
      }
    }
  }

  /** Neither of the peer's last two nodes stays, so none has its last writes and revocations. */
  private static void checkNothingOldIsRevived(Placement was, Placement next, boolean dropsTokens) {
    checkNoEarlierNodeReturns(was, next, key -> isKnown(was, key));
    if (!dropsTokens) {
      throw new ConfigException(
          ("%s would come back on neither of its last two nodes, which alone know what has been"
                  + " revoked. Place it on one of them, or sign with --drop-tokens.")
              .formatted(was.peer()));
    }
  }

  private static void checkNoEarlierNodeReturns(
      Placement was, Placement next, Predicate<String> hasHeldIt) {
    for (Placement.Host host : next.hosts()) {
      String key = host.key();
      boolean isVouchedFor =
          next.history().completeCopies().stream()
              .anyMatch(
                  seen -> seen.key().equals(key) && seen.placementMillis() > was.signedAtMillis());
      if (hasHeldIt.test(key) && !isVouchedFor) {
        throw new ConfigException(
            ("%s would come back on neither of its last two nodes, but at %s, which it had left"
                    + " before. A folder that is left over there lacks the later writes. Place the"
                    + " peer on one of its last nodes. If that folder is deleted, or you mean to go"
                    + " on from it, sign with --survivor-is-complete and --drop-tokens.")
                .formatted(was.peer(), host.url()));
      }
    }
  }

  /** A removed peer's nodes may go on serving it, and its new copies wait only for those named. */
  private static void checkNoHolderIsForgotten(Placement was, Placement next) {
    forgottenHolders(was, next).forEach(host -> checkIsKnown(next, host.key(), host.url()));
  }

  /** The nodes that may be serving under one placement, and that a later one does not know of. */
  static List<Placement.Host> forgottenHolders(Placement was, Placement next) {
    if (next.moves().areAllOthersOff()) {
      return List.of();
    }
    var holders = new ArrayList<>(was.hosts());
    was.history().formerCopies().stream()
        .filter(copy -> !copy.isOff())
        .forEach(copy -> holders.add(copy.host()));
    holders.removeIf(host -> isKnown(next, host.key()));
    return holders;
  }

  /** The keys that one placement knows of and a later one does not, signed off or not. */
  static List<String> unlistedKeys(Placement was, Placement next) {
    return Stream.concat(
            was.hosts().stream(),
            was.history().formerCopies().stream().map(History.FormerCopy::host))
        .map(Placement.Host::key)
        .filter(key -> !isKnown(next, key))
        .toList();
  }

  private static boolean isKnown(Placement next, String key) {
    return next.names(key)
        || next.history().formerCopies().stream().anyMatch(copy -> copy.host().key().equals(key));
  }

  private static void checkIsKnown(Placement next, String key, String where) {
    if (!isKnown(next, key)) {
      throw new ConfigException(
          ("%s may have been held at %s before, and that node may still answer for it. This"
                  + " placement, from a new or restored folder, does not know of it. Make sure"
                  + " that the peer's former nodes are off, and sign with --former-is-off.")
              .formatted(next.peer(), where));
    }
  }

  /**
   * @param keys of the nodes that will hold the peer, the primary's first
   */
  private static Register.Move check(
      Placement was, Register.Move last, Placement next, List<String> keys) {
    checkOffMarksAreCurrent(was, next);
    String unfilled = isFilled(was, last.newcomer(), next) ? Placement.NOBODY : last.newcomer();
    List<String> complete =
        keys.stream().filter(key -> was.names(key) && !key.equals(unfilled)).toList();
    if (complete.isEmpty()) {
      throw keys.contains(unfilled) ? tooSoon(was, unfilled) : bothAtOnce(was.peer());
    }
    if (keys.size() - complete.size() > 1) {
      throw keys.contains(unfilled) ? tooSoon(was, unfilled) : twoNewNodes(was.peer());
    }
    if (was.secondReplica() != null) {
      checkNoHolderIsForgotten(was, next);
      checkEveryWriteStays(was, next, complete);
    }
    checkNewOwnerSawTheSurvivor(was, next, keys);
    String primary = keys.getFirst();
    if (!dropsTokens(was, next) && !complete.contains(primary)) {
      checkTokensFollow(was, next, primary, unfilled);
      checkLastPrimaryWasMet(was, next, primary);
    }
    boolean primaryStays = primary.equals(was.primary().key());
    String newcomer =
        keys.stream().filter(key -> !complete.contains(key)).findAny().orElse(Placement.NOBODY);
    return new Register.Move(
        primaryStays ? last.primarySinceMillis() : next.signedAtMillis(),
        newcomer,
        primaryStays ? last.formerPrimary() : was.primary().key());
  }

  /** Each write is on the primary and on one of the two replicas. */
  private static void checkEveryWriteStays(Placement was, Placement next, List<String> complete) {
    boolean isVouchedFor =
        next.history()
            .completeCopies()
            .contains(new History.CompleteCopy(complete.getFirst(), next.signedAtMillis()));
    if (complete.size() == 1 && was.namesAsReplica(complete.getFirst()) && !isVouchedFor) {
      throw new ConfigException(
          ("%s would be left with one of its two replicas, which may lack writes that the other"
                  + " has. Keep the primary, or both replicas. If the rest are lost, sign with"
                  + " --survivor-is-complete.")
              .formatted(was.peer()));
    }
  }

  /** A new owner's folder does not know that a copy is leaving, so it has checked nothing. */
  private static void checkNewOwnerSawTheSurvivor(
      Placement was, Placement next, List<String> keys) {
    List<String> staying = keys.stream().filter(was::names).toList();
    if (!next.ownerKey().equals(was.ownerKey())
        && staying.size() == 1
        && next.history().completeCopies().stream()
            .noneMatch(copy -> staying.contains(copy.key()))) {
      throw tooSoon(was, staying.getFirst());
    }
  }

  private static long leftAtMillis(Placement was, String key) {
    return was.history().formerCopies().stream()
        .filter(copy -> copy.host().key().equals(key))
        .mapToLong(History.FormerCopy::leftAtMillis)
        .max()
        .orElse(0);
  }

  /**
   * The survivor would write without waiting for a node that may be serving. A mark that a
   * placement only repeats may be from a restored folder, or from a move that was given up.
   */
  private static void checkOffMarksAreCurrent(Placement was, Placement next) {
    if (next.moves().areAllOthersOff()) {
      return;
    }
    List<History.FormerCopy> inForce = was.history().formerCopies();
    for (History.FormerCopy copy : next.history().formerCopies()) {
      String key = copy.host().key();
      boolean mayServe =
          was.names(key)
              || inForce.stream()
                  .anyMatch(other -> !other.isOff() && other.host().key().equals(key));
      if (copy.isOff() && mayServe) {
        throw new ConfigException(
            ("this placement repeats an earlier word that the copy of %s at %s is off, but that"
                 + " word was never in force, or the node has held the peer since. If it is off"
                 + " now, sign with --former-is-off. If not, sign from a later folder; or first"
                 + " sign for the present two nodes, with --former-is-off only once all others are"
                 + " off, and then for the move.")
                .formatted(was.peer(), copy.host().url()));
      }
    }
  }

  private static boolean dropsTokens(Placement was, Placement next) {
    long before = was.history().tokensDroppedAtMillis();
    long now = next.history().tokensDroppedAtMillis();
    if (now < before) {
      throw new ConfigException(
          ("the owner of %s has dropped its tokens before, and this placement, from a new or"
                  + " restored folder, would bring them back; sign it again with --drop-tokens")
              .formatted(was.peer()));
    }
    return now > before;
  }

  /** A primary takes its tokens only from a list whose signer the owner names. */
  private static void checkTokensFollow(
      Placement was, Placement next, String primary, String unfilled) {
    Set<String> signers = new HashSet<>(Set.of(was.primary().key()));
    if (was.primary().key().equals(unfilled)) {
      signers.addAll(was.history().formerPrimaries());
    }
    signers.remove(primary);
    History history = next.history();
    // A restored folder may go on with an earlier term of this primary, whose takeover is spent.
    boolean isEarlierTerm =
        !primary.equals(was.primary().key())
            && history.primarySinceMillis() > 0
            && history.primarySinceMillis() < was.signedAtMillis();
    // Without a placement of its own, a new key is refused for that reason.
    if (next.names(primary) && (isEarlierTerm || !history.formerPrimaries().containsAll(signers))) {
      throw new ConfigException(
          ("the new primary of %s could not take over its tokens, since this placement does not"
                  + " follow from the one in force. Have the owner first sign for the present two"
                  + " nodes, while they run, and then for the move; or say --drop-tokens.")
              .formatted(was.peer()));
    }
  }

  /**
   * A replica that never got the last placement can't tell the owner that its list is an earlier
   * primary's. Only the authority knows that this placement was in force.
   */
  private static void checkLastPrimaryWasMet(Placement was, Placement next, String primary) {
    History history = next.history();
    boolean wasNeverMet =
        history.completeCopies().stream()
            .filter(copy -> was.namesAsReplica(copy.key()))
            .anyMatch(copy -> copy.placementMillis() < was.history().primarySinceMillis());
    if (wasNeverMet
        && !was.names(primary)
        && !history.trustsEarlierPrimaries()
        && was.history().formerPrimaries().stream().anyMatch(former -> !former.equals(primary))) {
      throw new ConfigException(
          ("when this was signed, the replica of %s had not met the primary at %s, so the next one"
                  + " might have no tokens. If that primary never ran, sign again with"
                  + " --trust-earlier-primaries, and with --former-is-off once every former copy is"
                  + " off. Otherwise sign again once they have met, or say"
                  + " --drop-tokens.")
              .formatted(was.peer(), was.primary().url()));
    }
  }

  private static ConfigException bothAtOnce(String peer) {
    return new ConfigException(
        ("both nodes of %s would be new, and moving both copies at once would lose its facts;"
                + " change one, wait until it is serving, and then change the other")
            .formatted(peer));
  }

  private static ConfigException twoNewNodes(String peer) {
    return new ConfigException(
        "two nodes of %s would be new; add one, wait until it is serving, and then add the other"
            .formatted(peer));
  }

  private static ConfigException tooSoon(Placement was, String unfilled) {
    Placement.Host host = was.hosts().get(Math.max(0, was.keys().indexOf(unfilled)));
    return new ConfigException(
        ("%s would be left with the copy at %s, which has not been seen to have its facts and"
                + " tokens. Wait until that copy is serving, and have the owner sign again: `owner"
                + " place` asks it. An owner who can't reach it may say --survivor-is-complete.")
            .formatted(was.peer(), host.url()));
  }

  private static List<String> keysOf(Register register, Peer peer) {
    return peer.nodes().stream()
        .flatMap(id -> register.nodes().stream().filter(node -> node.address().id() == id))
        .map(Register.Node::key)
        .toList();
  }
}
