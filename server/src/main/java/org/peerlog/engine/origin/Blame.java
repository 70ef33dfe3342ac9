package org.peerlog.engine.origin;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Wait;
import org.peerlog.value.Value;

/** Whom an incomplete verdict names, and in what words, for the faults that the origin sees. */
final class Blame {
  private final CoordinatorContext context;
  private final long query;
  private final int originPeer;

  /** From the last attempt that ran to its end, if that lacked a peer that may yet come back. */
  private List<Missing> absent = List.of();

  Blame(CoordinatorContext context, long query, int originPeer) {
    this.context = context;
    this.query = query;
    this.originPeer = originPeer;
  }

  /**
   * @param lacksOrigin whether a node said that the origin is not in its directory
   */
  void settledWithout(List<Missing> missing, IntPredicate lacksOrigin) {
    absent = missing.stream().map(each -> explain(each, lacksOrigin)).toList();
  }

  List<Missing> absent() {
    return absent;
  }

  boolean hasAbsentPeers() {
    return !absent.isEmpty();
  }

  /** A peer that is back is no longer named, unless its absence is all that made the query late. */
  void cameBack(String peer) {
    List<Missing> others =
        absent.stream().filter(each -> !each.isUnreachable() || !each.peer().equals(peer)).toList();
    if (others.stream().anyMatch(Missing::isUnreachable)) {
      absent = others;
    }
  }

  /** Never empty: if no other peer is at fault, the origin is. */
  List<Missing> atDeadline(@Nullable Attempt attempt) {
    List<Missing> missing = hasAbsentPeers() || attempt == null ? absent : unanswered(attempt);
    return missing.isEmpty() ? List.of(late(originPeer)) : missing;
  }

  /** The peers that the attempt lacks so far, and that may still answer. */
  List<Wait> waits(Attempt attempt) {
    return unanswered(attempt).stream()
        .filter(each -> each.isUnreachable() || each.reason() == Missing.Reason.DEADLINE)
        .map(
            each ->
                new Wait(
                    each.peer(), each.isUnreachable() ? Wait.Reason.UNREACHABLE : Wait.Reason.SLOW))
        .toList();
  }

  Missing originStopped() {
    return new Missing(
        nameOf(originPeer),
        Missing.Reason.UNREACHABLE,
        "this copy has stopped serving; ask the other");
  }

  Missing tooBig(int peer) {
    return new Missing(
        nameOf(peer),
        Missing.Reason.LIMIT,
        "the query needs more memory than one query may have there; bind more of its arguments");
  }

  Missing internalError(int peer) {
    return new Missing(
        nameOf(peer),
        Missing.Reason.EVALUATION_ERROR,
        "an internal error; see that node's log for query " + HexFormat.of().toHexDigits(query));
  }

  String nameOf(int peer) {
    return context.directory().peer(peer) instanceof Peer known
        ? known.name().toString()
        : "#" + peer;
  }

  private List<Missing> unanswered(Attempt attempt) {
    List<Missing> missing = new ArrayList<>(attempt.missing());
    for (int id : attempt.awaitedPeers()) {
      missing.add(
          context.directory().peer(id) instanceof Peer peer
                  && context.health().isDown(peer, context.nowMillis())
              ? Missing.unreachable(peer)
              : late(id));
    }
    return missing;
  }

  private Missing explain(Missing missing, IntPredicate lacksOrigin) {
    if (missing.isUnreachable()
        && context.directory().peer(Value.of(missing.peer())) instanceof Peer peer
        && (lacksOrigin.test(peer.primary()) || lacksOrigin.test(peer.replica()))) {
      return new Missing(
          missing.peer(),
          missing.reason(),
          "its directory does not list %s yet; it needs the current one"
              .formatted(nameOf(originPeer)));
    }
    return missing;
  }

  private Missing late(int peer) {
    return new Missing(
        nameOf(peer), Missing.Reason.DEADLINE, "it had not finished when the deadline passed");
  }
}
