package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.api.LoadListener;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.Terms;

/** Makes each of a query's attempts: its route, its terms, and the walk that it goes on with. */
final class AttemptFactory {
  private final CoordinatorContext context;
  private final Question question;
  private final LoadListener load;
  private final Attempt.Shared shared;
  private final VersionKeepers keepers;
  private final FaultHistory faults;
  private final TriedRoutes triedRoutes;

  /** Null once the query has had to give up its walk. */
  private @Nullable WalkSubgoals subgoals;

  /** Of the last attempt that had one, until its last rows have been made. */
  private @Nullable PulledWalk lastWalk;

  /** The directory by which the latest attempt turned names into numbers. */
  private Directory pinnedUnder;

  /** A site has lost its tables or read another version, so pins must now travel in the terms. */
  private boolean sawInconsistency;

  /** Set once a call has fitted no mode, which may be the doing of a peer's planner. */
  private boolean asWritten;

  record Next(Attempt attempt, Pinning pinning) {}

  AttemptFactory(
      CoordinatorContext context,
      Question question,
      LoadListener load,
      Attempt.Shared shared,
      VersionKeepers keepers,
      FaultHistory faults,
      TriedRoutes triedRoutes) {
    this.context = context;
    this.question = question;
    this.load = load;
    this.shared = shared;
    this.keepers = keepers;
    this.faults = faults;
    this.triedRoutes = triedRoutes;
    subgoals = new WalkSubgoals(shared.memory());
    pinnedUnder = context.directory();
  }

  Next next(Route route, int attempts, long now) {
    Directory directory = context.directory();
    keepers.holdVersionsOfMoved(pinnedUnder, directory);
    if (subgoals != null
        && !directory.equals(pinnedUnder)
        && !directory.keepsPlacesOf(pinnedUnder)) {
      // A subgoal's peer may have left, or have come back under another number.
      replaceWalk(new WalkSubgoals(shared.memory()));
    }
    pinnedUnder = directory;
    List<Message.Version> seen = shared.results().versionsToPin(directory);
    var pinning = Pinning.of(question, seen, !sawInconsistency, route, directory);
    long allowedMillis = question.waited().plus(question.timeLeft()).toMillis();
    IntSet directPeers = subgoals == null ? IntSet.of() : subgoals.leaveRefusersToCallers();
    int busyPercent = load.expectsLoad() ? 100 : context.load();
    var terms =
        new Terms(
            context.freshId() << Byte.SIZE | (attempts & 0xFF),
            route,
            question.token(),
            allowedMillis,
            question.today(),
            pinning.inTerms(),
            asWritten,
            faults.mayRelay(),
            context.directory().offCopiesDigest(),
            triedRoutes.hasAbandoned() || shared.results().hasCheckedVersions(),
            context
                .pullPolicy()
                .choose(busyPercent, directory.nodes().size(), now)
                .withDirect(directPeers));
    return new Next(new Attempt(context, shared, terms, subgoals), pinning);
  }

  Directory pinnedUnder() {
    return pinnedUnder;
  }

  void pinInTerms() {
    sawInconsistency = true;
  }

  void noteWalkOf(Attempt attempt) {
    lastWalk = attempt.walk() == null ? lastWalk : attempt.walk();
  }

  /** Returns whether the attempt has shown that the query must be asked in another way. */
  boolean changePlanAfter(Attempt attempt) {
    if (attempt.hasAbandonedWalk() || (!asWritten && attempt.hasModeRefusal())) {
      asWritten |= attempt.hasModeRefusal();
      replaceWalk(
          subgoals == null || attempt.hasAbandonedWalk()
              ? null
              : new WalkSubgoals(shared.memory()));
      return true;
    }
    return attempt.awaitsTrueCallers();
  }

  /** The listener has discarded its rows. */
  void beginWalkAfresh() {
    dropWalk();
    replaceWalk(subgoals == null ? null : new WalkSubgoals(shared.memory()));
  }

  private void replaceWalk(@Nullable WalkSubgoals next) {
    concludeWalk();
    subgoals = next;
    shared.results().forgetWalk();
  }

  void concludeWalk() {
    if (lastWalk instanceof PulledWalk walk) {
      lastWalk = null;
      walk.makeOwnRowsOfUnanswered();
    }
  }

  /** Its last rows will not be made. */
  void dropWalk() {
    lastWalk = null;
  }
}
