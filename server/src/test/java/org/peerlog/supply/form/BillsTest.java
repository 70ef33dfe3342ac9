package org.peerlog.supply.form;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class BillsTest {
  private static final int PARTS = 30;
  private static final Value MAKER = Value.of("b");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartIsTracedExactlyIfItLeadsToAnEndInWhateverOrderLinesCome(boolean isComplete) {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      MemoryAccount memory = JudgementTest.memory(1 << 20);
      var parts = new Parts(memory);
      var bills = new Bills(parts, memory);
      parts.number(Row.of(Value.of(0), MAKER)); // Part 0 is never reached, and part 1 is raw.
      for (int part = 1; part < PARTS; part++) {
        parts.reach(Row.of(Value.of(part), MAKER));
      }
      int[] assemblies = random.ints(45, 1, PARTS).toArray();
      int[] components = random.ints(45, 0, PARTS).toArray();
      var expected = new BitSet();
      expected.set(isComplete ? 0 : 1, 2);
      for (int step = 0; step < PARTS * assemblies.length; step++) {
        if (expected.get(components[step % assemblies.length])) {
          expected.set(assemblies[step % assemblies.length]);
        }
      }

      for (int line = 0; line < assemblies.length; line++) {
        bills.add(assemblies[line], Row.of(Value.of(components[line]), MAKER, MAKER));
      }
      bills.numberLines();
      bills.trace(part -> part == 1, isComplete);

      for (int part = 1; part < PARTS; part++) {
        assertThat(bills.isTraced(part))
            .as("seed %d, part %d", seed, part)
            .isEqualTo(expected.get(part));
      }
    }
  }
}
