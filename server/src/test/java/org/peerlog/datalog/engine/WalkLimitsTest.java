package org.peerlog.datalog.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkEntry;

/**
 * Each limit beyond which a site leaves a subgoal to its tables, from both sides. The answer must
 * be the same, and the reports show that the limit was indeed crossed.
 */
class WalkLimitsTest {
  private static final EngineLimits USUAL = EngineLimits.usual(0);

  /** So that a limit on size is met before the one on fuel. */
  private static final EngineLimits AMPLE_FUEL =
      new EngineLimits(4096, 65_536, 1 << 20, 8 << 10, 0, 1 << 24, 400);

  private static final String AUDIT = "?- source@b(root, P, M), status@M(P, S).";
  private static final String SOURCE =
      """
      .export source, status.
      source(A, P, M) :- component(A, P, M).
      source(A, P, M) :- component(A, C, S), source@S(C, P, M).
      """;
  private static final String BUYER = SOURCE + "component(root, 0, c). status(root, new).";
  private static final String ONE_PART = SOURCE + "component(other, 0, c). part(0). ";
  private static final String NO_CERTIFIER = "";
  private static final String NUMBERS =
      each(10, "digit(%d). "::formatted)
          + "n(N) :- digit(A), digit(B), digit(C), N = 100 * A + 10 * B + C. ";

  /** By flag of a {@link WalkEntry}, how many of the maker's subgoals were reported with it. */
  private final int[] reported = new int[2 * WalkEntry.REFUSED];

  @ParameterizedTest
  @CsvSource({"30, 1", "40, 1", "64, 1", "66, 0", "300, 0"})
  void aPartHasAllItsStatusesHoweverLargeTheyAre(int kilobytes, int answered) {
    String pad = "x".repeat(1000);
    String maker = ONE_PART + each(kilobytes, i -> "status(0, %s%d). ".formatted(pad, i));

    audit(AMPLE_FUEL, maker, NO_CERTIFIER, rows(kilobytes, i -> "0 c " + pad + i));
    assertThat(reported[WalkEntry.ANSWERED]).isEqualTo(answered);
  }

  /** In the last case the tables keep a few of the components as well. */
  @ParameterizedTest
  @CsvSource({"30, 31, 31", "40, 41, 41", "64, 65, 65", "68, 68, 68", "300, 1, 299"})
  void aPartHasAllItsComponentsHoweverLargeTheyAre(int kilobytes, int least, int most) {
    String pad = "x".repeat(1000);
    String maker =
        SOURCE
            + "status(P, ok) :- component(0, P, c). "
            + each(kilobytes, i -> "component(0, %s%d, c). ".formatted(pad, i));

    audit(AMPLE_FUEL, maker, NO_CERTIFIER, rows(kilobytes, i -> pad + i + " c ok"));
    assertThat(reported[WalkEntry.CALLED]).isBetween(least, most);
  }

