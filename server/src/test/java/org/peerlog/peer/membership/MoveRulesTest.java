package org.peerlog.peer.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.FormerCopy;

class MoveRulesTest {
  private static final List<String> KEYS =
      Stream.of("0", "1", "2", "3").map(digit -> digit.repeat(64)).toList();
  private static final OwnerChoices FORMER_IS_OFF = new OwnerChoices(false, true, List.of());

  @Test
  void aRestoredOwnersFolderCannotCallANodeOffThatHasHeldThePeerSince() {
    var authority = new SimulatedAuthority(KEYS);
    assertThat(authority.place(0, 2, KEYS, FORMER_IS_OFF)).isPresent();
    authority.backUpOwnersFolder();
    assertThat(authority.place(0, 1, KEYS, OwnerChoices.NONE)).isPresent();
    authority.restoreOwnersFolder();

    assertThat(authority.place(0, 3, KEYS, OwnerChoices.NONE)).isEmpty();
    assertThat(authority.place(0, 3, KEYS, FORMER_IS_OFF)).isPresent();
  }

  /** The copy on node 0 would take node 1 for one that it had settled with long before. */
  @ParameterizedTest(name = "it has left again: {0}")
  @ValueSource(booleans = {false, true})
  void norCanItBringAPeerBackWithAnEarlierLeavingOfSuchANode(boolean hasLeft) {
    var authority = new SimulatedAuthority(KEYS);
    assertThat(authority.place(0, 2, KEYS, OwnerChoices.NONE)).isPresent();
    authority.backUpOwnersFolder();
    assertThat(authority.place(0, 1, KEYS, OwnerChoices.NONE)).isPresent();
    if (hasLeft) {
      assertThat(authority.place(0, 2, KEYS, OwnerChoices.NONE)).isPresent();
    }
    authority.restoreOwnersFolder();
    assertThat(authority.readmitFromOwnersFolder(0, 3, KEYS, OwnerChoices.NONE)).isEmpty();
    authority.restoreOwnersFolder();
    assertThat(authority.readmitFromOwnersFolder(0, 3, KEYS, FORMER_IS_OFF)).isPresent();
  }

  @Test
  void aSignatureThatWasNeverInForceDoesNotCountInALaterMove() {
    var authority = new SimulatedAuthority(KEYS);
    authority.sign(0, 2, KEYS, FORMER_IS_OFF);
    assertThat(authority.place(0, 2, KEYS, OwnerChoices.NONE)).isEmpty();
    assertThat(authority.place(0, 3, KEYS, OwnerChoices.NONE)).isEmpty();

    authority.sign(0, 1, KEYS, OwnerChoices.NONE);
    assertThat(authority.place(0, 2, KEYS, OwnerChoices.NONE).orElseThrow().formerCopies())
        .extracting(FormerCopy::key, FormerCopy::isOff)
        .containsExactly(tuple(KEYS.get(1), false));
  }

  @Test
  void norForANodeThatHadLeftBeforeAndMayNotHaveHeard() {
    var authority = new SimulatedAuthority(KEYS);
    assertThat(authority.place(0, 2, KEYS, OwnerChoices.NONE)).isPresent();
    authority.sign(0, 2, KEYS, FORMER_IS_OFF);
    assertThat(authority.place(0, 2, KEYS, OwnerChoices.NONE)).isEmpty();

    assertThat(authority.place(0, 2, KEYS, FORMER_IS_OFF)).isPresent();
    assertThat(authority.place(0, 3, KEYS, OwnerChoices.NONE)).isPresent();
  }
}
