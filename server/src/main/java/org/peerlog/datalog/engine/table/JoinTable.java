package org.peerlog.datalog.engine.table;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.ResumePoint;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Match;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Projection;
import org.peerlog.datalog.plan.RowShortcut;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.value.Row;

/**
 * A positive call: a symmetric hash join of parked frames with answers. Whichever of a pair comes
 * later finds the other.
 */
final class JoinTable extends CallTable {
  /** How many of the query's own relations may stand between it and the goal of its walk. */
  private static final int WRAPPERS = 4;

  private final ResumePoint onward;
  private final int probes;
  private final CallHeader header;
  private final Chains answersByKey;

  /** Pairs are joined by seed, and where the call has probes, by those too. */
  private final RowSet probeKeys;

  /** Null unless there are probes, and a failure here could hold up a wait. */
  private final @Nullable Chains keysBySeed;

  JoinTable(CallingGoal caller, Branch branch, Step.Call step) {
    super(caller, step.target(), step.match().width(), caller.level());
    onward = new ResumePoint(branch.live(), step.match(), branch.next());
    probes = step.probes();
    answersByKey = new Chains(context.memory);
    probeKeys = new RowSet(context.memory);
    keysBySeed = probes > 0 && caller.level() > 0 ? new Chains(context.memory) : null;

    Plan plan = caller.plan();
    boolean startsQuery = plan.isQueryBody() && plan.roots()[0].callSite() == branch.callSite();
    Inbox inbox = this;
    if (step.refinement() != null) {
      inbox = new PushedFilter(step.refinement());
    } else if (startsQuery && !step.target().traced()) {
      inbox =
          Projection.toEmit(step.match(), branch.next()) instanceof Projection projection
              ? new QueryRows(step.match().width(), projection)
              : this;
    }
    Continuation continuation = startsQuery ? plan.continuation() : null;
    WalkShape shape =
        continuation == null || context.walks == null
            ? null
            : shapeOf(step.target().callee(), continuation, WRAPPERS);
    header =
        headerFor(
            step.target().callee().goal(),
            inbox,
            caller.negated(),
            step.target().traced(),
            continuation,
            shape == null ? null : shape.goal());
    if (continuation != null) {
      var continued = new ContinuedAnswers(continuation, inbox, branch.next());
      context.router.register(plan, continued);
      if (shape != null) {
        requireNonNull(context.walks).accept(continued.startOf(shape));
      }
    }
  }

  /** A relation of the query's own is looked through, to the named one that it ends by calling. */
  private @Nullable WalkShape shapeOf(Callee callee, Continuation continuation, int wrappers) {
    if (callee instanceof Callee.Named(Goal goal)) {
      return WalkShape.of(goal, continuation);
    }
    if (wrappers > 0
        && callee instanceof Callee.OfQuery
        && Exports.planOwnCall(caller.evaluator().peer(), caller.plan(), callee)
            instanceof Plan own) {
      for (int i = 0; i < own.callSites(); i++) {
        if (own.callSite(i).step() instanceof Step.Forward(Target target)) {
          return shapeOf(target.callee(), continuation, wrappers - 1);
        }
      }
    }
    return null;
  }

  @Override
  void park(Subgoal subgoal, Arguments arguments, Row frame) {
    int added = addSeed(arguments);
    int seed = RowSet.numberOf(added);
    int key = keyOf(seed, frame);
    if (parked.add(key, subgoal, probes == 0 ? frame : new Row().wrap(frame).dropFirst(probes))) {
      joinAnswers(parked.newest(key), answersByKey.newest(key));
    }
    if (RowSet.isNew(added)) {
      send(header, seed, arguments);
    } else if (hasFailed(seed)) {
      subgoal.fail();
    }
  }

  @Override
  void answered(int seed, int answer) {
    int key = keyOf(seed, answers.row(answer));
    answersByKey.add(key);
    parked.resumeLater(parked.newest(key), Chains.END, onward, () -> answers.row(answer));
  }

  @Override
  void seedFailed(int seed) {
    if (probes == 0) {
      parked.failLater(parked.newest(seed));
    } else if (keysBySeed != null) {
      for (int key = keysBySeed.newest(seed); key != Chains.END; key = keysBySeed.older(key)) {
        parked.failLater(parked.newest(key));
      }
    }
  }

  /** Both frames and answers start with the probes. */
  private int keyOf(int seed, Row row) {
    if (probes == 0) {
      return seed;
    }
    int added = probeKeys.add(seed, row.columns(0, probes));
    if (keysBySeed != null && RowSet.isNew(added)) {
      keysBySeed.add(seed);
    }
    return RowSet.numberOf(added);
  }

  /** Joins one frame with this answer and all older ones. */
  private void joinAnswers(int frame, int newestAnswer) {
    if (newestAnswer == Chains.END) {
      return;
    }
    context.agenda.add(
        caller.level(),
        () -> {
          int answer = newestAnswer;
          do {
            parked.resume(frame, onward, answers.row(answer));
            answer = answersByKey.older(answer);
          } while (answer != Chains.END && context.agenda.hasFuel());
          joinAnswers(frame, answer);
        });
  }

