package org.peerlog.datalog.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/**
 * A query's second call, where it is put to a peer that the first call's answer names, about values
 * in that answer: {@code reach(home, Page, Site), title@Site(Page, Title)}. The answer can then go
 * to that peer by itself, and need not make a round trip by way of the origin.
 *
 * @param optional whether the first call's answers also make rows by themselves. Then one that the
 *     peer has no answer for must still go to the origin.
 * @param width of the first call's answers, whose columns the operands' slots stand for
 * @param binding from such an answer to the second call's binding
 * @param peerColumn the one that names the peer
 */
public record Continuation(
    Goal goal, boolean negated, boolean optional, int width, Projection binding, int peerColumn) {
  /** Null unless a query's first step and its next are two such calls. */
  static @Nullable Continuation after(Branch root) {
    if (!(root.step() instanceof Step.Call first)
        || first.target().traced()
        || !first.match().takesAll()
        || root.next().length == 0) {
      return null;
    }
    Branch[] next = root.next();
    Branch last = next[next.length - 1];
    Step step = last.step();
    boolean optional =
        next.length == 2
            && step instanceof Step.Call
            && Projection.toEmit(first.match(), new Branch[] {next[0]}) != null;
    if ((next.length > 1 && !optional) || last.refuted().length > 0) {
      return null;
    }
    Target second =
        step instanceof Step.Call call && call.refinement() == null
            ? call.target()
            : step instanceof Step.Await await && await.fold() == null ? await.target() : null;
    if (second == null
        || !(second.callee() instanceof Callee.Named(Goal goal))
        || !(second.peer() instanceof Operand.Slot(int peerSlot))
        || second.arguments().contains(Operand.Slot.SELF)
        || second.arguments().contains(Operand.Slot.SUBJECT)
        || second.arguments().contains(Operand.Slot.TODAY)) {
      return null;
    }
    // The first step fills the slots from the binding's on, one for each column.
    List<Operand> arguments =
        second.arguments().stream()
            .limit(goal.adornment().given())
            .map(
                operand ->
                    operand instanceof Operand.Slot(int slot)
                        ? new Operand.Slot(slot - Plan.BINDING_SLOT)
                        : operand)
            .toList();
    return new Continuation(
        goal,
        step instanceof Step.Await,
        optional,
        first.match().width(),
        new Projection(arguments),
        peerSlot - Plan.BINDING_SLOT);
  }

  /**
   * Whether an answer of this peer may be offered to that one. The origin keeps those of its own
   * that are rows by themselves, so that a peer that has stalled can't hold them back.
   */
  public boolean mayOffer(int from, int to, int origin) {
    return !optional || from != origin || to == origin;
  }

  /** The name of the peer to ask about one of the first call's answers. */
  public Row peerIn(Row answer, Row view) {
    return view.wrap(answer).dropFirst(peerColumn).keepFirst(1);
  }

  public void writeTo(ByteWriter out) {
    out.putString(goal.relation());
    goal.adornment().writeTo(out);
    out.putByte(negated ? 1 : optional ? 2 : 0).putVarint(width).putVarint(peerColumn);
    for (Operand argument : binding.operands()) {
      if (argument instanceof Operand.Slot(int column)) {
        out.putVarint(column);
      } else {
        out.putVarint(width).putValue(argument.in(Value.NONE));
      }
    }
  }

  public static Continuation readFrom(ByteReader in) {
    var goal = new Goal(in.getName(), Adornment.readFrom(in), Evidence.NONE);
    int kind = in.getByte();
    int width = in.getInt(Byte.MAX_VALUE);
    int peerColumn = in.getInt(width - 1);
    List<Operand> arguments = new ArrayList<>();
    while (arguments.size() < goal.adornment().given()) {
      int column = in.getInt(width);
      arguments.add(column < width ? new Operand.Slot(column) : new Operand.Constant(constant(in)));
    }
    return new Continuation(
        goal, kind == 1, kind == 2, width, new Projection(arguments), peerColumn);
  }

  private static Value constant(ByteReader in) {
    Value value = in.getValue();
    if (!SizeLimits.fits(value)) {
      throw new MalformedException(SizeLimits.LONG_TEXT);
    }
    return value;
  }
}
