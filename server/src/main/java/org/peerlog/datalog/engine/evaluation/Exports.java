package org.peerlog.datalog.engine.evaluation;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.value.Value;

/**
 * Finds the plan that a call may run at a peer, or says why there is none.
 *
 * <p>Invariant: a call from another peer, or from an auditor's text, gets a plan only if both the
 * newest rules and those of its version export its relation to that caller. Rows that were removed
 * before a relation was first exported are thus never read. A call from another peer or from any
 * query's text must also fit the newest rules' modes.
 */
public final class Exports {
  private Exports() {}

  /** Makes this peer the query's origin, and returns the plan of the query's body. */
  public static Plan planQuery(PeerContext origin, Question question) {
    QueryContext query = origin.query;
    query.isOwners = question.isOwner();
    if (question.query().instance() instanceof Query.Instance instance) {
      query.subject = instance.subject();
    }
    query.ownReads = query.isOwners ? null : new OwnReads();
    query.textPlanner =
        origin.planner.forQuery(
            question.query(),
            origin.snapshot.currentProgram(),
            relation -> query.isOwners || isExportedTo(origin, relation, origin.peer()));
    return query.textPlanner.plan(question.query(), question.evidence());
  }

  /** The plan for a call that stays at its peer, or null if it is refused. */
  public static @Nullable Plan planOwnCall(PeerContext peer, Plan caller, Callee callee) {
    if (callee instanceof Callee.Inline inline) {
      return inline.plan();
    }
    if (callee instanceof Callee.Deferred deferred) {
      return deferred.plan();
    }
    if (!caller.source().isQueryText()) {
      return peer.planner.plan(callee.goal());
    }
    return callee instanceof Callee.OfQuery
        ? requireNonNull(peer.query.textPlanner).plan(callee.goal())
        : plan(peer, callee.goal(), restrictedCaller(peer, caller));
  }

  /**
   * The plan for a call from outside the peer's own rules, or null if it is refused.
   *
   * @param caller null if it may read private relations
   */
  public static @Nullable Plan plan(PeerContext peer, Goal goal, @Nullable Peer caller) {
    Plan plan = planForOutsider(peer, goal);
    return plan == null
            || caller == null
            || isPublic(peer, plan)
            || isExportedTo(peer, goal.relation(), caller)
        ? plan
        : null;
  }

  /**
   * A tail call passes on another peer's return address, which is then sent the answers. So it must
   * be let in as the caller is. Null if it is.
   *
   * @throws FaultException if that peer is not at that node, as when it has only just moved there
   */
  public static @Nullable Missing refusalOfAddress(PeerContext peer, Goal goal, ReturnAddress to) {
    if (!(peer.query.directory.peer(to.peer()) instanceof Peer reader
        && reader.livesOn(to.node()))) {
      throw new FaultException(new FaultCause.Outdated(peer.id()));
    }
    return reader.id() == peer.id() || isExportedTo(peer, goal.relation(), reader)
        ? null
        : peer.missing(
            Missing.Reason.DENIED,
            "it does not export %s to %s, whose rule would get the answers"
                .formatted(
                    ProgramExtension.installed().writtenName(goal.relation()), reader.name()));
  }

  /** Null unless any peer at all may call the goal. */
  public static @Nullable Plan planIfPublic(PeerContext peer, Goal goal) {
    return planForOutsider(peer, goal) instanceof Plan plan && isPublic(peer, plan) ? plan : null;
  }

  /** Null too if the peer's rules are too costly to plan, for which it is given up. */
  public static @Nullable Plan planIfPublicAndAffordable(PeerContext peer, Goal goal) {
    return planIfAffordable(peer, goal, null);
  }

  /**
   * The same, but for what that peer may call.
   *
   * @param caller null for any peer at all
   */
  public static @Nullable Plan planIfAffordable(
      PeerContext peer, Goal goal, @Nullable Peer caller) {
    try {
      if (peer.isOutOfFuel()) {
        return null;
      }
      return caller == null ? planIfPublic(peer, goal) : plan(peer, goal, caller);
    } catch (MemoryLimitException e) {
      peer.giveUp(e);
      return null;
    }
  }

  /** Whether the newer rules may refuse a call from another peer that the older ones allow. */
  public static boolean isNarrowed(String relation, Program older, Program newer) {
    if (!(older.callable(relation) instanceof Relation was)
        || was.export() instanceof Export.Private) {
      return false;
    }
    if (ProgramExtension.installed().allowedBy(relation, older).equals(relation)
        && !ProgramExtension.installed().allowedBy(relation, newer).equals(relation)) {
      return true;
    }
    return !(newer.callable(relation) instanceof Relation now
        && (now.export() instanceof Export.Public || now.export().equals(was.export()))
        && (now.modes().equals(Modes.ANY)
            || newer.modes(relation, was.arity()).equals(was.modes())));
  }

  /** Says why {@link #planOwnCall} gave null. */
  public static Missing refusalOfOwnCall(PeerContext peer, Plan caller, Goal goal) {
    return refusal(peer, goal, restrictedCaller(peer, caller));
  }

