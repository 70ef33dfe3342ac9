package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.origin.RetryPolicy.Effect;
import org.peerlog.datalog.engine.origin.RetryPolicy.Progress;
import org.peerlog.datalog.engine.wire.FaultCause;

class RetryPolicyTest {
  @Test
  void aLastingFaultIsRetriedAtOnceAndThenLessAndLessOften() {
    assertThat(IntStream.rangeClosed(1, 10).mapToLong(RetryPolicy::pauseMillis))
        .containsExactly(0L, 0L, 0L, 50L, 100L, 200L, 400L, 800L, 1600L, 1600L);
  }

  @Test
  void anUnusableCopyThatIsNewsIsRetriedAtOnceHoweverLate() {
    var cause = new FaultCause.CopyUnavailable(3);
    var late = new Progress(20, 0, 10_000, false);

    assertThat(RetryPolicy.after(cause, Effect.NEW_ROUTE, late))
        .isEqualTo(new RetryPolicy.Retry(0));
    assertThat(RetryPolicy.after(cause, Effect.NONE, late)).isEqualTo(new RetryPolicy.Retry(1600));
    assertThat(RetryPolicy.after(cause, Effect.ORIGIN_STOPPED, late))
        .isEqualTo(new RetryPolicy.End());
  }

  @Test
  void aQueryThatLosesItsMemoryWaitsOnlyIfItCannotBeRefusedAndHasTime() {
    assertThat(afterLosingMemory(new Progress(1, 0, 10_000, true)))
        .isEqualTo(new RetryPolicy.End());
    assertThat(afterLosingMemory(new Progress(3, 2, 10_000, false)))
        .isEqualTo(new RetryPolicy.Retry(2000));
    assertThat(afterLosingMemory(new Progress(3, 2, 2000, false))).isEqualTo(new RetryPolicy.End());
  }

  private static RetryPolicy.Action afterLosingMemory(Progress progress) {
    return RetryPolicy.after(new FaultCause.NodeFull(3), Effect.NONE, progress);
  }
}
