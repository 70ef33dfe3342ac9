package org.peerlog.datalog.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;

/**
 * How a row meets a frame: each column either fills a slot or must equal an operand.
 *
 * @param firstNew the first slot that it fills; the others follow in order
 */
public record Match(Operands columns, int firstNew) {
  public int width() {
    return columns.size();
  }

  /**
   * Whether the row that starts at {@code from} agrees with the frame, whose new slots it fills.
   */
  public boolean apply(Value[] cells, int from, Value[] frame) {
    int nextNew = firstNew;
    for (int i = 0; i < columns.size(); i++) {
      Value cell = cells[from + i];
      if (columns.isSlot(i, nextNew)) {
        frame[nextNew++] = cell;
      } else if (!columns.at(i, frame).equals(cell)) {
        return false;
      }
    }
    return true;
  }

  /** The values that the first {@code count} columns must have. */
  public Value[] leading(int count, Value[] frame) {
    var values = new Value[count];
    for (int i = 0; i < count; i++) {
      values[i] = columns.at(i, frame);
    }
    return values;
  }

  /** Matches this one's row and then the next step's, as one row. */
  public Match then(Match next) {
    List<Operand> both = new ArrayList<>(columns);
    both.addAll(next.columns);
    return new Match(new Operands(both), firstNew);
  }

  public Stream<Operand> operands() {
    return comparedColumns().mapToObj(columns::get);
  }

  /** Whether every row agrees with every frame. */
  boolean takesAll() {
    for (int i = 0; i < columns.size(); i++) {
      if (!columns.isSlot(i, firstNew + i)) {
        return false;
      }
    }
    return true;
  }

  public IntStream comparedColumns() {
    IntStream.Builder compared = IntStream.builder();
    int nextNew = firstNew;
    for (int i = 0; i < columns.size(); i++) {
      if (columns.isSlot(i, nextNew)) {
        nextNew++;
      } else {
        compared.add(i);
      }
    }
    return compared.build();
  }
}
