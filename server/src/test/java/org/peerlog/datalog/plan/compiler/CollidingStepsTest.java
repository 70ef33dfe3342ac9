package org.peerlog.datalog.plan.compiler;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Match;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.proof.Proof;

/**
 * Steps are keys of the planner's tables, and whoever writes rules chooses them. Each kind here had
 * one hash code for all its steps, whatever the secret, so that planning took quadratic time.
 */
class CollidingStepsTest {
  private static final int BITS = 10;

  @Test
  void sumsOfTheSameTermsInAnotherOrder() {
    List<Integer> orders =
        IntStream.range(0, 1 << 12).filter(n -> Integer.bitCount(n) == 6).boxed().toList();
    String rules =
        orders.stream()
            .map(n -> "p(A):-e(A,B),A<%sA%s.".formatted(terms(n), ")".repeat(12)))
            .collect(joining());
    var planner = new Planner(Program.parse(".decl e(a: int, b: int). " + rules));

    Branch[] roots =
        requireNonNull(planner.plan(new Goal("p", new Adornment(new byte[] {0}), Evidence.NONE)))
            .roots();

    assertThat(roots[0].next()).hasSize(orders.size());
    assertAreSpread(Stream.of(roots[0].next()).map(Branch::step).toList());
  }

  @Test
  void functionsOfFunctionsInAnotherOrder() {
    assertAreSpread(
        all(
            n -> {
              Operand nested = new Operand.Slot(2);
              for (int i = 0; i < 2 * BITS; i++) {
                var function =
                    List.of(Expression.Function.values()).get((n >> (i / 2) & 1) ^ (i & 1));
                nested = new Operand.Call(function, List.of(nested));
              }
              return new Step.Assign(3, nested);
            }));
  }

  @Test
  void rowsOfSlots() {
    assertAreSpread(all(n -> new Step.Emit(new Operands(slots(n)))));
  }

  @Test
  void lookupsAndCitationsOfRelationsWithCollidingNames() {
    var none = new Operands(List.of());
    assertAreSpread(
        all(
            n ->
                new Step.Lookup(
                    new Index(0, name(n), List.of()), none, new Match(none, 2), false)));
    assertAreSpread(all(n -> cite(name(n), List.of())));
    assertAreSpread(all(n -> cite("p", slots(n))));
  }

  private static Step cite(String relation, List<Operand> arguments) {
    return new Step.Cite(
        2,
        List.of(Proof.By.values()).get(0),
        Operand.Slot.SELF,
        relation,
        arguments.stream().map(Optional::of).toList(),
        List.of(),
        List.of(),
        false,
        null);
  }

  private static String terms(int bits) {
    return IntStream.range(0, 12)
        .mapToObj(i -> (bits >> i & 1) == 0 ? "A+(" : "B+(")
        .collect(joining());
  }

  private static List<Operand> slots(int bits) {
    return IntStream.range(0, BITS)
        .flatMap(i -> (bits >> i & 1) == 0 ? IntStream.of(2, 33) : IntStream.of(3, 2))
        .<Operand>mapToObj(Operand.Slot::new)
        .toList();
  }

  private static String name(int bits) {
    return IntStream.range(0, BITS)
        .mapToObj(i -> (bits >> i & 1) == 0 ? "aa" : "bB")
        .collect(joining());
  }

  private static List<Step> all(IntFunction<Step> step) {
    return IntStream.range(0, 1 << BITS).mapToObj(step).toList();
  }

  private static void assertAreSpread(List<Step> steps) {
    assertThat(steps.stream().mapToInt(Step::hashCode).distinct().count())
        .isGreaterThan(steps.size() * 9L / 10);
  }
}
