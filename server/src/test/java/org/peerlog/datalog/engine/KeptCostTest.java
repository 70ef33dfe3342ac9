package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.Likeness;
import org.peerlog.datalog.engine.kept.MemoryFiles;
import org.peerlog.datalog.engine.wire.Visit;

/** When an audit uses kept tables, on a tree of 4,095 parts that b and c make by turns. */
class KeptCostTest {
  private static final int PARTS = 4095;
  private static final String RULES =
      """
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      graded(P, G) :- status(P, G).
      .export source, status, graded.
      """;
  private static final String TREE =
      """
      bom(A, B, %1$s) :- A < 2048, B = 2 * A.
      bom(A, B, %1$s) :- A < 2048, B = 2 * A + 1.
      .mode bom(+, ?, ?). .mode source(+, ?, ?).
      """;
  private static final String AUDIT = "?- source(top, P, M), status@M(P, S).";
  private static final String PORTFOLIO = "?- source(top, P, M), graded@M(P, S).";

  private final MemoryFiles files = new MemoryFiles();
  private final KeptStore store =
      new KeptStore(
          new KeptStore.Settings(
              1 << 24, 1 << 24, 1, Map.of("graded", new Likeness("status", Likeness.NO_COLUMN))),
          files);
  private final Peers peers =
      new Peers(
              RULES + "bom(top, 1, b). status(top, good).",
              RULES + TREE.formatted("c") + "status(1, good).",
              RULES + TREE.formatted("b") + "status(2, good).")
          .keeping(store);
  private List<String> rows = List.of("1 b good", "2 c good");

  @Test
  void overAFastNetworkAnAuditKeepsAndConfirmsOnlyItsFirstParts() {
    confirmedIn(peers.asAuditor(AUDIT));
    long bytes = store.diskBytes();

    assertThat(confirmedIn(peers.asAuditor(AUDIT))).isBetween(50L, 64L);
    assertThat(store.diskBytes()).isEqualTo(bytes).isLessThan(64 * 64);
  }

  @Test
  void guessesThatOutgrowTheAllowanceMakeNoVisitOfTheirOwn() {
    confirmedIn(peers.asAuditor(AUDIT));
    List<Visit> visits = new ArrayList<>();
    peers.tamper(
        message -> {
          if (message instanceof Visit visit) {
            visits.add(visit);
          }
          return message;
        });
    peers.hold((_, to) -> to == 0);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    peers.pass(3);

    assertThat(visits).as("only b is due").hasSize(1);
    peers.release();
    assertThat(confirmedIn(peers.finish(answer))).isPositive();
  }

  @Test
  void overASlowNetworkItConfirmsAllUntilTheOriginIsBusy() {
    confirmedIn(askOverSlowNetwork(peers, AUDIT));
    assertThat(confirmedIn(askOverSlowNetwork(peers, AUDIT))).isEqualTo(PARTS);

    peers.setBusy(0, 90);

    assertThat(confirmedIn(askOverSlowNetwork(peers, AUDIT))).isBetween(50L, 64L);
  }

  @Test
  void aPortfolioConfirmsAllWhateverItsDeadlineAndTheLoad() {
    peers.setBusy(0, 90);
    confirmedIn(peers.asAuditor(PORTFOLIO));

    assertThat(confirmedIn(peers.asAuditor(PORTFOLIO))).isEqualTo(PARTS);
  }

  @Test
  void aChangedRecordIsReplacedThoughTheAllowanceIsSpent() {
    confirmedIn(peers.asAuditor(AUDIT));
    long before = confirmedIn(peers.asAuditor(AUDIT));
    peers.write();
    peers.changeStory('c', RULES + TREE.formatted("b") + "status(2, bad).");
    rows = List.of("1 b good", "2 c bad");

    assertThat(confirmedIn(peers.asAuditor(AUDIT))).isEqualTo(before - 1);
    assertThat(confirmedIn(peers.asAuditor(AUDIT))).isEqualTo(before);
  }

  @Test
  void whatAnAuditFindsChangedServesTheNextNightToo() {
    String large = TREE.replace("2048", "4096");
    peers.write();
    peers.changeStory('b', RULES + large.formatted("c") + "status(1, good).");
    peers.changeStory('c', RULES + large.formatted("b") + "status(2, good).");
    peers.deadline = Duration.ofMinutes(20);
    confirmedIn(peers.asAuditor(AUDIT));
    peers.write();
    peers.changeStory('b', RULES + large.formatted("c") + "status(1, good). status(8191, bad).");
    rows = List.of("1 b good", "2 c good", "8191 b bad");
    peers.deadline = Duration.ofMinutes(1);
    assertThat(confirmedIn(peers.asAuditor(PORTFOLIO))).isEqualTo(8190);
    peers.deadline = Duration.ofMinutes(20);

    assertThat(confirmedIn(peers.asAuditor(AUDIT))).isEqualTo(8191);
  }

  @Test
  void anAuditNeverWaitsForTheDiskAndKeepsAgainWhatItCouldNotRead() {
    confirmedIn(askOverSlowNetwork(peers, AUDIT));
    Map<String, byte[]> old = Map.copyOf(files.files);
    files.isCold =
        (name, page) -> old.get(name) instanceof byte[] it && 4096 * (page + 1) <= it.length;

    assertThat(confirmedIn(askOverSlowNetwork(peers, AUDIT))).isLessThan(PARTS / 10);
    assertThat(confirmedIn(askOverSlowNetwork(peers, AUDIT))).isEqualTo(PARTS);
    assertThat(files.coldReads).isZero();
  }

  @Test
  void aWalkWithMinutesLeftReadsTheDisk() {
    peers.deadline = Duration.ofMinutes(20);
    confirmedIn(peers.asAuditor(AUDIT));
    files.isCold = (_, _) -> true;

    assertThat(confirmedIn(peers.asAuditor(AUDIT))).isEqualTo(PARTS);
    assertThat(files.coldReads).isPositive();
  }

  /** An origin judges the network by each query's first reply. */
  static Peers.Answer askOverSlowNetwork(Peers peers, String query) {
    peers.hold((_, to) -> to > 0);
    Peers.Answer answer = peers.start(query, false, false);
    peers.pass(40);
    peers.release();
    return peers.finish(answer);
  }

  private long confirmedIn(Peers.Answer answer) {
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(rows);
    store.maintain();
    return answer.verdict().stats().confirmed();
  }
}
