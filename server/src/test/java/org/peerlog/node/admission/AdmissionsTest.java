package org.peerlog.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Question;
import org.peerlog.language.Program;
import org.peerlog.language.Query;
import org.peerlog.value.Dates;
import org.peerlog.value.Value;

/** A new node, whose queries have 5 s, and from whose sites no report comes for three seconds. */
class AdmissionsTest {
  private static final Question QUESTION =
      new Question(
          new Peer(0, Value.of("acme"), 0, 1),
          "auditor",
          false,
          Query.parse("p(1). ?- p(X).", Program.EMPTY),
          Map.of(),
          Dates.TODAY,
          Duration.ofSeconds(5));

  private long now;
  private final Admissions admissions =
      new Admissions(
          0, 2, () -> 1, (_, _) -> {}, () -> now, () -> true, new CompositeMeterRegistry());
  private final LoadMonitor worker = admissions.newMonitor();

  /** How long each refusal took. */
  private final List<Long> refusals = new ArrayList<>();

  @Test
  void aNodeThatIsTooBusyToReportKeepsFewOfACrowd() {
    worker.beginTurn(now);
    askForTwoSeconds(200);
    assertThat(refusals).hasSizeGreaterThan(170).allMatch(millis -> millis < 1000);
  }

  @Test
  void butAllOfALightLoad() {
    worker.beginTurn(now);
    askForTwoSeconds(20);
    assertThat(refusals).isEmpty();
  }

  @Test
  void andSilenceAloneGetsNothingRefused() {
    askForTwoSeconds(200);
    assertThat(refusals).isEmpty();
  }

  private void askForTwoSeconds(int queries) {
    for (; now < 3000; now++) {
      if (now < 2000 && now % (2000 / queries) == 0) {
        long askedAt = now;
        var _ =
            admissions
                .admit(QUESTION)
                .thenAccept(
                    admission -> {
                      if (admission instanceof Queries.Busy) {
                        refusals.add(now - askedAt);
                      }
                    });
      }
      if (now % Admissions.TICK_MILLIS == 0) {
        admissions.tick(1);
      }
    }
  }
}
