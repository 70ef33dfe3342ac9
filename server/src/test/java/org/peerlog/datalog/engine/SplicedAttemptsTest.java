package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * A complete answer is all from one attempt. The supplier b names c's pump in the first attempt,
 * which ends when only a part of what c says about the pump has come.
 */
class SplicedAttemptsTest {
  private static final String SUPPLIER = ".export part. .decl part(name: text). ";
  private static final int AGENCY = 6;

  private final Peers peers =
      new Peers(
          "",
          SUPPLIER + "part(pump).",
          ".export status. status(pump, certified). status(valve, certified). "
              + "status(pump, recalled) :- recall@d(pump).",
          ".export recall. recall(pump).");

  @Test
  void aSupplierCannotTakeBackAPartOfWhichOnlyTheGoodNewsHasCome() {
    Peers.Answer answer = askAgainWith("");

    assertThat(answer.rows()).containsExactly("pump certified");
    assertThat(answer.missing()).containsExactly("a evaluation_error");
  }

  @Test
  void norCanItMakeUpTheCountWithAnotherPart() {
    assertThat(askAgainWith("part(valve).").missing()).containsExactly("a evaluation_error");
  }

  @Test
  void aSupplierThatKeepsToItsWordGivesACompleteAnswer() {
    Peers.Answer answer = askAgainWith("part(pump).");

    assertThat(answer.rows()).containsExactly("pump certified", "pump recalled");
    assertThat(answer.missing()).isEmpty();
  }

  private Peers.Answer askAgainWith(String parts) {
    peers.hold((_, to) -> to == AGENCY);
    Peers.Answer answer = peers.start("?- part@b(P), status@c(P, S).", false, false);
    peers.pass(50);
    assertThat(answer.rows()).containsExactly("pump certified");

    peers.changeStory('b', SUPPLIER + parts);
    peers.loseWhatIsHeld();
    peers.restart(2);
    peers.finish(answer);
    assertThat(answer.verdict().stats().attempts()).isGreaterThan(1);
    return answer;
  }
}
