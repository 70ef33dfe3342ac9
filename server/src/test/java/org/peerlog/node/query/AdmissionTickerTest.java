package org.peerlog.node.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Question;
import org.peerlog.language.Program;
import org.peerlog.language.Query;
import org.peerlog.node.admission.Admissions;
import org.peerlog.value.Dates;
import org.peerlog.value.Value;

class AdmissionTickerTest {
  @Test
  void aWaitingQueryIsRefusedThoughNoWorkerEverHasATurn() throws Exception {
    var now = new AtomicLong();
    var admissions =
        new Admissions(
            0, 2, () -> 1, (_, _) -> {}, now::get, () -> false, new CompositeMeterRegistry());
    var question =
        new Question(
            new Peer(0, Value.of("acme"), 0, 1),
            "auditor",
            false,
            Query.parse("p(1). ?- p(X).", Program.EMPTY),
            Map.of(),
            Dates.TODAY,
            Duration.ofSeconds(10));
    try (var ticker = new AdmissionTicker(admissions, () -> 0)) {
      ticker.start();
      var admission = admissions.admit(question).toCompletableFuture();
      ticker.resume();
      now.set(10_000);
      assertThat(admission.get(30, TimeUnit.SECONDS)).isInstanceOf(Queries.Busy.class);
    }
  }
}
