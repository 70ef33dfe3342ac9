package org.peerlog.datalog.engine.table;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.Taken;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.value.Row;

/** A subquery whose bindings wait on the agenda, and are then evaluated by a goal's table. */
public abstract class QueuedSubquery implements Subquery {
  /** Stands for the tag of a binding that is kept once, whatever tags it comes with. */
  static final int ANY_TAG = 0;

  private static final int NUMBER_BITS = 17;

  final TableContext context;
  final GoalTable table;
  final Evaluator evaluator;
  final CallHeader header;

  /** Whether answers go to another peer or to an auditor, and so into the disclosure log. */
  final boolean discloses;

  /** With a binding's own tag, this is its tag in the site's set of bindings. */
  private final long keyBits;

  private @Nullable TailCall lastTailCall;
  private @Nullable Taken lastTaken;

  private record TailCall(int callSite, Callee callee, CallHeader header) {}

  /**
   * @param kind a number below 4 for the subclass, since each has its own idea of a repeat
   */
  QueuedSubquery(GoalTable table, CallHeader header, boolean discloses, int kind) {
    this.context = table.context;
    this.table = table;
    this.evaluator = table.evaluator;
    this.header = header;
    this.discloses = discloses;
    // The whole address counts, so a call with a false continuation is no repeat of the true one.
    long address = header.addressNumber();
    if ((address | table.number) >> NUMBER_BITS != 0) {
      throw MemoryLimitException.tooLarge();
    }
    keyBits =
        (((long) kind << NUMBER_BITS | table.number) << NUMBER_BITS | address)
            << ReturnAddress.TAG_BITS;
  }

  @Override
  public void countRequest() {
    taken().addBinding();
  }

  public final boolean discloses() {
    return discloses;
  }

  /** Called when a request that was {@link #enqueue}d has its turn. */
  abstract void run(Request request);

  /** The binding of a row that was kept. It may change the view that it is given. */
  Row bindingOf(Row kept) {
    return kept;
  }

  /** Sends one answer of a request on its way. */
  void reply(Request request, Row answer) {
    request.countAnswer();
    context.router.answer(evaluator.peer(), header, request.tag, answer);
  }

  /** Keeps a row for as long as the site lasts. The rest is as for {@link RowSet#add}. */
  final int keep(long tag, Row key, Row row) {
    return context.bindings.add(keyBits | (tag & ((1 << ReturnAddress.TAG_BITS) - 1)), key, row);
  }

  /**
   * @param kept what {@link #keep} gave
   */
  final void enqueue(long tag, int kept) {
    long hash = evaluator.hash(bindingOf(context.keptRow(kept)));
    context.agenda.add(new Request(tag, kept, hash));
  }

  final GoalTable.Outcome evaluate(Request request) {
    return table.evaluate(bindingOf(context.keptRow(request.kept)), request.hash, request);
  }

  /** The peer that the next binding is logged against. */
  int caller() {
    return context.caller;
  }

  private Taken taken() {
    if (lastTaken == null || lastTaken.caller() != caller()) {
      lastTaken = table.takenBy(caller());
    }
    return lastTaken;
  }

  private TailCall tailCall(int callSite) {
    if (lastTailCall == null || lastTailCall.callSite != callSite) {
      Callee callee = ((Step.Forward) table.plan().callSite(callSite).step()).target().callee();
      lastTailCall = new TailCall(callSite, callee, context.headers.forward(header, callee.goal()));
    }
    return lastTailCall;
  }

  /**
   * One binding. It keeps no answers: they go to the return address, and its tail calls pass that
   * address on.
   */
  final class Request extends Subgoal implements Task {
    final int kept;
    final long hash;
    private final Agenda.Share share = context.agenda.current();

    /** Null unless its answers are logged. */
    final @Nullable Taken taken = discloses ? taken() : null;

    /** What its answers are tagged with. */
    long tag;

    private Request(long tag, int kept, long hash) {
      super(table);
      this.tag = tag;
      this.kept = kept;
      this.hash = hash;
    }

    @Override
    public int level() {
      return table.level;
    }

    @Override
    public Agenda.Share share() {
      return share;
    }

    @Override
    public void expect(Workspace workspace) {
      workspace.expect(hash);
    }

    @Override
    public void run() {
      QueuedSubquery.this.run(this);
    }

    @Override
    public void answer(Row answer) {
      if (taken != null) {
        taken.unpack(answer);
      }
      reply(this, answer);
    }

    @Override
    void tellOfFailure() {
      context.router.failed(header.address(), tag);
    }

    @Override
    public void forward(int callSite, Arguments arguments) {
      TailCall call = beginTailCall(callSite);
      context.router.call(evaluator, call.callee, call.header, tag, arguments);
    }

    @Override
    public void answerAndForward(int callSite, Arguments arguments) {
      TailCall call = beginTailCall(callSite);
      if (context.router.offerAndCall(evaluator, call.callee, call.header, tag, arguments)) {
        countAnswer();
      } else {
        super.answerAndForward(callSite, arguments);
      }
    }

    void countAnswer() {
      if (taken != null) {
        taken.addTuples(1);
      }
    }

    /** The answers of a tail call within this peer are logged against this request's caller. */
    private TailCall beginTailCall(int callSite) {
      if (taken != null) {
        context.caller = taken.caller();
      }
      return tailCall(callSite);
    }
  }
}
