package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Message;

/** What one step makes may travel in several batches, and they may arrive in any order. */
class SplitBatchTest {
  private static final String NOTE = "note(\"%s\"). ".formatted("d".repeat(8000));

  /** One step makes three batches of this. */
  private static final String WIDE =
      ".export wide. wide(N, D) :- lot(N), note(D). " + NOTE + repeated("lot(%d).", 600);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "shown(C) :- C = count { N, D : wide@c(N, D) }. | 600",
        "shown(C) :- C = count { N, D : passed@d(N, D) }. | 600",
        "shown(N) :- at(N), not has(N, _). has(N, D) :- wide@c(M, D), N = M + 0. | 600",
        "shown(N) :- lot(N), note(D), not wide@c(N, D). | 600",
      })
  void aNegationOrACountSeesEveryBatchWhateverTheirOrder(String rule, String expected) {
    String keeper = ".export shown. at(0). at(300). at(599). at(600). " + NOTE + rule;
    String between = ".export passed. passed(N, D) :- wide@c(N, D).";
    for (int seed = 0; seed < 4; seed++) {
      var peers = new Peers("", keeper + repeated("lot(%d).", 601), WIDE, between);
      peers.hold((_, _) -> true);
      var answer = peers.start("?- shown@b(X).", false, false);
      var random = new SplittableRandom(seed);
      while (!answer.isOver()) {
        peers.pass(1 + random.nextInt(4));
        peers.releaseAny(random);
      }
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.rows()).containsExactly(expected);
    }
  }

  @Test
  void anOriginThatReleasesAtAnyTimeOpensNoGuardWhileOneBatchIsMissing() {
    String keeper =
        ".export shown. shown(classified) :- C = count { N, D : wide@c(N, D) }, C < 600.";
    for (int lost = 0; lost <= 3; lost++) {
      var peers = new Peers("", keeper, WIDE);
      List<Message> all = new ArrayList<>();
      List<Message> large = new ArrayList<>();
      int lostBatch = lost;
      peers.tamper(
          message -> {
            all.add(message);
            if (message instanceof Message.Work work && work.batch().length > 8000) {
              large.add(work);
              return large.size() == lostBatch ? new Message.Check(0, 0) : work;
            }
            return message;
          });
      var answer = peers.start("?- shown@b(X).", false, false);
      peers.pass(1);
      Message first = all.getFirst();
      for (int step = 1; step < 60; step++) {
        for (int node : List.of(2, 4)) {
          var release = new Message.Release(first.query(), first.attempt(), step, step % 2, 999);
          peers.node(node).receive(0, new Codec().encode(release));
        }
        peers.pass(1);
      }
      assertThat(large).hasSize(3);
      assertThat(peers.heardBy('a')).doesNotContain("classified");
      assertThat(lost == 0 || !answer.isOver()).isTrue();
    }
  }

  private static String repeated(String fact, int times) {
    return IntStream.range(0, times).mapToObj(fact::formatted).collect(Collectors.joining(" "));
  }
}
