package org.peerlog.server.node.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.server.admission.Admissions;
import org.peerlog.server.admission.FakeAdmissionHost;

class AdmissionTickerTest {
  @Test
  void aWaitingQueryIsRefusedThoughNoWorkerEverHasATurn() throws Exception {
    var host = new FakeAdmissionHost();
    host.hasMemory = false;
    var admissions = new Admissions(0, 1, host, new CompositeMeterRegistry());
    var question = FakeAdmissionHost.question(new Asker(0, "auditor"), 10_000);
    try (var ticker = new AdmissionTicker(admissions)) {
      ticker.start();
      var admission = admissions.admit(question).toCompletableFuture();
      ticker.resume();
      host.now = 10_000;
      assertThat(admission.get(30, TimeUnit.SECONDS)).isInstanceOf(Queries.Busy.class);
    }
  }
}
