package org.peerlog.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.wire.LoadNote;

class ForecastTest {
  private static final int HUB = 1;
  private static final int SELDOM_NEEDED = 2;
  private static final int FULL = 3000;

  private final Hubs hubs = new Hubs();
  private final Forecast forecast = new Forecast(0, hubs);
  private long now = 1000;

  @BeforeEach
  void askSome() {
    for (int query = 0; query < 40; query++) {
      hubs.needed(query % 6 == 0 ? IntSet.of(SELDOM_NEEDED) : IntSet.of(HUB));
    }
  }

  @Test
  void aHubIsBelievedAboutItselfAndThatIsPassedOnUntilItLapses() {
    assertThat(hear(HUB, new LoadNote(FULL, 0, 0))).isEqualTo(FULL);
    assertThat(forecast.note(0, LoadNote.NO_NODE, now)).isEqualTo(new LoadNote(0, HUB, FULL));
    now += 2000;
    assertThat(forecast.note(0, LoadNote.NO_NODE, now).heardMillis()).isZero();
    assertThat(forecast.millis(now)).isZero();
  }

  @Test
  void aNodeThatFewQueriesNeedKeepsNoneFromStarting() {
    assertThat(hear(SELDOM_NEEDED, new LoadNote(FULL, 0, 0))).isZero();
    for (int witness = 10; witness < 15; witness++) {
      assertThat(hear(witness, new LoadNote(0, SELDOM_NEEDED, FULL))).isZero();
    }
    assertThat(forecast.note(0, LoadNote.NO_NODE, now).heardMillis()).isZero();
  }

  @Test
  void twoNodesCannotSpeakForAHubHoweverOftenTheyDoButThreeAreBelieved() {
    hear(HUB, new LoadNote(FULL, 0, 0));
    now += 2000;
    for (int frame = 0; frame < 20; frame++) {
      assertThat(hear(10 + frame % 2, new LoadNote(0, HUB, FULL))).isZero();
    }
    assertThat(hear(12, new LoadNote(0, HUB, 500))).isEqualTo(500);
    assertThat(forecast.note(0, LoadNote.NO_NODE, now).heardMillis())
        .as("hearsay is not passed on")
        .isZero();
  }

  @Test
  void noNumberOfWitnessesCanHaveAHubTakenForFullThatHasNotLatelySaidSo() {
    for (int frame = 0; frame < 100; frame++) {
      assertThat(hear(10 + frame % 9, new LoadNote(0, HUB, FULL))).isZero();
    }
    hear(HUB, new LoadNote(FULL, 0, 0));
    now += 11_000;
    for (int frame = 0; frame < 100; frame++) {
      assertThat(hear(10 + frame % 9, new LoadNote(0, HUB, FULL))).isZero();
    }
  }

  @Test
  void aHubsOwnWordOverrulesWitnesses() {
    hear(HUB, new LoadNote(FULL, 0, 0));
    for (int witness = 10; witness < 15; witness++) {
      hear(witness, new LoadNote(0, HUB, FULL));
    }
    assertThat(hear(HUB, new LoadNote(0, 0, 0))).isZero();
  }

  @Test
  void whatTheySayOfThisNodeIsASignThatItsLinkIsFullAndRefusesOnlyACrowd() {
    for (int query = 0; query < 20; query++) {
      hubs.needed(IntSet.of(0));
    }
    for (int witness = 10; witness < 15; witness++) {
      hear(witness, new LoadNote(0, 0, FULL));
    }
    assertThat(hear(0, new LoadNote(0, 0, 0))).isZero();
    assertThat(forecast.hasSignOfLoad(now)).isTrue();
    assertThat(forecast.refuses(-1, 10_000, /* hasCrowd= */ false, now)).isFalse();
    assertThat(forecast.refuses(-1, 10_000, /* hasCrowd= */ true, now)).isTrue();
  }

  private long hear(int sender, LoadNote note) {
    now += 20;
    forecast.hear(sender, note, now);
    return forecast.millis(now);
  }
}
