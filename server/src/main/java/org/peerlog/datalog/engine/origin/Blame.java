package org.peerlog.datalog.engine.origin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.transport.Releases;
import org.peerlog.datalog.value.Value;

/**
 * Whom an incomplete verdict names, and in what words.
 *
 * <p>The rule: at the deadline, each peer that was called and still owes an answer is named, with
 * its present reason, and no other. {@link Debts} says who they are.
 *
 * <p>Invariant: a member's entry has only the origin's words or those of its own nodes. If it rests
 * on the word of any other node, it says which.
 */
final class Blame {
  /** Of the peers on a node that is named as a witness. */
  private static final int MOST_PEERS_NAMED = 4;

  private final CoordinatorContext context;
  private final long query;
  private final Peer origin;
  private final int originPeer;
  private final RoutePlanner routePlanner;

  /** It has the names of peers that are removed while the query runs. */
  private final Directory firstDirectory;

  final Debts debts = new Debts();

  /** What earlier attempts were told that waiting will not change, such as a denial. */
  private MissingPeers refusals = new MissingPeers();

  Blame(CoordinatorContext context, long query, Peer origin, RoutePlanner routePlanner) {
    this.routePlanner = routePlanner;
    this.context = context;
    this.query = query;
    firstDirectory = context.directory();
    this.origin = origin;
    originPeer = origin.id();
  }

  /** Keeps what an attempt has found out, since the deadline may pass before another finds it. */
  void carryOver(Attempt attempt) {
    debts.carryOver(attempt, context.nowMillis());
    if (attempt.isSettled()) {
      refusals = new MissingPeers();
    }
    for (Missing each : attempt.missing()) {
      // A call that fitted no mode is tried again as it was written.
      if (!isAbsence(each) && (attempt.isAsWritten || each.reason() != Missing.Reason.NO_MODE)) {
        refusals.add(each);
      }
    }
  }

  List<Peer> calledPeers() {
    Directory directory = context.directory();
    return debts.calledPeers().flatMap(id -> Stream.ofNullable(directory.peer(id))).toList();
  }

  long memoryBytes() {
    return debts.memoryBytes() + refusals.memoryBytes();
  }

  /** What the verdict may say of a failure that a site has reported. */
  Missing reported(Missing failure, int reporter, Route route) {
    Peer peer = context.directory().peer(Value.of(failure.peer()));
    if (peer != null && failure.isUnreachable() && route.nodeOf(peer) == Route.NOWHERE) {
      return unreachable(peer);
    }
    if (peer == null || isTrusted(reporter, peer)) {
      return attribute(failure, reporter);
    }
    return attribute(new Missing(failure.peer(), failure.reason(), "not confirmed"), reporter);
  }

  /** Names the reporter, unless that is the origin or one of the peer's own nodes. */
  Missing attribute(Missing missing, int reporter) {
    Directory directory = context.directory();
    if (isTrusted(reporter, directory.peer(Value.of(missing.peer())))) {
      return missing;
    }
    String detail =
        "according to node %s, of %s: %s"
            .formatted(
                directory.node(reporter) instanceof NodeAddress node ? node.name() : "#" + reporter,
                directory.peers().stream()
                    .filter(peer -> peer.livesOn(reporter))
                    .limit(MOST_PEERS_NAMED)
                    .map(Peer::name)
                    .toList(),
                missing.detail());
    return new Missing(missing.peer(), missing.reason(), detail);
  }

  /** The failures, of this attempt or an earlier one, that are not debts. */
  List<Missing> refusals(@Nullable Attempt attempt) {
    var all = new MissingPeers();
    refusals.toList().forEach(all::add);
    if (attempt != null) {
      attempt.missing().stream().filter(each -> !isAbsence(each)).forEach(all::add);
    }
    return all.toList();
  }

  /** Never empty: if no other peer is at fault, the origin is. */
  List<Missing> atDeadline(@Nullable Attempt attempt) {
    List<Missing> missing = new ArrayList<>(refusals(attempt));
    missing.addAll(owing(attempt, /* isForVerdict= */ true));
    return missing.isEmpty() ? List.of(late(originPeer)) : missing;
  }

  /** The peers that the query lacks so far, and that may still answer. */
  List<Wait> waits(@Nullable Attempt attempt) {
    return owing(attempt, /* isForVerdict= */ false).stream()
        .filter(each -> each.isUnreachable() || each.reason() == Missing.Reason.DEADLINE)
        .map(
            each ->
                new Wait(
                    each.peer(), each.isUnreachable() ? Wait.Reason.UNREACHABLE : Wait.Reason.SLOW))
        .toList();
  }

  /** For those of the names in {@code as_of} that the directory lacks. */
  List<Missing> unknownAmong(Collection<String> names) {
    var unknown = new MissingPeers();
    Directory directory = context.directory();
    for (String name : names) {
      if (directory.peer(Value.of(name)) == null) {
        String detail = "as_of names it, but it is not in the directory of " + nameOf(originPeer);
        unknown.add(new Missing(name, Missing.Reason.UNKNOWN_PEER, detail));
      }
    }
    return unknown.toList();
  }

  Missing originStopped() {
    return new Missing(
        nameOf(originPeer),
        Missing.Reason.UNREACHABLE,
        "this copy has stopped serving; ask the other");
  }

  Missing restored(int peer) {
    return Missing.otherHistory(nameOf(peer));
  }

