package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code limit} is only for a query that is too big in itself. */
class SmallQueryTest {
  private static final String WIDE = '"' + "d".repeat(8000) + '"';

  @Test
  void oneStepMayMakeMoreThanAFrameHolds() {
    String rules = ".export item, lot. item(b, %s). %s".formatted(WIDE, repeated("lot(%d).", 1500));
    var answer = new Peers("", rules).asAuditor("?- item@b(M, D), lot@M(N).");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).hasSize(1500);
  }

  @Test
  void aCountWaitsForAllTheBatchesOfItsCall() {
    String rules =
        ".export wide. wide(N, D) :- lot(N), note(D). note(%s). %s"
            .formatted(WIDE, repeated("lot(%d).", 1500));
    String counter = ".export total. total(C) :- C = count { N, D : wide@c(N, D) }.";
    assertThat(new Peers("", counter, rules).asAuditor("?- total@b(C).").rows())
        .containsExactly("1500");
  }

  @Test
  void thePlansOfOneNodesPeersAreNotAddedUp() {
    var rules = new String[25];
    Arrays.fill(rules, ".export code. " + repeated("code(x, %d).", 3000));
    rules[0] = "";
    String members =
        IntStream.range(1, rules.length)
            .mapToObj(i -> "member(%c).".formatted('a' + i))
            .collect(Collectors.joining());
    var answer = new Peers(rules).onSharedNodes().asOwner(members + " ?- member(M), code@M(C, 7).");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).hasSize(rules.length - 1);
  }

  @Test
  void rowsThatComeFasterThanTheOriginWorksDoNotFillItsMemory() {
    String rules =
        ".export wide. wide(A, B, D) :- n(A), n(B), note(D). note(%s). %s"
            .formatted(WIDE, repeated("n(%d).", 70));
    var peers = new Peers("", rules);
    peers.hold((_, to) -> to == 0);
    var answer = peers.start("?- wide@b(A, B, D).", false, false);
    peers.pass(100);
    peers.release();
    peers.deliver(); // About 40 MB, with no turn in between.
    assertThat(answer.cells.size()).isGreaterThan(4000);
    assertThat(peers.finish(answer).cells).hasSize(4900);
  }

  private static String repeated(String fact, int times) {
    return IntStream.range(0, times).mapToObj(fact::formatted).collect(Collectors.joining(" "));
  }
}