  @ParameterizedTest
  @CsvSource({"9, 1", "10, 0", "700, 0"})
  void aMakerCountsAllOfItsCertifiersAnswersHoweverMany(int answers, int answered) {
    String maker = ONE_PART + "status(P, N) :- part(P), N = count { U : approved@d(P, U) }.";
    String certifier =
        ".export approved. "
            + each(answers, i -> "approved(0, %s%d). ".formatted("x".repeat(105), i));

    audit(USUAL, maker, certifier, List.of("0 c " + answers));
    assertThat(reported[WalkEntry.ANSWERED]).isEqualTo(answered);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "4, 1", "5, 0", "50, 0"})
  void aPartMayNeedAnyNumberOfCallsToItsCertifier(int calls, int answered) {
    String maker =
        ONE_PART
            + "status(P, N) :- part(P), N = sum { U : lot(P, L), approved@d(L, U) }. "
            + each(calls, "lot(0, %d). "::formatted);
    String certifier =
        ".export approved. " + each(calls, i -> "approved(%d, %d). ".formatted(i, i + 1));

    audit(USUAL, maker, certifier, List.of("0 c " + calls * (calls + 1) / 2));
    assertThat(reported[WalkEntry.ANSWERED]).isEqualTo(answered);
  }

  @ParameterizedTest
  @CsvSource({"0", "500", "999"})
  void aCertifierThatDeclinesOnePartAmongManyCostsNoRow(int declined) {
    String maker =
        SOURCE
            + NUMBERS
            + "component(0, P, c) :- n(P). "
            + "status(P, N) :- n(P), N = count { U : approved@d(P, U) }.";
    String certifier =
        ".export approved. %s approved(P, 0) :- n(P). approved(%d, U) :- n(U)."
            .formatted(NUMBERS, declined);

    audit(AMPLE_FUEL, maker, certifier, rows(1000, i -> i + " c " + (i == declined ? 1000 : 1)));
    assertThat(reported[WalkEntry.ANSWERED]).isLessThan(1000);
  }

  /** The certifier is on the same node, so the parts wait for it one at a time. */
  @Test
  void aPartThatHasHeardFromItsCertifierHoldsNoMoreMemory() {
    String maker =
        SOURCE
            + NUMBERS
            + "component(0, P, c) :- n(P). "
            + "status(P, ok) :- n(P), approved@d(lot, U), U != none.";
    String certifier = ".export approved. approved(lot, %s).".formatted("x".repeat(900));
    Peers.Answer answer =
        new Peers(2 << 20, "", BUYER, maker, certifier).onSharedNodes().asOwner(AUDIT);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).hasSize(1000);
  }

  @ParameterizedTest
  @CsvSource({"20, 1", "400, 0"})
  void aChainOfSuccessorsIsFollowedToItsEndHoweverLong(int length, int answered) {
    String maker =
        ONE_PART
            + """
            hops(P, 0) :- last(P).
            hops(P, N) :- next(P, Q), hops(Q, K), N = K + 1.
            status(P, N) :- part(P), hops(P, N).
            """
            + "last(%d). ".formatted(length)
            + each(length, i -> "next(%d, %d). ".formatted(i, i + 1));

    audit(AMPLE_FUEL, maker, NO_CERTIFIER, List.of("0 c " + length));
    assertThat(reported[WalkEntry.ANSWERED]).isEqualTo(answered);
  }

  /** The parts form a chain, so the costly ones come first. The cheap ones soon earn more tries. */
  @ParameterizedTest
  @CsvSource({"2, 98, 98", "30, 1, 69"})
  void aMakerThatHasWastedWorkOnCostlyPartsStillAnswersForAll(int costly, int least, int most) {
    var littleFuel = new EngineLimits(4096, 65_536, 1 << 20, 8 << 10, 0, 1500, 400);
    String maker =
        SOURCE
            + NUMBERS
            + "status(P, N) :- costly(P), N = count { X : n(X), X >= P }. "
            + each(99, i -> "component(%d, %d, c). ".formatted(i, i + 1))
            + each(100, i -> (i < costly ? "costly(" + i : "status(" + i + ", 1") + "). ");

    audit(littleFuel, maker, NO_CERTIFIER, rows(100, i -> i + " c " + (i < costly ? 1000 - i : 1)));
    assertThat(reported[WalkEntry.ANSWERED]).isBetween(least, most);
  }

  /**
   * Asks with the certifier on another node and on the maker's, each time with an empty cache and
   * again. Only the first asking is counted.
   */
  private void audit(EngineLimits limits, String maker, String certifier, List<String> expected) {
    var apart = new Peers(limits, "", BUYER, maker, certifier);
    Peers together = new Peers(limits, "", BUYER, maker, certifier).onSharedNodes();
    apart.tamper(this::counted);
    for (Peers peers : List.of(apart, apart, together, together)) {
      Peers.Answer answer = peers.asOwner(AUDIT);
      peers.tamper(message -> message);

      assertThat(answer.missing()).isEmpty();
      assertThat(answer.rows().stream().sorted()).isEqualTo(expected.stream().sorted().toList());
      assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    }
  }

  private Message counted(Message message) {
    if (message instanceof VisitReply reply && reply.peers().getFirst().peer() == 2) {
      for (var entry = new RecordEntry(reply.records(), 1); entry.next(); ) {
        reported[WalkEntry.CALLED] += entry.has(RecordEntry.CALLED) ? 1 : 0;
        reported[WalkEntry.ANSWERED] += entry.has(RecordEntry.ANSWERED) ? 1 : 0;
      }
    }
    if (message instanceof Message.Report report) {
      for (Message.Visited visited : report.visited()) {
        for (WalkEntries.Entry entry : WalkEntries.read(visited.entries())) {
          for (int flag : List.of(WalkEntry.CALLED, WalkEntry.ANSWERED)) {
            reported[flag] += entry.peer() == 2 && entry.has(flag) ? 1 : 0;
          }
        }
      }
    }
    return message;
  }

  private static List<String> rows(int count, IntFunction<String> row) {
    return IntStream.range(0, count).mapToObj(row).toList();
  }

  private static String each(int count, IntFunction<String> clause) {
    return IntStream.range(0, count).mapToObj(clause).collect(joining());
  }
}
