package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Terms;

/** A chain from a to l, whose last peer's first copy is silent, and whose peers are all written. */
class PinningTest {
  private static final int LAST_NODE = 22;

  private final Peers peers =
      new Peers(
          IntStream.rangeClosed('a', 'l')
              .mapToObj(
                  peer ->
                      ".export p. "
                          + (peer == 'l' ? "p(1)." : "p(X) :- p@%c(X).".formatted(peer + 1)))
              .toArray(String[]::new));
  private final Peers.Answer answer = peers.start("?- p(X).", false, false);

  @BeforeEach
  void stallAndWrite() {
    peers.hold((_, to) -> to == LAST_NODE);
    peers.pass(50);
    peers.write();
  }

  @Test
  void aLaterAttemptTellsEachNodeOnlyTheVersionsOfItsOwnPeers() {
    List<Message> sent = new ArrayList<>();
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    assertThat(failOver().stats().attempts()).isEqualTo(2);
    for (Message message : sent) {
      if (message instanceof Message.Work work) {
        assertThat(Terms.decode(work.terms()).pins()).isEmpty();
      } else if (message instanceof Message.VersionPins versionPins) {
        assertThat(versionPins.versions()).hasSize(1);
      }
    }
  }

  @Test
  void aVersionPinsThatIsOvertakenCostsAnAttemptAndChangesNoVersion() {
    // Either copy of f would remember its version, so the next attempt is to use one that forgot.
    peers.restart(11);
    peers.dropKeptVersions(11);
    peers.origin().suspected(10);
    peers.hold((from, to) -> to == LAST_NODE || (from == 0 && to == 11));
    assertThat(failOver().stats().attempts()).isEqualTo(3);
  }

  @Test
  void pinsThatArriveAgainAfterTheAttemptIsForgottenDoNotHoldASiteUntilTheDeadline() {
    List<Message.VersionPins> sent = new ArrayList<>();
    peers.tamper(
        message -> {
          if (message instanceof Message.VersionPins pins) {
            sent.add(pins);
          }
          return message;
        });
    var _ = failOver();
    peers.pass(6000);

    peers.node(2).receive(0, new Codec().encode(sent.getFirst()));
    assertThat(peers.node(2).footprint().sites()).isEqualTo(1);
    peers.pass(600);

    assertThat(peers.node(2).footprint().sites()).isZero();
  }

  private Verdict failOver() {
    peers.origin().suspected(LAST_NODE);
    Verdict verdict = peers.finish(answer).verdict();
    assertThat(answer.rows()).containsExactly("1");
    assertThat(verdict.versions()).containsEntry("f", 1L).containsEntry("l", 2L);
    return verdict;
  }
}
