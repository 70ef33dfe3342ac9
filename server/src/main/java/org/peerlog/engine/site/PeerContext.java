package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Index;
import org.peerlog.language.ast.Relation;
import org.peerlog.plan.Continuation;
import org.peerlog.plan.Goal;
import org.peerlog.plan.Plan;
import org.peerlog.plan.compiler.Planner;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.store.UnreadableException;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/** One peer's part in an attempt: its pinned snapshot, and its tables. */
final class PeerContext {
  /** A lookup costs about as much as this many rows. */
  private static final int LOOKUP_FUEL = 4;

  final Site site;
  final Peer peer;
  final int id;
  final Text name;
  final Snapshot snapshot;
  final Planner planner;

  private final boolean hasCurrentRules;
  private @Nullable SubgoalTable newestTable;
  private @Nullable Plan lastPlan;
  private @Nullable Map<Plan, InlineMemo> memos;
  private @Nullable ContinuationRunner shortcut;

  private boolean reported = true;
  private long factsRead;
  private long tuplesShipped;

  PeerContext(Site site, Peer peer, Snapshot snapshot, Planner planner) {
    this.site = site;
    this.peer = peer;
    this.id = peer.id();
    this.name = peer.name();
    this.snapshot = snapshot;
    this.planner = planner;
    this.hasCurrentRules = snapshot.program().equals(snapshot.currentProgram());
    touch();
  }

  /**
   * The table at the level below these negations. It keeps the first chain of them that it is
   * given, since any one will do.
   */
  SubgoalTable table(Plan plan, LongList negated) {
    for (SubgoalTable table = newestTable; table != null; table = table.older) {
      if (table.plan == plan && table.level == negated.size()) {
        return table;
      }
    }
    newestTable = new SubgoalTable(this, plan, negated, newestTable);
    return newestTable;
  }

  /** As {@link Planner#plan(Goal)}. Calls tend to be for the same goal as the last. */
  @Nullable Plan plan(Goal goal) {
    if (lastPlan == null || !lastPlan.goal().equals(goal)) {
      lastPlan = planner.plan(goal);
    }
    return lastPlan;
  }

  /** As {@link Planner#planForOutsider}. */
  @Nullable Plan planForOutsider(Goal goal) {
    return hasCurrentRules ? plan(goal) : planner.planForOutsider(goal, snapshot.currentProgram());
  }

  @Nullable InlineMemo memoIfAny(Plan plan) {
    return memos == null ? null : memos.get(plan);
  }

  InlineMemo memo(Plan plan) {
    if (memos == null) {
      memos = new HashMap<>();
    }
    return memos.computeIfAbsent(plan, _ -> new InlineMemo(plan.bindingWidth(), site.memory));
  }

  /**
   * Why a call from that peer, or from that peer's auditor, may not read the relation; null if it
   * may.
   */
  @Nullable Missing refusal(String relation, Peer caller) {
    Relation current = snapshot.currentProgram().relation(relation);
    if (current != null && current.export().admits(site.origin.name(), caller.name())) {
      return null;
    }
    return current == null && snapshot.program().relation(relation) == null
        ? missing(Missing.Reason.UNKNOWN_RELATION, "it has no relation " + relation)
        : missing(
            Missing.Reason.DENIED,
            "it does not export %s to a call from %s in a query asked at %s"
                .formatted(relation, caller.name(), site.origin.name()));
  }

  /** Whether anybody may read what the plan gives. */
  boolean isPublic(Plan plan) {
    if (hasCurrentRules || plan.source().isQueryText()) {
      return plan.isPublic();
    }
    return snapshot.currentProgram().relation(plan.goal().relation()) instanceof Relation current
        && current.export() instanceof Export.Public;
  }

  /** An honest query has only one. */
  ContinuationRunner shortcut(ReturnAddress address, Continuation continuation) {
    if (shortcut == null || !shortcut.serves(address)) {
      shortcut = new ContinuationRunner(this, address, continuation);
    }
    return shortcut;
  }

  Missing missing(Missing.Reason reason, String detail) {
    return new Missing(peer.name().toString(), reason, detail);
  }

  Page read(Plan reader, Index index, Value[] key) {
    try {
      Page page = counted(snapshot.read(index, key));
      return site.ownReads == null ? page : site.ownReads.lookedUp(reader, index.relation(), page);
    } catch (UnreadableException _) {
      throw new FaultException(Message.Fault.Cause.COPY_UNAVAILABLE, peer.id());
    }
  }

  /** A call has been finished on the spot. */
  void called(Plan caller, Plan callee, Page answers) {
    if (site.ownReads != null) {
      site.ownReads.called(caller, callee, answers);
    }
  }

  /** Null after the last page. */
  @Nullable Page after(Page page) {
    try {
      return page.rest() == null ? null : counted(page.rest().get());
    } catch (UnreadableException _) {
      throw new FaultException(Message.Fault.Cause.COPY_UNAVAILABLE, peer.id());
    }
  }

  void countTuple() {
    tuplesShipped++;
    touch();
  }

  /** The work since the last report. */
  Message.PeerWork takeWork() {
    var work = new Message.PeerWork(peer.id(), snapshot.version(), factsRead, tuplesShipped);
    factsRead = 0;
    tuplesShipped = 0;
    reported = true;
    return work;
  }

  void forEachTable(Consumer<SubgoalTable> action) {
    for (SubgoalTable table = newestTable; table != null; table = table.older) {
      action.accept(table);
    }
  }

  private Page counted(Page page) {
    site.agenda.spend(LOOKUP_FUEL);
    factsRead += page.rows();
    touch();
    return page;
  }

  private void touch() {
    if (reported) {
      reported = false;
      site.outbox.willReport(this);
    }
  }
}
