package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.MemoryFiles;
import org.peerlog.datalog.engine.wire.Visit;

/**
 * A walk with minutes goes back and forth between peers b and c. Peer b is on the twins 2 and 3, of
 * which routes prefer node 2.
 */
class FullTwinTest {
  private static final int STEPS = 8;
  private static final String RULES =
      """
      .export source, status.
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      """;

  private final Peers peers =
      new Peers(RULES + "bom(top, 0, b). status(top, good).", maker(0, 'c'), maker(1, 'b'));
  private final List<Integer> visited = new ArrayList<>();
  private boolean isVisit;
  private Runnable afterMove = () -> {};

  private static String maker(int parity, char supplier) {
    return IntStream.range(0, STEPS)
        .mapToObj(step -> 2 * step + parity)
        .map(
            part ->
                "status(%d, good). ".formatted(part)
                    + (part + 1 < 2 * STEPS
                        ? "bom(%d, %d, %s).".formatted(part, part + 1, supplier)
                        : ""))
        .collect(Collectors.joining("\n", RULES, ""));
  }

  @Test
  void itLeavesAFullTwinForAnIdleOneAndKeepsItsVersion() {
    peers.setBusy(2, 100);

    Peers.Answer answer = walk(15_000);

    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
    assertThat(visited).startsWith(2).endsWith(3).isSorted();
    // The first visit arrives after one write.
    assertThat(answer.verdict().versions()).containsEntry("b", 2L).containsEntry("c", 2L);
  }

  @ParameterizedTest(name = "{0}% and {1}% busy, and a visit waits {2} ms")
  @CsvSource({"100, 90, 15000", "50, 0, 15000", "100, 0, 2500"})
  void itStaysWithItsTokensUnlessItWaitsBehindOthersAndNeedNot(int usual, int other, int wait) {
    peers.setBusy(2, usual);
    peers.setBusy(3, other);

    assertThat(walk(wait).verdict().stats().attempts()).isOne();
    assertThat(visited).containsOnly(2);
  }

  @Test
  void theNextNightBeginsWhereTheLastEndedThoughItsNodeHasRestarted() {
    var files = new MemoryFiles();
    var settings = new KeptStore.Settings(1 << 20, 1 << 20, 1, Map.of());
    var store = new KeptStore(settings, files);
    peers.keeping(store).setBusy(2, 100);
    walk(15_000);
    store.maintain();
    store = new KeptStore(settings, files);
    store.maintain();
    peers.keeping(store).restartUnnoticed(0);
    peers.setBusy(2, 0);
    visited.clear();

    assertThat(walk(100).verdict().stats().attempts()).isOne();
    assertThat(visited).containsOnly(3);
  }

  @Test
  void itNeverMovesBack() {
    peers.setBusy(2, 100);
    afterMove =
        () -> {
          peers.setBusy(2, 0);
          peers.setBusy(3, 100);
        };

    assertThat(walk(15_000).verdict().stats().attempts()).isEqualTo(2);
    assertThat(visited).endsWith(3).isSorted();
  }

  @Test
  void itReturnsIfTheOtherIsLost() {
    peers.setBusy(2, 100);
    afterMove = () -> peers.cut((_, to) -> to == 3);

    walk(15_000);

    assertThat(visited).contains(3).endsWith(2);
  }

  /** Each visit to either twin takes that long, and every peer writes meanwhile. */
  private Peers.Answer walk(int waitMillis) {
    peers.deadline = Duration.ofHours(1);
    peers.tamper(
        message -> {
          isVisit = message instanceof Visit;
          return message;
        });
    peers.hold(
        (_, to) -> {
          if (!isVisit || to / 2 != 1) {
            return false;
          }
          visited.add(to);
          if (to == 3) {
            afterMove.run();
          }
          return true;
        });
    Peers.Answer answer = peers.start("?- source(top, P, M), status@M(P, S).", false, false);
    while (!answer.isOver()) {
      peers.pass(waitMillis);
      peers.write();
      peers.release(2);
      peers.release(3);
    }
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 2 * STEPS)
                .mapToObj(part -> "%d %s good".formatted(part, part % 2 == 0 ? "b" : "c"))
                .toList());
    return answer;
  }
}
