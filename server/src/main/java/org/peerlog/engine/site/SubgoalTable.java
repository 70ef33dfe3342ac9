package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.Meter;
import org.peerlog.engine.table.RowSet;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Branch;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Target;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * The bindings that one peer has been asked about, for one goal at one level.
 *
 * <p>Invariant: a binding is evaluated at most once, or where the goal forwards, at most once for
 * each return address. This is what stops a subquery from circling a supply loop forever.
 */
final class SubgoalTable {
  private static final int TABLE_BYTES = 256;
  private static final int SUBGOAL_BYTES = 160;

  /** Stands for the vertex of a subgoal that can have no answers. Real vertices' tags are odd. */
  private static final long BARREN = 0;

  final Site site;
  final Visit visit;
  final Plan plan;
  final LongList negated;
  final int level;
  final @Nullable SubgoalTable atOtherLevel;

  /**
   * Made when first needed, like the rest: most tables see only a binding or two, and only one way.
   */
  private @Nullable SpotMemo finished;

  private @Nullable Memo tabled;
  private @Nullable RowSet served;
  private @Nullable LongArrayList vertices;

  private final @Nullable CallSite[] callSites;
  private boolean tooSlowForTheSpot;
  private int subgoals;

  /** For the disclosure log. */
  long bindingsFromOthers;

  long tuplesToOthers;

  private record Memo(RowSet bindings, List<Subgoal.Tabled> results) {}

  SubgoalTable(Visit visit, Plan plan, LongList negated, @Nullable SubgoalTable atOtherLevel) {
    this.site = visit.site;
    this.visit = visit;
    this.plan = plan;
    this.negated = negated;
    this.level = negated.size();
    this.atOtherLevel = atOtherLevel;
    this.callSites = new CallSite[plan.callSites()];
    site.meter.charge(TABLE_BYTES);
  }

  /**
   * Takes one binding of a subquery, and sees to it that all its answers reach the return address.
   */
  void serve(Subquery subquery, long tag, Value[] binding) {
    ReturnAddress address = subquery.address();
    if (!subquery.forwarded() && !plan.forwards()) {
      evaluate(address, tag, binding, address.awaits());
      return;
    }
    if (served == null) {
      served = newBindingSet();
    }
    int added = served.add(address.key(tag), binding, 0);

    if (!address.traced()) {
      if (RowSet.isNew(added)) {
        evaluate(address, tag, binding, false);
      }
      return;
    }
    // Evaluated once under a tag of its own, however many seeds lead here.
    if (vertices == null) {
      vertices = new LongArrayList();
    }
    LongArrayList tags = vertices;
    if (RowSet.isNew(added)) {
      long vertex = site.nextVertex();
      tags.size(added + 1);
      tags.set(added, evaluate(address, vertex, binding, false) ? vertex : BARREN);
    }
    long vertex = tags.getLong(RowSet.numberOf(added));
    if (vertex != BARREN) {
      site.switchboard.edge(visit, address, tag, vertex);
    }
  }

  /** Returns false if there will surely be no answer. */
  private boolean evaluate(ReturnAddress address, long tag, Value[] binding, boolean saysComplete) {
    Page answers =
        plan.isSelfContained() ? onTheSpot(binding, site.interpreter.newSpotDeadline()) : null;
    if (answers != null) {
      for (int row = 0; row < answers.rows(); row++) {
        answer(address, tag, answers.cells(), row * answerWidth());
      }
      if (saysComplete) {
        site.switchboard.complete(visit, address, tag);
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
    site.meter.charge(SUBGOAL_BYTES);
    subgoal.subscribe(address, tag);
    if (RowSet.isNew(added)) {
      site.interpreter.start(subgoal, binding);
    }
    return true;
  }

  /**
   * All the answers of a self-contained goal, now. Null if that takes too long or meets an error:
   * the caller then goes the general way, which can be interrupted and knows how to report.
   */
  @Nullable Page onTheSpot(Value[] binding, long deadlineFuel) {
    if (tooSlowForTheSpot) {
      return null;
    }
    if (finished == null) {
      finished = new SpotMemo(plan.goal().adornment().given(), site.meter);
    }
    if (finished.get(binding) instanceof Page known) {
      return known;
    }
    long before = site.agenda.spent();
    var subgoal = new Subgoal.OnTheSpot(this, deadlineFuel);
    try {
      site.interpreter.start(subgoal, binding);
    } catch (Interpreter.NotOnTheSpot _) {
      tooSlowForTheSpot = true;
      return null;
    }
    Page answers = subgoal.answers();
    finished.put(binding, answers, site.agenda.spent() - before);
    return answers;
  }

  void answer(ReturnAddress address, long tag, Value[] cells, int from) {
    site.agenda.spend(1);
    if (address.peer() != visit.peer.id()) {
      tuplesToOthers++;
    }
    site.switchboard.answer(visit, address, tag, cells, from, answerWidth());
  }

  CallSite callSite(Branch branch, Target target) {
    CallSite callSite = callSites[branch.callSite()];
    if (callSite == null) {
      callSite = new CallSite(this, branch, target);
      callSites[branch.callSite()] = callSite;
    }
    return callSite;
  }

  int nextSubgoalId() {
    return subgoals++;
  }

  RowSet newAnswerSet(Meter meter) {
    return new RowSet(answerWidth(), plan.goal().adornment().wanted(), meter);
  }

  private RowSet newBindingSet() {
    return new RowSet(plan.goal().adornment().given(), site.meter);
  }

  private int answerWidth() {
    return plan.goal().answerWidth();
  }
}