  /** Says why {@link #plan} gave null. */
  public static Missing refusal(PeerContext peer, Goal goal, @Nullable Peer caller) {
    Program current = peer.snapshot.currentProgram();
    for (String relation : ProgramExtension.installed().neededExports(goal.relation())) {
      if (caller == null || isExportedTo(peer, relation, caller)) {
        continue;
      }
      if (doubted(peer, caller) instanceof Peer reader
          && isExported(peer, relation, export -> export instanceof Export.To)) {
        return peer.missing(
            Missing.Reason.DENIED,
            "its node has not accepted the new owner's key of " + reader.name());
      }
      return current.relation(relation) == null
              && peer.snapshot.program().relation(relation) == null
          ? peer.missing(Missing.Reason.UNKNOWN_RELATION, lackOf(relation, caller, peer.query))
          : peer.missing(
              Missing.Reason.DENIED,
              "it does not export %s to a call from %s in a query asked at %s%s"
                  .formatted(
                      relation,
                      caller.name(),
                      peer.query.origin.name(),
                      hasCurrentRules(peer) ? "" : ", or did not at that version"));
    }
    return peer.planner.modeRefusal(goal, current) instanceof String why
        ? peer.missing(Missing.Reason.NO_MODE, why)
        : peer.missing(
            Missing.Reason.UNKNOWN_RELATION,
            "it has no relation %s with %d columns"
                .formatted(goal.relation(), goal.adornment().arity()));
  }

  /** For a call to a name that no member has. The name is left out if it is a private value. */
  public static Missing unknownPeer(PeerContext peer, Plan caller, Goal goal, String name) {
    return caller.source().isQueryText()
            || peer.isAskedByOwner()
            || peer.secrets()
                .toOrigin(relation -> isExportedTo(peer, relation, peer.query.origin))
                .showsCalleeOf(
                    ProgramExtension.installed().writtenNames(caller.goal().relation()),
                    ProgramExtension.installed().writtenName(goal.relation()))
        ? new Missing(
            name,
            Missing.Reason.UNKNOWN_PEER,
            "a call at " + peer.name() + " names it, but it is not in the directory")
        : peer.missing(
            Missing.Reason.UNKNOWN_PEER,
            "its rules call a name that is not in the directory, and only its owner may see which");
  }

  /** The caller chose that name, and could make it say anything, so a third peer is named first. */
  private static String lackOf(String relation, Peer caller, QueryContext query) {
    return caller.id() == query.origin.id()
        ? "it has no relation " + relation
        : "a call from %s names a relation that it lacks: %s".formatted(caller.name(), relation);
  }

  /** Whether anybody may read what the plan gives. */
  public static boolean isPublic(PeerContext peer, Plan plan) {
    return (hasCurrentRules(peer) || plan.source().isQueryText())
        ? plan.isPublic()
        : isPublic(peer, plan.goal().relation());
  }

  /** Whether any peer may make that call, by exports and by modes. It makes no plan. */
  public static boolean isOpenToAll(PeerContext peer, Goal goal) {
    return isPublic(peer, goal.relation())
        && peer.planner.modeRefusal(goal, peer.snapshot.currentProgram()) == null;
  }

  public static boolean isPublic(PeerContext peer, String relation) {
    return isExported(peer, relation, export -> export instanceof Export.Public);
  }

  static boolean isExportedTo(PeerContext peer, String relation, Peer caller) {
    return isExported(
        peer,
        relation,
        export ->
            export.admits(peer.name(), peer.query.origin.name(), caller.name())
                && (export instanceof Export.Public || doubted(peer, caller) == null));
  }

  /** An export names a member, and must not pass to whoever is given that name later. */
  private static @Nullable Peer doubted(PeerContext peer, Peer caller) {
    for (Peer reader : List.of(peer.query.origin, caller)) {
      if (reader.id() != peer.id() && peer.query.directory.hasUnknownOwner(reader)) {
        return reader;
      }
    }
    return null;
  }

  private static boolean isExported(PeerContext peer, String relation, Predicate<Export> test) {
    return peer.snapshot.currentProgram().exportsSince(peer.snapshot.program(), relation, test);
  }

  /** The plan of a call, if it stays at its peer and needs no table. */
  static @Nullable Plan inlinePlan(PeerContext peer, Plan caller, Target target, Value[] frame) {
    if (target.local() != null) {
      return target.local().plan();
    }
    return target.arguments().last(frame).equals(peer.name())
            && planOwnCall(peer, caller, target.callee()) instanceof Plan plan
            && plan.isSelfContained()
        ? plan
        : null;
  }

  private static @Nullable Plan planForOutsider(PeerContext peer, Goal goal) {
    if (hasCurrentRules(peer)) {
      return peer.planner.plan(goal);
    }
    Program current = peer.snapshot.currentProgram();
    String own = ProgramExtension.installed().answering(goal.relation(), peer.snapshot.program());
    peer.isNarrowed |= !ProgramExtension.installed().allowedBy(own, current).equals(own);
    return peer.planner.planForOutsider(goal, current);
  }

  private static boolean hasCurrentRules(PeerContext peer) {
    return peer.snapshot.program().equals(peer.snapshot.currentProgram());
  }

  /** A peer's own rules may call anything there, as may its owner. An auditor's text may not. */
  private static @Nullable Peer restrictedCaller(PeerContext peer, Plan caller) {
    return caller.source().isQueryText() && !peer.query.isOwners ? peer.peer() : null;
  }
}
