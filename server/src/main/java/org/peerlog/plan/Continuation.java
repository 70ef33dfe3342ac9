package org.peerlog.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;
import org.peerlog.value.SizeLimits;
import org.peerlog.value.Value;

/**
 * A query's second call, where it is put to a peer that the first call's answer names, about values
 * in that answer: {@code source(K, Part, Maker), status@Maker(Part, Status)}. The answer can then
 * go to that peer by itself, and need not make a round trip by way of the origin.
 *
 * @param width of the first call's answers, whose columns the operands' slots stand for
 * @param binding from such an answer to the second call's binding
 * @param peerColumn the one that names the peer
 */
public record Continuation(
    Goal goal, boolean negated, int width, Projection binding, int peerColumn) {
  /** Null unless the plan is a query's body that begins with two such calls. */
  public static @Nullable Continuation in(Plan plan) {
    if (!plan.isQueryBody()
        || plan.goal().evidence() != Evidence.NONE
        || !(plan.roots()[0].step() instanceof Step.Call first)
        || first.target().traced()
        || first.match().comparedColumns().findAny().isPresent()) {
      return null;
    }
    Step step = plan.roots()[0].next()[0].step();
    Target second =
        step instanceof Step.Call call && call.refinement() == null
            ? call.target()
            : step instanceof Step.Await await ? await.target() : null;
    if (second == null
        || !(second.callee() instanceof Callee.Named(Goal goal))
        || !(second.peer() instanceof Operand.Slot(int peerSlot))
        || second.arguments().contains(Operand.Slot.SELF)
        || second.arguments().contains(Operand.Slot.TODAY)) {
      return null;
    }
    // The first step fills the slots after the peer's name and the date, one for each column.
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
        first.match().width(),
        new Projection(arguments),
        peerSlot - Plan.BINDING_SLOT);
  }

  /** The name of the peer to ask about one of the first call's answers. */
  public Row peerIn(Row answer, Row view) {
    return view.wrap(answer).dropFirst(peerColumn).keepFirst(1);
  }

  public void writeTo(ByteWriter out) {
    out.putString(goal.relation());
    goal.adornment().writeTo(out);
    out.putByte(negated ? 1 : 0).putVarint(width).putVarint(peerColumn);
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
    boolean negated = in.getByte() != 0;
    int width = in.getInt(Byte.MAX_VALUE);
    int peerColumn = in.getInt(width - 1);
    List<Operand> arguments = new ArrayList<>();
    while (arguments.size() < goal.adornment().given()) {
      int column = in.getInt(width);
      arguments.add(column < width ? new Operand.Slot(column) : new Operand.Constant(constant(in)));
    }
    return new Continuation(goal, negated, width, new Projection(arguments), peerColumn);
  }

  private static Value constant(ByteReader in) {
    Value value = in.getValue();
    if (!SizeLimits.fits(value)) {
      throw new MalformedException(SizeLimits.LONG_TEXT);
    }
    return value;
  }
}
