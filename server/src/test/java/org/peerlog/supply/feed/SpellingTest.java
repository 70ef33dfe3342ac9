package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpellingTest {
  @ParameterizedTest
  @CsvSource({
    "HINGE, Hinge",
    "GEHÄUSE, GEHA\u0308USE",
    "GEHÄUSE, GEHAUSE",
    "00417, 417",
    "417, 417.0",
    "A-007, A7",
    "K-7731, K\u20137731",
    "K-7731, K-77\u200b31",
    "O RING, O\u00a0RING",
    "DOOR, D00R",
    "CAP-1, \u0421\u0410\u0420-1",
    "K-12, Ｋ－１２",
    "rivet-co, Rivet Co."
  })
  void namesThatLookAlikeHaveOneSkeleton(String one, String other) {
    assertThat(Spelling.skeleton(one)).isEqualTo(Spelling.skeleton(other));
  }

  @ParameterizedTest
  @CsvSource({"P-1-23, P-12-3", "100, 10", "101, 11", "DOOR, DR", "K-7731, K-7732"})
  void differentNumbersHaveDifferentSkeletons(String one, String other) {
    assertThat(Spelling.skeleton(one)).isNotEqualTo(Spelling.skeleton(other));
  }

  @ParameterizedTest
  @CsvSource({
    "HINGE, HNIGE, true",
    "HINGE, HINGES, true",
    "HINGE, HNGE, true",
    "HINGE, HINGF, true",
    "HINGE, HINGE-B, true",
    "HINGE, HINGE rev B, true",
    "HINGE, HINGE, false",
    "HINGE, HATCH, false",
    "HINGE, HINGE-PLATE, false",
    "K-7731, K-7732, false",
    "K-7731, K-7713, false",
    "K-7731, K-77310, false"
  })
  void aSlipIsOneChangeThatIsNotOnlyToDigits(String one, String other, boolean isSlip) {
    assertThat(Spelling.isOneSlipApart(one, other)).isEqualTo(isSlip);
    assertThat(Spelling.isOneSlipApart(other, one)).isEqualTo(isSlip);
  }
}
