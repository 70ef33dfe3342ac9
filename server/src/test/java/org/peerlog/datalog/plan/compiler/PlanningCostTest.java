package org.peerlog.datalog.plan.compiler;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;

/**
 * Planning pays for its work in fuel, so that it can be stopped, and one legal rule fits in what a
 * slice may spend. Work is measured by what it allocates, which a busy machine does not change.
 */
class PlanningCostTest {
  private static final long STEPS_IN_A_SLICE = 2_000_000;
  private static final long MOST_BYTES_FOR_A_STEP = 1000;

  private static final String STORED =
      ".decl one(a: int). .decl two(a: int, b: int). .decl wide(%s)."
              .formatted(list(64, i -> "c" + i + ": int"))
          + IntStream.range(1, 64).mapToObj(i -> ".index wide(c" + i + ").").collect(joining())
          + "same(X, X) :- one(X).";

  record Shape(String name, String body) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Shape> shapes() {
    return Stream.of(
        new Shape(
            "calls, then long sums",
            calls(9) + ", " + list(240, i -> "0+".repeat(190) + "X9 != " + i)),
        new Shape("a short query", calls(50) + ", " + "0+".repeat(250) + "X50 > 1"),
        new Shape("a chain of calls", calls(256)),
        new Shape("a chain of facts", list(256, i -> "two(X%d, X%d)".formatted(i + 1, i))),
        new Shape(
            "scans before local calls",
            list(128, i -> "two(_A%d, _B%1$d)".formatted(i))
                + ", "
                + list(128, i -> "same(X0, _C%d)".formatted(i))),
        new Shape(
            "wide calls",
            list(
                256,
                i ->
                    "r@b(X%d, X%d, %s)"
                        .formatted(i, i + 1, list(62, j -> "_V" + (i / 2) + "_" + j)))),
        new Shape(
            "wide facts", list(256, i -> "wide(X0, %s)".formatted(list(63, j -> "_V" + (i + j))))),
        new Shape(
            "sums of many variables",
            list(128, i -> "r@b(X%d)".formatted(i))
                + ", "
                + list(
                    128,
                    i ->
                        IntStream.range(0, 128).mapToObj(j -> "X" + j).collect(joining("+"))
                            + " > "
                            + i)),
        new Shape(
            "functions",
            calls(2)
                + ", "
                + list(254, i -> "upper(".repeat(60) + "X2" + ")".repeat(60) + " != t" + i)),
        new Shape(
            "equations that a guard waits for",
            "one(X0), X254 > 0, "
                + list(254, i -> "X%d = X%d + %s1".formatted(254 - i, 253 - i, "0+".repeat(20)))),
        new Shape(
            "equations that feed calls",
            "one(X0), "
                + list(
                    85, i -> "X%d > 0, _U%d = X%2$d + 1, r@b(_U%2$d, X%1$d)".formatted(i + 1, i))),
        new Shape(
            "tries inside tries",
            "one(X0), "
                + tries("X0", "_", 6)
                + ", N = count { "
                + "Y : one(Y), "
                + tries("Y", "In", 6)
                + " }"),
        new Shape(
            "aggregates",
            "one(X0), "
                + list(
                    85,
                    i ->
                        "X%d = sum { S : r@b(X%d, Y), S = Y%s }"
                            .formatted(i + 1, i, "+1".repeat(250)))),
        new Shape(
            "recursion",
            "two(X0, _Y), "
                + list(254, i -> "r@b(%s)".formatted(list(64, j -> "_Y")))
                + ", p@b(X0)"));
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void aRuleIsPlannedWithinOneSliceAndPaysForItsWork(Shape shape) {
    var planner = new Planner(Program.parse(STORED + "p(X0) :- " + shape.body + "."));
    for (byte column : new byte[] {0, Adornment.BOUND}) {
      for (Evidence evidence : new Evidence[] {Evidence.NONE, Evidence.DIRECT}) {
        var goal = new Goal("p", new Adornment(new byte[] {column}), evidence);
        check(() -> planner.plan(goal));
        check(() -> planner.asWritten().plan(goal));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void soIsAQuery(Shape shape) {
    Program program = Program.parse(STORED);
    Query query = Query.parse("?- " + shape.body.replaceAll("\\bX", "_X") + ".", program);
    check(
        () -> new Planner(program).forQuery(query, program, _ -> true).plan(query, Evidence.NONE));
  }

  private static void check(Runnable planning) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var steps = new AtomicLong();
    long before = threads.getCurrentThreadAllocatedBytes();
    Fuel.runPaidBy((more, _) -> steps.addAndGet(more), planning);
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(steps.get()).isLessThan(STEPS_IN_A_SLICE);
    // Whichever plan comes first also loads the planner's classes.
    assertThat(allocated).isLessThan((16 << 20) + MOST_BYTES_FOR_A_STEP * steps.get());
  }

  private static String tries(String input, String prefix, int count) {
    return "%sG > 0, %s, r@b(%1$sG, %s)"
        .formatted(
            prefix,
            list(count, i -> "%sU%d = %s + 1".formatted(prefix, i, input)),
            list(count, i -> prefix + "U" + i));
  }

  private static String calls(int count) {
    return list(count, i -> "r@b(X%d, X%d)".formatted(i, i + 1));
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(", "));
  }
}
