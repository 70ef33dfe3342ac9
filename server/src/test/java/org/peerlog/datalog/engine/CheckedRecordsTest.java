package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;

/**
 * The records that come locked in the replies to checks. A loop of 24 parts goes round b, c and d,
 * and each part has a sub-assembly from its own maker.
 */
class CheckedRecordsTest {
  private static final int LOOP = 24;
  private static final String AUDIT = "?- source@b(0, P, M), status@M(P, S).";
  private static final String RULES =
      """
      .export source, status. .mode source(+, ?, ?).
      source(A, P, M) :- component(A, P, M).
      source(A, P, M) :- component(A, C, S), source@S(C, P, M).
      source(A, P, M) :- broker(A, C, S), source@S(C, P, M).
      broker(none, none, a).
      """;

  private final List<Message> sent = new ArrayList<>();

  @Test
  void aKnownLoopNeedsFewCallsAndItsRowsAreAllLogged() {
    Peers peers = taught(-1);
    int logged = peers.disclosed().size();

    assertThat(audit(peers).rows()).containsExactlyInAnyOrderElementsOf(rowsOf(_ -> true));
    assertThat(callsSent()).isLessThan(LOOP / 4);
    assertThat(
            peers.disclosed().stream()
                .skip(logged)
                .filter(entry -> entry.contains(" status "))
                .mapToInt(entry -> Integer.parseInt(entry.split(" ", -1)[3]))
                .sum())
        .isBetween(2 * LOOP, 2 * LOOP + 4);
  }

  /** The path still names the parts beyond the cut, so they are checked. */
  @Test
  void aReplyShowsNothingOfAPartThatTheAuditDoesNotReach() {
    Peers peers = taught(-1);
    peers.write();
    peers.changeStory('c', rules(1, -1).replace("component(10, 11, d).", ""));
    int heard = peers.heardBy('a').length();

    assertThat(audit(peers).rows())
        .containsExactlyInAnyOrderElementsOf(rowsOf(part -> part != 0 && part % 100 <= 10));
    assertThat(peers.heardBy('a').substring(heard)).doesNotContain("grade_11_", "grade_120_");
    assertThat(locked()).hasSizeGreaterThan(LOOP - 4);
    assertThat(locked().stream().map(bytes -> bytes.length).distinct()).hasSize(1);
  }

  @Test
  void aPartThatIsCalledButIsNoAnswerGetsNoRow() {
    Peers peers = taught(10);

    assertThat(audit(peers).rows()).containsExactlyInAnyOrderElementsOf(rowsOf(part -> part != 11));
    assertThat(locked()).isNotEmpty();
  }

  @Test
  void aReplyHasNoRowsOfARelationThatIsNoLongerExported() {
    Peers peers = taught(-1);
    peers.supersede('d', rules(2, -1).replace(".export source, status.", ".export source."));
    Peers.Answer answer = audit(peers);

    assertThat(answer.missing()).containsExactly("d denied");
    assertThat(answer.rows()).isNotEmpty().noneMatch(row -> row.contains(" d "));
  }

  /**
   * @param brokered the part that buys the next by way of a broker, if any
   */
  private Peers taught(int brokered) {
    var peers =
        new Peers("", rules(0, brokered), rules(1, brokered), rules(2, brokered))
            .withPaths(PathSettings.of(1 << 20, 2));
    for (int i = 0; i < 3; i++) {
      peers.asAuditor(AUDIT);
      peers.pass(5000);
    }
    return peers;
  }

  private Peers.Answer audit(Peers peers) {
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    return peers.asAuditor(AUDIT);
  }

  private static String rules(int maker, int brokered) {
    var text = new StringBuilder(RULES);
    for (int part = maker; part < LOOP; part += 3) {
      int next = (part + 1) % LOOP;
      String relation = part == brokered ? "broker" : "component";
      text.append("%s(%d, %d, %c). ".formatted(relation, part, next, makerOf(next)));
      text.append("component(%d, %d, %c). ".formatted(part, 100 + part, makerOf(part)));
      for (int each : List.of(part, 100 + part)) {
        text.append("status(%d, grade_%d_). ".formatted(each, each));
      }
    }
    return text.toString();
  }

  private static char makerOf(int part) {
    return (char) ('b' + part % 100 % 3);
  }

  private static List<String> rowsOf(IntPredicate isReached) {
    return IntStream.concat(IntStream.range(0, LOOP), IntStream.range(100, 100 + LOOP))
        .filter(isReached)
        .mapToObj(part -> "%d %c grade_%d_".formatted(part, makerOf(part), part))
        .toList();
  }

  private int callsSent() {
    return sent.stream()
        .mapToInt(each -> each instanceof Visit visit ? WalkEntries.read(visit.calls()).size() : 0)
        .sum();
  }

  private List<byte[]> locked() {
    return sent.stream()
        .filter(VisitReply.class::isInstance)
        .flatMap(reply -> ((VisitReply) reply).paths().replies().stream())
        .map(VisitReply.Checked::locked)
        .toList();
  }
}
