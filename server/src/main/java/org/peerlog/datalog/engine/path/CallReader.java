package org.peerlog.datalog.engine.path;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.value.Date;

/**
 * Reads subgoals' tail calls for mappings and probes, and tells the disclosure log.
 *
 * <p>Invariant: it reads only what any member could call, at a peer that takes part in paths.
 */
final class CallReader {
  private static final long LOG_MILLIS = 10_000;

  private final PathSettings settings;
  private final MappingContext context;
  private final Map<Logged, Long> unlogged = new LinkedHashMap<>();
  private long logAt = Long.MAX_VALUE;
  private int fuel;

  private record Logged(Peer peer, Peer caller, String relation) {}

  CallReader(PathSettings settings, MappingContext context) {
    this.settings = settings;
    this.context = context;
  }

  /** Whether the peer's paths are learnt here. */
  boolean learnsFor(Peer peer) {
    return peer.primary() == context.node() && settings.includes(peer);
  }

  /** The peer that a call is for, or null unless it is served here and its goal takes part. */
  @Nullable PeerContext open(Call call, Date today) {
    return context.directory().peer(call.peer()) instanceof Peer peer
            && learnsFor(peer)
            && context.open(peer, today) instanceof PeerContext at
            && Exports.isOpenToAll(at, call.goal())
        ? at
        : null;
  }

  /**
   * The calls that leave the peer, but for those to silent nodes, whose replies would never come.
   *
   * @param caller null if the peer asks by itself, which discloses nothing
   * @param most with so many, more may be missing
   * @param descends see {@link TailCalls#of}
   */
  Set<Call> calleesOf(
      PeerContext at, Call call, @Nullable Peer caller, int most, boolean descends) {
    if (!(TailCalls.of(at, call, most, descends) instanceof TailCalls calls)) {
      return Set.of();
    }
    fuel += calls.fuel();
    if (caller != null) {
      String relation = ProgramExtension.installed().writtenName(call.goal().relation());
      unlogged.merge(new Logged(at.peer(), caller, relation), 1L, Long::sum);
      logAt = Math.min(logAt, context.nowMillis() + LOG_MILLIS);
    }
    calls.leaving().removeIf(callee -> !isReachable(callee));
    return calls.leaving();
  }

  /** What reading has cost since the last time. */
  int takeFuel() {
    int spent = fuel;
    fuel = 0;
    return spent;
  }

  long logAt() {
    return logAt;
  }

  /** Logs the reads so far, if that is due by this time. */
  void logIfDue(long millis) {
    if (logAt <= millis) {
      unlogged.forEach((each, reads) -> context.record(disclosure(each, reads)));
      unlogged.clear();
      logAt = Long.MAX_VALUE;
    }
  }

  private static Disclosures.Disclosure disclosure(Logged of, long reads) {
    return new Disclosures.Disclosure(
        0, of.peer, 0, of.caller, of.caller, Mapper.ASKER, of.relation, reads, 0);
  }

  private boolean isReachable(Call callee) {
    return context.directory().peer(callee.peer()) instanceof Peer peer
        && context.canSendTo(peer.primary());
  }
}
