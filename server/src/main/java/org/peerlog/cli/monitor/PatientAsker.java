package org.peerlog.cli.monitor;

import java.io.IOException;
import java.time.Duration;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;

/** Asks again where a person would, since nobody is there to do it. */
interface PatientAsker {
  /** A large portfolio takes minutes when every member asks at once. */
  int LONGER = 10;

  Answer askWithin(Duration deadline) throws IOException;

  /**
   * If only time was lacking, it asks once more with a longer deadline. A member that is out of
   * reach costs only the first.
   */
  default Answer ask(Duration deadline) throws IOException {
    Answer first = askWithin(deadline);
    boolean lackedTime =
        first.outcome() instanceof Outcome.Busy
            || (first.outcome() instanceof Outcome.Incomplete(var verdict)
                && verdict.missing().stream().anyMatch(each -> each.reason().equals("deadline"))
                && verdict.missing().stream()
                    .noneMatch(each -> each.reason().equals("unreachable")));
    return lackedTime ? askWithin(deadline.multipliedBy(LONGER)) : first;
  }
}
