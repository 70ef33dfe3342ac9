package org.peerlog.datalog.engine.origin;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.origin.RetryPolicy.Effect;
import org.peerlog.datalog.engine.wire.FaultCause;

/** What the faults that sites have reported mean for a query's later attempts, and its verdict. */
final class FaultHistory {
  private final CoordinatorContext context;
  private final Peer asked;
  private final RoutePlanner routePlanner;
  private final Blame blame;
  private int outdatedSites;

  /**
   * Cleared once a sealed batch could not be opened. Hundreds of nodes may hold a stale key for a
   * node that has restarted, and an attempt would find only one of them.
   */
  private boolean mayRelay = true;

  /** Set once a site has lost its memory for others' sake. Then load is why the query is late. */
  private @Nullable Missing lastCrowdedOut;

  private int memoryPauses;

  FaultHistory(CoordinatorContext context, Peer asked, RoutePlanner routePlanner, Blame blame) {
    this.context = context;
    this.asked = asked;
    this.routePlanner = routePlanner;
    this.blame = blame;
  }

  boolean mayRelay() {
    return mayRelay;
  }

  int memoryPauses() {
    return memoryPauses;
  }

  /** Only after a site has lost its memory. */
  Missing crowdedOut() {
    return requireNonNull(lastCrowdedOut);
  }

  /** An attempt has had all the memory that it needed. */
  void attemptSettled() {
    lastCrowdedOut = null;
  }

  /** Notes what later attempts must avoid, on that node's word. */
  Effect learnFrom(Attempt attempt, int reporter, FaultCause cause, long now) {
    boolean isHere = reporter == context.node();
    switch (cause) {
      case FaultCause.LinkSilent(int node) -> {
        probeUnlessSilent(node);
        if (!context.health().isSilent(node) && attempt.hasOutstanding(reporter, node)) {
          routePlanner.cutOff(reporter, node, now + NodeHealth.LASTING_MILLIS);
        }
      }
      case FaultCause.LinkLost(int node) -> {
        probeUnlessSilent(node);
        if (!context.health().isDown(node, now)) {
          routePlanner.cutOff(reporter, node, now);
          routePlanner.linkLost(reporter, node, now);
        }
      }
      case FaultCause.StaleKey(int node) -> {
        mayRelay = false;
        probeUnlessSilent(node);
        if (!context.health().isDown(node, now)) {
          routePlanner.linkLost(reporter, node, now);
        }
      }
      case FaultCause.CopyUnavailable(int peer) -> {
        if (peer != asked.id() || !isHere) {
          return routePlanner.copyUnavailable(peer, reporter, now) ? Effect.NEW_ROUTE : Effect.NONE;
        }
        // If it serves, only the query's version has gone, and the next attempt will say so.
        return context.latest(asked) == null ? Effect.ORIGIN_STOPPED : Effect.NONE;
      }
      case FaultCause.OriginUnknown(int node) -> {
        if (!holdsOrigin()) {
          return Effect.ORIGIN_STOPPED;
        }
        boolean hasOwnDirectoryChanged = isHere && node == reporter;
        if (!hasOwnDirectoryChanged && routePlanner.lacksOrigin(node, reporter)) {
          return Effect.NEW_ROUTE;
        }
      }
      case FaultCause.Outdated _ -> {
        // Such changes are rare, so a node that keeps saying so is avoided, and in the end named.
        if (++outdatedSites > RetryPolicy.PROMPT_ATTEMPTS && !isHere) {
          routePlanner.linkLost(context.node(), reporter, now);
        }
      }
      case FaultCause.NodeFull(int peer) -> {
        lastCrowdedOut = blame.attribute(blame.outOfMemory(peer, false), reporter);
        memoryPauses++;
      }
      case FaultCause.TooBig _, FaultCause.Bug _ -> {}
    }
    return Effect.NONE;
  }

  /** If the query has lost its memory, then that, and not any peer, is why it is late. */
  List<Missing> missingAtDeadline(@Nullable Attempt attempt) {
    List<Missing> missing = blame.atDeadline(attempt);
    if (lastCrowdedOut == null) {
      return missing;
    }
    Stream<Missing> others =
        missing.stream().filter(each -> each.reason() != Missing.Reason.DEADLINE);
    return Stream.concat(Stream.of(lastCrowdedOut), others).toList();
  }

  private boolean holdsOrigin() {
    return context.directory().peer(asked.id()) instanceof Peer origin
        && origin.livesOn(context.node());
  }

  /**
   * Others may always find a dead node before this ledger stalls. The origin must see for itself,
   * or it would try one link to that node after another.
   */
  private void probeUnlessSilent(int node) {
    if (node != context.node() && !context.health().isSilent(node)) {
      context.links().probe(node);
    }
  }
}
