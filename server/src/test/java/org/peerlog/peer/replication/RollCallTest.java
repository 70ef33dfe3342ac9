package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private final RollCall call = callOf("a", "b");

  @Test
  void answersCountOnlyOnceEachKeyHasAnsweredAgainAfterAllHad() {
    assertThat(call.due()).containsExactly("a", "b");
    call.take("a", from(1));
    call.take("a", from(1));
    long first = call.question();
    call.take("b", from(2));
    assertThat(call.answers()).isNull();
    assertThat(call.due()).containsExactly("a", "b");
    assertThat(call.question()).isNotEqualTo(first);

    call.take("b", from(2));
    call.take("a", from(1));
    assertThat(call.answers()).containsOnlyKeys("a", "b");
  }

  @Test
  void aMachineThatRestartsBetweenItsTwoAnswersMakesTheCallStartOver() {
    call.take("a", from(1));
    call.take("b", from(2));
    call.take("b", from(2));
    call.take("a", from(3));
    assertThat(call.answers()).isNull();
    assertThat(call.due()).containsExactly("a", "b");
  }

  @Test
  void oneKeyNeedsOnlyOneAnswer() {
    RollCall single = callOf("a");
    single.take("stranger", from(1));
    assertThat(single.answers()).isNull();
    single.take("a", from(1));
    assertThat(single.answers()).containsOnlyKeys("a");
  }

  @Test
  void onlyTheSilentKeysAreAskedAgain() {
    var _ = call.due();
    call.take("a", from(1));
    assertThat(call.due()).isEmpty();
    call.retry();
    assertThat(call.due()).containsExactly("b");
  }

  @Test
  void aFormerCopyAnswersOnlyUnderThePlacementThatItHasSaved() {
    byte[] asked =
        new ReplicationFrame(SimulatedNode.PEER, 5, new ReplicationMessage.Call(7)).encode();
    assertThat(from(1).replyTo(asked, 7, "a")).isNotNull();
    assertThat(from(1).replyTo(asked, 9, "a")).isNull();
  }

  private static RollCall callOf(String... keys) {
    var roll = new Roll(Roll.Mode.SERVING, List.of(), List.of(keys), false, false);
    return new RollCall(roll, new SplittableRandom(1)::nextLong);
  }

  private static RollAnswer from(long process) {
    return RollAnswer.ofNoStore(process);
  }
}
