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
            || (lacks(first, "deadline") && !lacks(first, "unreachable"));
    return lackedTime ? askWithin(deadline.multipliedBy(LONGER)) : first;
  }

  /** Tries a share of the deadline first, and all of it if a member in reach needs more time. */
  default Answer ask(Duration share, Duration deadline) throws IOException {
    if (share.compareTo(deadline) < 0) {
      Answer brief = askWithin(share);
      if (!(brief.outcome() instanceof Outcome.Busy) && !lacks(brief, "deadline")) {
        return brief;
      }
    }
    return ask(deadline);
  }

  static boolean lacks(Answer answer, String reason) {
    return answer.outcome() instanceof Outcome.Incomplete(var verdict)
        && verdict.missing().stream().anyMatch(each -> each.reason().equals(reason));
  }
}
