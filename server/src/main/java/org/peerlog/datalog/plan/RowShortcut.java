package org.peerlog.datalog.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Literal.Comparison.Operator;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Makes a query's row from a call's answer without the interpreter. One rule must give some columns
 * of every answer. Other rules may go on from the same call, if they all begin with tests such as
 * {@code Kind != 0}: an answer that fails one of those needs none of them.
 */
public final class RowShortcut {
  private final Projection projection;

  /** Null if there are no other rules. */
  private final @Nullable List<Exclusion> exclusions;

  private record Exclusion(int column, Row value) {}

  private RowShortcut(Projection projection, @Nullable List<Exclusion> exclusions) {
    this.projection = projection;
    this.exclusions = exclusions;
  }

  /** Null if no answer can take a shortcut. */
  public static @Nullable RowShortcut of(Match match, Branch[] next) {
    if (next.length == 0
        || next.length > 2
        || !(Projection.toEmit(match, new Branch[] {next[0]}) instanceof Projection projection)) {
      return null;
    }
    if (next.length == 1) {
      return new RowShortcut(projection, null);
    }
    List<Exclusion> exclusions = new ArrayList<>();
    Branch[] rest = {next[1]};
    while (rest.length == 1
        && rest[0].step() instanceof Step.Test(var operator, Operand.Slot(int slot), var right)
        && operator == Operator.NOT_EQUAL
        && (right instanceof Operand.Slot || right instanceof Operand.Constant)) {
      if (slot >= match.firstNew() && right instanceof Operand.Constant(Value value)) {
        exclusions.add(new Exclusion(slot - match.firstNew(), Row.of(value)));
      }
      rest = rest[0].next();
    }
    return exclusions.isEmpty() ? null : new RowShortcut(projection, exclusions);
  }

  /** Whether {@link #projection} gives all that comes of this well-formed answer. */
  public boolean covers(Row answer) {
    return coversByLastColumns(0, answer);
  }

  /** Whether an answer's columns from that one on suffice to show that it {@link #covers} it. */
  public boolean coversByLastColumns(int first, Row last) {
    if (exclusions == null) {
      return true;
    }
    for (Exclusion each : exclusions) {
      if (each.column >= first && last.hasAt(each.column - first, each.value)) {
        return true;
      }
    }
    return false;
  }

  public Projection projection() {
    return projection;
  }
}
