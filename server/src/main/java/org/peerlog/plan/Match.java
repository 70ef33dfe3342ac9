package org.peerlog.plan;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.Value;

/** How a row meets a frame: each column either fills a slot or must equal an operand. */
public final class Match {
  private final int[] slots;
  private final @Nullable Operand[] expected;

  /**
   * @param expected null where the column fills its entry of {@code slots}
   */
  Match(int[] slots, @Nullable Operand[] expected) {
    this.slots = slots;
    this.expected = expected;
  }

  public int width() {
    return slots.length;
  }

  /**
   * Whether the row that starts at {@code from} agrees with the frame, whose new slots it fills.
   */
  public boolean apply(Value[] cells, int from, Value[] frame) {
    for (int i = 0; i < slots.length; i++) {
      Operand operand = expected[i];
      if (operand == null) {
        frame[slots[i]] = cells[from + i];
      } else if (!operand.in(frame).equals(cells[from + i])) {
        return false;
      }
    }
    return true;
  }

  /** The values that the first {@code count} columns must have. */
  public Value[] leading(int count, Value[] frame) {
    var values = new Value[count];
    Arrays.setAll(values, i -> requireNonNull(expected[i]).in(frame));
    return values;
  }

  Stream<Operand> operands() {
    return Arrays.stream(expected).flatMap(Stream::ofNullable);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Match that
        && Arrays.equals(slots, that.slots)
        && Arrays.equals(expected, that.expected);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(slots) + Arrays.hashCode(expected);
  }

  IntStream comparedColumns() {
    return IntStream.range(0, slots.length).filter(i -> expected[i] != null);
  }
}
