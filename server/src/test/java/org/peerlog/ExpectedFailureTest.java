package org.peerlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void aFailedAssertionIsExpected() throws Throwable {
    assertThat(ExpectedFailure.run("B1", "test", () -> assertEquals(1, 2)))
        .startsWith("B1 is open, and fails as expected: test: expected: <1>");
  }

  @Test
  void aPassIsReported() throws Throwable {
    assertThat(ExpectedFailure.run("B1", "test", () -> {}))
        .isEqualTo("ATTENTION: B1 is open, but its test PASSED: test");
  }

  @Test
  void anyOtherExceptionFailsTheTest() {
    assertThatThrownBy(() -> ExpectedFailure.run("B1", "test", () -> Integer.parseInt("one")))
        .isInstanceOf(NumberFormatException.class);
  }
}
