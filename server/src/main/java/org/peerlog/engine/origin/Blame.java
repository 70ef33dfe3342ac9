package org.peerlog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;

/** Whom an incomplete verdict names, and in what words, for the faults that the origin sees. */
final class Blame {
  private final CoordinatorContext office;
  private final long query;
  private final int originPeer;

  Blame(CoordinatorContext office, long query, int originPeer) {
    this.office = office;
    this.query = query;
    this.originPeer = originPeer;
  }

  /** Never empty: if no other peer is at fault, the origin is. */
  List<Missing> atDeadline(@Nullable Attempt attempt) {
    List<Missing> missing = new ArrayList<>(attempt == null ? List.of() : attempt.missing());
    IntSet debtors = attempt == null ? IntSet.of() : attempt.debtors();
    debtors.forEach(
        id ->
            missing.add(
                office.directory().peer(id) instanceof Peer peer
                        && office.health().isDown(peer, office.nowMillis())
                    ? Missing.unreachable(peer)
                    : late(id)));
    return missing.isEmpty() ? List.of(late(originPeer)) : missing;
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
    return office.directory().peer(peer) instanceof Peer known
        ? known.name().toString()
        : "#" + peer;
  }

  private Missing late(int peer) {
    return new Missing(
        nameOf(peer), Missing.Reason.DEADLINE, "it had not finished when the deadline passed");
  }
}
