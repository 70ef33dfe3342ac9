package org.peerlog.acceptance.abuse;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;

/**
 * The well-behaved client. It audits one product at a steady rate, whether or not earlier audits
 * have ended, in turn at each node; one of its tokens is of the attackers' own member. It also
 * writes a fact now and then. Every audit must be complete and every write saved. Nothing is asked
 * again, so any 429 is a fault.
 */
final class Bystander {
  private static final Duration GAP = Duration.ofMillis(100);
  private static final int AUDITS_PER_WRITE = 5;

  private final List<PeerClient> auditors = new ArrayList<>();
  private final PeerClient writer;

  /** The times of some audits, each counted from when it was due to be sent. */
  record Times(List<Duration> sorted) {
    double millisAt(double quantile) {
      return sorted.get((int) Math.ceil(quantile * sorted.size()) - 1).toNanos() / 1e6;
    }

    @Override
    public String toString() {
      return "%d audits: p50 %.1f ms, p90 %.1f ms, p99 %.1f ms, slowest %.1f ms"
          .formatted(sorted.size(), millisAt(0.5), millisAt(0.9), millisAt(0.99), millisAt(1));
    }
  }

  Bystander(Cluster cluster) throws IOException {
    auditors.addAll(cluster.auditor("acme").eachCopy());
    String token = AbuseRun.newToken(cluster, "mallory", "bystander");
    auditors.add(cluster.client("mallory", token, List.of(cluster.peer("mallory").primary())));
    writer = cluster.owner("acme");
  }

  Times runFor(Duration time, Findings findings) throws InterruptedException {
    List<Duration> times = Collections.synchronizedList(new ArrayList<>());
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      long start = System.nanoTime();
      for (int i = 0; i < time.dividedBy(GAP); i++) {
        int number = i;
        long due = start + i * GAP.toNanos();
        TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
        threads.execute(
            () -> {
              int client = number % auditors.size();
              audit(auditors.get(client), findings);
              Duration taken = Duration.ofNanos(System.nanoTime() - due);
              times.add(taken);
              findings.audited(taken);
              findings.note("audit by client %d took %d ms".formatted(client, taken.toMillis()));
              if (number % AUDITS_PER_WRITE == 0) {
                write(number, findings);
              }
            });
      }
    }
    return new Times(times.stream().sorted().toList());
  }

  private static void audit(PeerClient auditor, Findings findings) {
    try {
      Answer answer = auditor.ask(Target.AUDIT);
      if (!(answer.outcome() instanceof Outcome.Complete)
          || answer.rows().size() != Target.PARTS - 1) {
        findings.fault(
            "%s: an audit at %s had %d rows, and was %s"
                .formatted(Instant.now(), auditor.peer(), answer.rows().size(), answer.outcome()));
      }
    } catch (IOException | RuntimeException e) {
      findings.fault("%s: an audit at %s failed: %s".formatted(Instant.now(), auditor.peer(), e));
    }
  }

  private void write(int number, Findings findings) {
    try {
      writer.write(new Changes().add("log", number));
    } catch (IOException | RuntimeException e) {
      findings.fault("%s: a write failed: %s".formatted(Instant.now(), e));
    }
  }
}
