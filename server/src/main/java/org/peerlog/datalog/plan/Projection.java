package org.peerlog.datalog.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/** Makes one encoded row from some columns of another and some constants, without decoding. */
public final class Projection {
  private static final int CONSTANT = -1;

  /** For each column of the result, a column of the source or {@link #CONSTANT}. */
  private final int[] columns;

  private final Row[] constants;
  private final int constantBytes;
  private final Run[] runs;
  private final List<Operand> operands;

  /** Whether the result is neighbouring columns of the source, in their order. */
  private final boolean isRange;

  /** Some constants, and then some neighbouring columns of the source. Either may be none. */
  private record Run(Row constants, int first, int count) {}

  /**
   * @param operands constants, and slots that stand for the source's columns
   */
  Projection(List<Operand> operands) {
    this.operands = operands;
    columns = new int[operands.size()];
    constants = new Row[columns.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = operands.get(i) instanceof Operand.Slot(int column) ? column : CONSTANT;
      constants[i] = columns[i] == CONSTANT ? Row.of(operands.get(i).in(Value.NONE)) : Row.EMPTY;
    }
    int bytes = 0;
    boolean follows = true;
    for (int i = 0; i < columns.length; i++) {
      follows &= columns[0] >= 0 && columns[i] == columns[0] + i;
      bytes += constants[i].length();
    }
    constantBytes = bytes;
    isRange = follows;
    runs = runsOf(columns, constants);
  }

  /**
   * From a call's answer to its rule's. Null unless the rule takes every answer of the call, and
   * does nothing more than give some of its columns.
   */
  public static @Nullable Projection toEmit(Match match, Branch[] next) {
    if (!match.takesAll() || next.length != 1 || !(next[0].step() instanceof Step.Emit emit)) {
      return null;
    }
    List<Operand> operands = new ArrayList<>();
    for (Operand operand : emit.answer()) {
      if (!(operand instanceof Operand.Slot(int slot))) {
        operands.add(operand);
      } else if (slot >= match.firstNew()) {
        operands.add(new Operand.Slot(slot - match.firstNew()));
      } else {
        return null;
      }
    }
    return new Projection(operands);
  }

  /** Bytes that differ for any two projections that do. */
  public Row encoded() {
    var out = new ByteWriter(columns.length + Long.BYTES);
    for (int i = 0; i < columns.length; i++) {
      out.putByte(columns[i]).putRaw(constants[i]);
    }
    return out.asRow();
  }

  /** Whether the result is just the first so many columns of the source. */
  public boolean isFirstColumns(int count) {
    return isRange && columns.length == count && (count == 0 || columns[0] == 0);
  }

  List<Operand> operands() {
    return operands;
  }

  /** The constants, if the result is just those and then a whole source of that width. Or null. */
  public @Nullable Row constantsBeforeWhole(int width) {
    return runs.length == 1 && runs[0].first == 0 && runs[0].count == width
        ? runs[0].constants
        : null;
  }

  /**
   * @param view is pointed at the result, and returned. It may be the source itself.
   */
  public Row apply(Row source, Row view) {
    if (isRange) {
      view.wrap(source).dropFirst(columns.length == 0 ? 0 : columns[0]).keepFirst(columns.length);
    } else {
      var out = new ByteWriter(source.length() + constantBytes);
      write(source, out);
      view.wrap(out.array(), 0, out.size());
    }
    if (!SizeLimits.fits(view)) {
      throw MemoryLimitException.tooLarge();
    }
    return view;
  }

  /** Adds the result to a buffer. Its size is not checked. */
  public void write(Row source, ByteWriter out) {
    Row rest = new Row().wrap(source);
    int restColumn = 0;
    for (Run run : runs) {
      out.putRaw(run.constants);
      if (run.count > 0) {
        if (run.first < restColumn) {
          rest.wrap(source);
          restColumn = 0;
        }
        int from = rest.dropFirst(run.first - restColumn).from();
        out.putRaw(rest.bytes(), from, rest.dropFirst(run.count).from() - from);
        restColumn = run.first + run.count;
      }
    }
  }

  private static Run[] runsOf(int[] columns, Row[] constants) {
    List<Run> runs = new ArrayList<>();
    for (int i = 0; i < columns.length; ) {
      var leading = new ByteWriter(0);
      while (i < columns.length && columns[i] == CONSTANT) {
        leading.putRaw(constants[i++]);
      }
      int start = i;
      while (i < columns.length && columns[i] == columns[start] + i - start) {
        i++;
      }
      runs.add(new Run(leading.asRow(), i > start ? columns[start] : 0, i - start));
    }
    return runs.toArray(Run[]::new);
  }
}
