package org.peerlog.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.node.admission.AdmissionStudy.Outcome;
import org.peerlog.node.admission.Consortium.Fate;
import org.peerlog.node.admission.Consortium.Shape;

/** Admission with many origins, in virtual time. */
class ConsortiumTest {
  @ParameterizedTest
  @CsvSource({"400, 300, 3", "12, 300, 0.5"})
  void aBurstThatFitsIsServed(int nodes, int capacity, double hop) {
    Outcome burst = AdmissionStudy.burst(new Shape(nodes, capacity, hop), 7);
    assertThat(burst.count(Fate.ON_TIME)).isGreaterThanOrEqualTo(1900);
    assertThat(burst.count(Fate.LATE)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"400, 200, 3", "12, 200, 0.5"})
  void anOverloadIsRefusedPromptlyAndWastesLittleWork(int nodes, int capacity, double hop) {
    Outcome overload = AdmissionStudy.steady(new Shape(nodes, capacity, hop), 7, 10);
    long served = overload.count(Fate.ON_TIME);
    assertThat(overload.count(Fate.OPEN)).isZero();
    assertThat(overload.count(Fate.LATE)).isLessThanOrEqualTo(served / 1000);
    assertThat(overload.count(Fate.WITHDRAWN)).isLessThan(served / 100);
    assertThat(overload.goodput()).isGreaterThan(0.75 * capacity);
    assertThat(overload.medianSeconds(Fate.REFUSED)).isLessThan(0.5);
  }
}
