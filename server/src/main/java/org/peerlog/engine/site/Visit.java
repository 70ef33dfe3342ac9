package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.Reference2ObjectArrayMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Index;
import org.peerlog.language.ast.Relation;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Planner;
import org.peerlog.plan.Sequel;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.store.UnreadableException;
import org.peerlog.value.Value;

/** One peer's part in an attempt: its pinned snapshot, and its tables. */
final class Visit {
  final Site site;
  final Peer peer;
  final Snapshot snapshot;
  final Planner planner;

  /** For each plan, its table at each level. */
  private final Map<Plan, SubgoalTable> tables = new Reference2ObjectArrayMap<>(6);

  private final boolean hasCurrentRules;
  private @Nullable Shortcut shortcut;

  private boolean reported = true;
  private long factsRead;
  private long tuplesShipped;

  Visit(Site site, Peer peer, Snapshot snapshot, Planner planner) {
    this.site = site;
    this.peer = peer;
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
    SubgoalTable first = tables.get(plan);
    for (SubgoalTable table = first; table != null; table = table.atOtherLevel) {
      if (table.level == negated.size()) {
        return table;
      }
    }
    var table = new SubgoalTable(this, plan, negated, first);
    tables.put(plan, table);
    return table;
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
  Shortcut shortcut(ReturnAddress address, Sequel sequel) {
    if (shortcut == null || !shortcut.serves(address)) {
      shortcut = new Shortcut(this, address, sequel);
    }
    return shortcut;
  }

  Missing missing(Missing.Reason reason, String detail) {
    return new Missing(peer.name().toString(), reason, detail);
  }

  Page read(Index index, Value[] key) {
    try {
      return counted(snapshot.read(index, key));
    } catch (UnreadableException _) {
      throw new TroubleException(Message.Trouble.Cause.COPY_UNAVAILABLE, peer.id());
    }
  }

  Page read(Supplier<Page> rest) {
    try {
      return counted(rest.get());
    } catch (UnreadableException _) {
      throw new TroubleException(Message.Trouble.Cause.COPY_UNAVAILABLE, peer.id());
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
    for (SubgoalTable first : tables.values()) {
      for (SubgoalTable table = first; table != null; table = table.atOtherLevel) {
        action.accept(table);
      }
    }
  }

  private Page counted(Page page) {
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
