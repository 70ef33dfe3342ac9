package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;

/**
 * Audits a ring from each of its peers without pause. Closing fails if any answer was not exact.
 */
final class Auditors implements AutoCloseable {
  private static final int ANSWERS_IN_A_STAGE = 30;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<String> faults = new ConcurrentLinkedQueue<>();
  private final Semaphore rightAnswers = new Semaphore(0);
  private volatile boolean isOver;

  Auditors(LocalCluster cluster, SupplyRing ring) {
    ring.peers().forEach(peer -> threads.execute(() -> audit(cluster, ring, peer)));
  }

  void awaitAnswers(String stage) throws InterruptedException {
    rightAnswers.drainPermits();
    assertThat(rightAnswers.tryAcquire(ANSWERS_IN_A_STAGE, 2, TimeUnit.MINUTES))
        .as("audits complete %s; faults so far: %s", stage, faults)
        .isTrue();
  }

  private void audit(LocalCluster cluster, SupplyRing ring, String peer) {
    try {
      while (!isOver) {
        Answer answer = cluster.auditor(peer).ask(SupplyRing.audit(peer));
        if (answer.outcome() instanceof Outcome.Busy busy) {
          Thread.sleep(busy.retryAfter());
          continue;
        }
        answer.requireComplete();
        assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ring.answer());
        rightAnswers.release();
      }
    } catch (IOException | InterruptedException | RuntimeException | AssertionError e) {
      faults.add("at " + peer + ": " + e);
    }
  }

  @Override
  public void close() {
    isOver = true;
    threads.close();
    assertThat(List.copyOf(faults)).isEmpty();
  }
}
