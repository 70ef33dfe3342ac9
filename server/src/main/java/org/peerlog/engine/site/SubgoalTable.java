package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.DedupSet;
import org.peerlog.engine.table.RowSet;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Branch;
import org.peerlog.plan.Plan;
import org.peerlog.plan.PrefetchHint;
import org.peerlog.plan.Step;
import org.peerlog.store.Lookahead;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * The bindings that one peer has been asked about, for one goal at one level.
 *
 * <p>Invariant: a binding is evaluated at most once, or where the goal forwards, at most once for
 * each return address. This is what stops a subquery from circling a supply loop forever. Forwarded
 * bindings are remembered by the {@link Agenda}, and a self-contained goal's may be worked out
 * again by the {@link InlineEvaluator}.
 */
final class SubgoalTable {
  private static final int TABLE_BYTES = 256;
  private static final int SUBGOAL_BYTES = 160;

  /** Stands for the vertex of a subgoal that can have no answers. Real vertices' tags are odd. */
  private static final long BARREN = 0;

  final Site site;
  final PeerContext visit;
  final Plan plan;
  final LongList negated;
  final int level;

  /** The visit's table before this one. */
  final @Nullable SubgoalTable older;

  /** Sets its bindings apart from other tables' in the agenda's dedup set. */
  private final int kind;

  // Made when first needed: most tables see only a binding or two, and only one way.
  private @Nullable Memo tabled;
  private @Nullable Traces traces;
  private @Nullable CallTable @Nullable [] callTables;

  private int subgoals;

  /** For the disclosure log. */
  long bindingsFromOthers;

  long tuplesToOthers;

  private record Memo(RowSet bindings, List<Subgoal.Tabled> results) {}

  private record Traces(RowSet bindings, LongArrayList vertices) {}

  SubgoalTable(PeerContext visit, Plan plan, LongList negated, @Nullable SubgoalTable older) {
    this.site = visit.site;
    this.visit = visit;
    this.plan = plan;
    this.negated = negated;
    this.level = negated.size();
    this.older = older;
    this.kind = site.nextKind();
    site.memory.reserve(TABLE_BYTES);
  }

  /**
   * Takes one binding of a subquery, and sees to it that all its answers reach the return address.
   */
  void request(Subquery subquery, long tag, Value[] binding) {
    site.agenda.add(new Request(subquery, tag, binding));
  }

  private final class Request extends Task {
    private final ReturnAddress address;
    private final long tag;
    private final Value[] binding;

    /** Whether it may be reached by many ways, all with the same return address. */
    private final boolean isOnTheWay;

    Request(Subquery subquery, long tag, Value[] binding) {
      super(SubgoalTable.this.level);
      this.address = subquery.address();
      this.tag = tag;
      this.binding = binding;
      this.isOnTheWay = subquery.forwarded() || plan.forwards();
    }

    @Override
    boolean identify(DedupSet dedupSet) {
      if (!isOnTheWay || address.traced()) {
        return false;
      }
      dedupSet.put(kind, address.key(tag), binding, plan.bindingWidth());
      return true;
    }

    @Override
    void announce(Lookahead lookahead) {
      for (PrefetchHint lead : plan.leads()) {
        lookahead.expect(visit.snapshot, lead.index(), binding[lead.column()]);
      }
    }

    @Override
    void run() {
      if (isOnTheWay && address.traced()) {
        trace(address, tag, binding);
      } else {
        evaluate(address, tag, binding, !isOnTheWay && address.awaits());
      }
    }
  }

  /** Evaluates the binding once, under a tag of its own, however many seeds lead here. */
  private void trace(ReturnAddress address, long tag, Value[] binding) {
    if (traces == null) {
      traces = new Traces(newBindingSet(), new LongArrayList());
    }
    LongArrayList vertices = traces.vertices;
    int added = traces.bindings.add(address.key(tag), binding, 0);
    if (RowSet.isNew(added)) {
      long fresh = site.nextVertex();
      vertices.add(evaluate(address, fresh, binding, false) ? fresh : BARREN);
    }
    long vertex = vertices.getLong(RowSet.numberOf(added));
    if (vertex != BARREN) {
      site.router.edge(visit, address, tag, vertex);
    }
  }

  /** Returns false if there will surely be no answer. */
  private boolean evaluate(ReturnAddress address, long tag, Value[] binding, boolean saysComplete) {
    Page answers =
        plan.isSelfContained()
            ? site.spot.answers(visit, plan, plan.newFrame(visit.name, site.terms.today(), binding))
            : null;
    if (answers != null) {
      for (int row = 0; row < answers.rows(); row++) {
        answer(address, tag, answers.cells(), row * plan.answerWidth());
      }
      if (saysComplete) {
        site.router.complete(visit, address, tag);
      }
      return answers.rows() > 0;
    }
    if (plan.forwards()) {
      var subgoal = new Subgoal.Forwarding(this, address, tag);
      site.interpreter.start(subgoal, binding);
      return !subgoal.isBarren();
    }
    if (tabled == null) {
      tabled = new Memo(newBindingSet(), new ArrayList<>());
    }
    int added = tabled.bindings.add(0, binding, 0);
    if (RowSet.isNew(added)) {
      tabled.results.add(new Subgoal.Tabled(this));
    }
    Subgoal.Tabled subgoal = tabled.results.get(RowSet.numberOf(added));
    site.memory.reserve(SUBGOAL_BYTES);
    subgoal.subscribe(address, tag);
    if (RowSet.isNew(added)) {
      site.interpreter.start(subgoal, binding);
    }
    return true;
  }

  void answer(ReturnAddress address, long tag, Value[] cells, int from) {
    site.agenda.spend(1);
    if (discloses(address)) {
      tuplesToOthers++;
    }
    site.router.answer(visit, address, tag, cells, from, plan.answerWidth());
  }

  /** Whether what goes there is for another peer, or for an auditor. */
  boolean discloses(ReturnAddress address) {
    return address.peer() != visit.id
        || (site.ownReads != null && site.ownReads.covers(plan, address));
  }

  /** Where frames wait at one of the plan's calls. */
  CallTable callTable(Branch branch) {
    if (callTables == null) {
      callTables = new CallTable[plan.callSites()];
    }
    CallTable table = callTables[branch.callSite()];
    if (table == null) {
      table =
          branch.step() instanceof Step.Await await
              ? new AwaitTable(this, branch, await)
              : new JoinTable(this, branch, (Step.Call) branch.step());
      callTables[branch.callSite()] = table;
    }
    return table;
  }

  int nextSubgoalId() {
    return subgoals++;
  }

  private RowSet newBindingSet() {
    return new RowSet(plan.bindingWidth(), site.memory);
  }
}