  /** Matches an answer of the first call, followed by any of the second. */
  private Match both(Branch second) {
    return second.step() instanceof Step.Call call
        ? onward.match().then(call.match())
        : onward.match();
  }

  private Inbox continuationInbox(Branch second, @Nullable RowShortcut shortcut) {
    Match both = both(second);
    Inbox rows = shortcut == null ? null : new QueryRows(both.width(), shortcut.projection());
    var rest = new ResumePoint(onward.live(), both, second.next());
    var seen = new RowSet(context.memory);
    return new Inbox() {
      @Override
      public int width() {
        return both.width();
      }

      @Override
      public void answer(long tag, Row answer) {
        if (rows != null && shortcut != null && shortcut.covers(answer)) {
          rows.answer(tag, answer);
          return;
        }
        int added = seen.add(0, answer);
        if (RowSet.isNew(added)) { // The first call of a query has one frame.
          parked.resumeLater(0, Chains.END, rest, () -> seen.row(added));
        }
      }
    };
  }

  /**
   * Takes the answers that have been through the query's second step on their way here. Every peer
   * that the first step reaches knows their tag, so the tag proves nothing about the second half of
   * a row.
   *
   * <p>Invariant: that half counts only if the copy which this attempt uses of the peer that the
   * row names has itself made it, by the continuation that this table wrote.
   *
   * <p>What a member has had an honest peer send under a false address is dropped. To end the
   * attempt would blame that peer. Nothing is lost, since a call with another address never stands
   * for the true one as its repeat.
   */
  private final class ContinuedAnswers implements Inbox {
    private final Continuation continuation;
    private final Inbox firstAnswers;
    private final Inbox target;
    private final @Nullable RowShortcut shortcut;

    /** To the row that the first step's answer makes by itself, if it makes one. */
    private final @Nullable Projection alone;

    private final Row view = new Row();

    ContinuedAnswers(Continuation continuation, Inbox firstAnswers, Branch[] next) {
      this.firstAnswers = firstAnswers;
      this.continuation = continuation;
      Branch second = next[next.length - 1];
      this.shortcut = RowShortcut.of(both(second), second.next());
      this.target = continuationInbox(second, shortcut);
      this.alone =
          next.length > 1 ? Projection.toEmit(onward.match(), new Branch[] {next[0]}) : null;
    }

    /** The first call of a query has one seed. */
    WalkStart startOf(WalkShape shape) {
      ReturnAddress address = header.address();
      return new WalkStart(
          shape,
          address,
          header.addressDigest(),
          context.tags.ofSeed(address.inbox(), 0),
          shortcut,
          alone);
    }

    @Override
    public int width() {
      return target.width();
    }

    @Override
    public void answer(long tag, Row answer) {
      // Passed on under a false address.
    }

    @Override
    public void continued(int sender, long tag, long digest, Row answer) {
      if (digest != header.addressDigest()) {
        return; // Made under a false address.
      }
      seedOf(tag);
      // What comes from this node was made here, or has been checked by the coordinator.
      if (sender != context.node
          && !context.router.speaksFor(sender, continuation.peerIn(answer, view))) {
        // The sender may be honest, and have another directory. The origin asks that peer itself.
        firstAnswers.answer(tag, answer.columns(0, continuation.width()));
        return;
      }
      if (alone != null) {
        context.router.row(alone.apply(answer, view));
      }
      target.answer(tag, answer);
    }
  }

  /**
   * Takes answers that become the query's rows with no more work. They need no table, since the
   * origin drops repeated rows anyway.
   */
  private final class QueryRows implements Inbox {
    private final int width;
    private final Projection projection;
    private final Row view = new Row();

    QueryRows(int width, Projection projection) {
      this.width = width;
      this.projection = projection;
    }

    @Override
    public int width() {
      return width;
    }

    @Override
    public void answer(long tag, Row answer) {
      seedOf(tag);
      context.router.row(projection.apply(answer, view));
    }
  }

  /**
   * Stands between the callee and this table. Each answer becomes a binding for the call's {@link
   * Step.Call#refinement}, under the tag that it came with.
   */
  private final class PushedFilter implements Inbox {
    private final Callee filter;
    private final CallHeader filterHeader;
    private final Arguments arguments = new Arguments();
    private final Row ownName = Row.of(caller.evaluator().peer().name());

    PushedFilter(Plan refinement) {
      filter = new Callee.Inline(refinement);
      filterHeader = headerFor(refinement.goal(), JoinTable.this, caller.negated(), true);
    }

    @Override
    public int width() {
      return filter.goal().adornment().given();
    }

    @Override
    public boolean hasProof() {
      return JoinTable.this.hasProof();
    }

    @Override
    public void answer(long tag, Row answer) {
      arguments.wrap(answer.concat(ownName), answer.length(), caller.evaluator().peer().id());
      context.router.call(caller.evaluator(), filter, filterHeader, tag, arguments);
    }

    @Override
    public void edge(long parent, long child) {
      JoinTable.this.edge(parent, child);
    }

    @Override
    public void failed(long tag) {
      JoinTable.this.failed(tag);
    }
  }
}
