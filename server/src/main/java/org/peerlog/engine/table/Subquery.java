package org.peerlog.engine.table;

import org.peerlog.engine.collection.RowSet;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.evaluation.Workspace;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.plan.Target;
import org.peerlog.value.Row;

/**
 * The callee's side of a call: one goal at one peer, with one return address. It takes that call's
 * bindings, and its subclass says how they are answered.
 */
public abstract class Subquery {
  /** Stands for the tag of a binding that is kept once, whatever tags it comes with. */
  static final int ANY_TAG = 0;

  private static final int NUMBER_BITS = 17;

  final TableContext context;
  final GoalTable table;
  final PeerContext peer;
  final CallHeader header;

  /** Whether answers go to another peer or to an auditor, and so into the disclosure log. */
  final boolean discloses;

  /** With a binding's own tag, this is its tag in the site's set of bindings. */
  private final long keyBits;

  /**
   * @param kind a number below 4 for the subclass, since each has its own idea of a repeat
   */
  Subquery(GoalTable table, CallHeader header, boolean discloses, int kind) {
    this.context = table.context;
    this.table = table;
    this.peer = table.evaluator.peer();
    this.header = header;
    this.discloses = discloses;
    // A binding is a repeat whether or not the continuation has come with it.
    long address = context.headers.withoutContinuation(header).addressNumber();
    if ((address | table.number) >> NUMBER_BITS != 0) {
      throw MemoryLimitException.tooLarge();
    }
    keyBits =
        (((long) kind << NUMBER_BITS | table.number) << NUMBER_BITS | address)
            << ReturnAddress.TAG_BITS;
  }

  /** Sees to it that the binding's answers reach the return address, with this tag. */
  public abstract void add(long tag, Row binding);

  /** Notes for the disclosure log that another peer has asked about a binding. */
  public final void countRequest() {
    table.bindingsFromOthers++;
  }

  public final boolean discloses() {
    return discloses;
  }

  /** Called when a request that was {@link #enqueue}d has its turn. */
  abstract void run(Request request);

  /** Keeps the row for as long as the site lasts. The result is as for {@link RowSet#add}. */
  final int keep(long tag, Row row) {
    return context.bindings.add(keyBits | tag, row);
  }

  /**
   * @param kept what {@link #keep} gave
   * @param binding a row that lasts
   */
  final void enqueue(long tag, int kept, Row binding) {
    context.agenda.add(new Request(tag, kept, binding));
  }

  /** Evaluates a request's binding, and sends its answers to the return address with this tag. */
  final GoalTable.Outcome evaluate(Request request, long tag) {
    return table.evaluate(request.binding, request.hash, new Reply(tag));
  }

  final void countAnswer() {
    if (discloses) {
      table.tuplesToOthers++;
    }
  }

  /** One binding that waits for its turn. */
  final class Request extends Task {
    final long tag;
    final int kept;
    final Row binding;
    final long hash;

    private Request(long tag, int kept, Row binding) {
      super(table.level);
      this.tag = tag;
      this.kept = kept;
      this.binding = binding;
      this.hash = table.evaluator.hash(binding);
    }

    @Override
    void expect(Workspace workspace) {
      workspace.expect(hash);
    }

    @Override
    void run() {
      Subquery.this.run(this);
    }
  }

  /** Keeps nothing: answers go to the return address, and tail calls pass that address on. */
  private final class Reply extends Subgoal {
    private final long tag;

    Reply(long tag) {
      super(table);
      this.tag = tag;
    }

    @Override
    public void answer(Row answer) {
      countAnswer();
      context.router.answer(peer, header, tag, answer);
    }

    @Override
    public void forward(Target target, Row arguments) {
      CallHeader onward = context.headers.forward(header, target.callee().goal());
      context.router.call(table.evaluator, target.callee(), onward, tag, arguments);
    }
  }
}