  Missing firstVersionLost(int peer) {
    return new Missing(
        nameOf(peer),
        Missing.Reason.VERSION_GONE,
        "a fault lost the version that it first had for this query, and it has been written since;"
            + " ask again");
  }

  /** A row does not show whose word it rests on, so a peer is named only on its own word. */
  Missing retracted(OptionalInt narrowedPeer) {
    if (narrowedPeer.isPresent()) {
      return new Missing(
          nameOf(narrowedPeer.getAsInt()),
          Missing.Reason.DENIED,
          "it changed its exports while the query ran; ask again");
    }
    return new Missing(
        nameOf(originPeer),
        Missing.Reason.EVALUATION_ERROR,
        "some member answered differently when it was asked again at the same version");
  }

  Missing outOfMemory(int peer, boolean isTooLargeAlone) {
    return isTooLargeAlone
        ? new Missing(
            nameOf(peer),
            Missing.Reason.LIMIT,
            "the query needs more memory than one query may have there; bind more of its arguments")
        : new Missing(nameOf(peer), Missing.Reason.BUSY, "other requests need its node's memory");
  }

  Missing internalError(int peer) {
    return new Missing(
        nameOf(peer),
        Missing.Reason.EVALUATION_ERROR,
        "an internal error; see that node's log for query " + HexFormat.of().toHexDigits(query));
  }

  boolean wasListed(int peer) {
    return firstDirectory.peer(peer) != null;
  }

  String nameOf(int peer) {
    if (peer == originPeer) {
      return origin.name().toString(); // A dismissed node's directory lacks it.
    }
    Peer known =
        context.directory().peer(peer) instanceof Peer listed ? listed : firstDirectory.peer(peer);
    return known != null ? known.name().toString() : "#" + peer;
  }

  private boolean isAbsence(Missing missing) {
    return missing.isUnreachable() && context.directory().peer(Value.of(missing.peer())) != null;
  }

  private List<Missing> owing(@Nullable Attempt attempt, boolean isForVerdict) {
    List<Missing> owing = new ArrayList<>();
    List<Missing> incidental = new ArrayList<>(0);
    for (Debt debt : debts.all(attempt, context.nowMillis(), isForVerdict)) {
      Missing missing = presentReason(debt);
      (debt.isIncidental() && !missing.isUnreachable() ? incidental : owing).add(missing);
    }
    return owing.isEmpty() ? incidental : owing;
  }

  /** A node may be up long before its copy serves, so only a copy's own word ends an absence. */
  private Missing presentReason(Debt debt) {
    if (context.directory().peer(debt.peer()) instanceof Peer peer) {
      boolean isOutOfReach = peer.nodes().stream().allMatch(node -> isOutOfReach(debt, peer, node));
      if (debt.absence() instanceof Missing absence) {
        if (isOutOfReach || !debts.hasReturned(peer.id())) {
          return absence;
        }
        String detail = "it could not be reached for a time, and came back too late to finish";
        return attribute(
            new Missing(absence.peer(), Missing.Reason.DEADLINE, detail), debt.witness());
      }
      if (isOutOfReach) {
        return unreachable(peer);
      }
    } else if (firstDirectory.peer(debt.peer()) != null) {
      String detail = "it was removed from the directory while the query ran";
      return new Missing(nameOf(debt.peer()), Missing.Reason.UNKNOWN_PEER, detail);
    }
    return attribute(late(debt.peer()), debt.witness());
  }

  private boolean isOutOfReach(Debt debt, Peer peer, int node) {
    return context.health().isDown(node, context.nowMillis())
        || routePlanner.isUnavailable(peer.id(), node)
        || (!debt.isOwnWork() && routePlanner.isCutOff(node, context.nowMillis()));
  }

  private boolean isTrusted(int reporter, @Nullable Peer about) {
    return reporter == context.node() || (about != null && about.livesOn(reporter));
  }

  /** For a peer that the origin itself finds no way to. */
  private Missing unreachable(Peer peer) {
    Missing missing = Missing.unreachable(peer);
    if (peer.nodes().stream().anyMatch(routePlanner::lacksOriginAt)) {
      missing =
          new Missing(
              missing.peer(),
              missing.reason(),
              "its directory does not list %s yet, or differs on a move; both need the current one"
                  .formatted(nameOf(originPeer)));
    }
    if (whoMustUpgrade(peer).orElse(null) instanceof String upgrade) {
      missing = new Missing(missing.peer(), missing.reason(), missing.detail() + "; " + upgrade);
    }
    IntStream witnesses = peer.nodes().stream().flatMapToInt(routePlanner::witnessesAgainst);
    for (int witness : witnesses.distinct().toArray()) {
      missing = attribute(missing, witness);
    }
    return missing;
  }

  /** A copy may share no wire version with the origin, or with a node that had to call it. */
  private Optional<String> whoMustUpgrade(Peer peer) {
    Releases releases = context.links().releases();
    Directory directory = context.directory();
    var clauses = new StringJoiner("; ");
    for (int copy : peer.nodes()) {
      IntStream.concat(IntStream.of(context.node()), routePlanner.witnessesAgainst(copy))
          .mapToObj(caller -> releases.whoMustUpgrade(directory, caller, copy))
          .flatMap(Optional::stream)
          .findFirst()
          .ifPresent(clauses::add);
    }
    return Optional.of(clauses.toString()).filter(text -> !text.isEmpty());
  }

  private Missing late(int peer) {
    return new Missing(
        nameOf(peer), Missing.Reason.DEADLINE, "it had not finished when the deadline passed");
  }
}
