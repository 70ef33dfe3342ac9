package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;

/**
 * An upgrade as an operator does it: stop a node, start it, wait until it serves, then the next.
 */
@Tag("long")
class RollingRestartIT {
  private static final SupplyRing RING = new SupplyRing(LocalCluster.peers(32));
  private static final int AUDITORS = 8;
  private static final int ANSWERS_PER_STAGE = 50;

  private final Queue<String> faults = new ConcurrentLinkedQueue<>();
  private final Semaphore rightAnswers = new Semaphore(0);
  private volatile boolean isOver;

  @Test
  void aRollingRestartUnderLoadGivesNoWrongOrIncompleteAnswer(@TempDir Path scratch)
      throws Exception {
    try (var cluster = LocalCluster.start(scratch, RING.peers(), 4);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      RING.install(cluster);
      RING.peers()
          .subList(0, AUDITORS)
          .forEach(peer -> threads.execute(() -> audit(cluster, peer)));
      try {
        awaitAnswers("before any restart");
        for (LocalNode node : cluster.nodes()) {
          node.stop();
          awaitAnswers("without " + node.folder());
          cluster.up();
        }
        awaitAnswers("after the last restart");
      } finally {
        isOver = true;
      }
    }
    assertThat(faults).isEmpty();
  }

  private void awaitAnswers(String stage) throws InterruptedException {
    rightAnswers.drainPermits();
    assertThat(rightAnswers.tryAcquire(ANSWERS_PER_STAGE, 2, TimeUnit.MINUTES))
        .as("queries complete %s; faults so far: %s", stage, faults)
        .isTrue();
  }

  /** Busy is an honest reply. Anything else but the exact answer is a fault. */
  private void audit(LocalCluster cluster, String peer) {
    try {
      while (!isOver) {
        Answer answer = cluster.auditor(peer).ask(SupplyRing.audit(peer));
        if (answer.outcome() instanceof Outcome.Busy busy) {
          Thread.sleep(busy.retryAfter());
          continue;
        }
        answer.requireComplete();
        assertThat(answer.rows()).doesNotHaveDuplicates();
        assertThat(Set.copyOf(answer.rows())).isEqualTo(RING.answer());
        rightAnswers.release();
      }
    } catch (IOException | InterruptedException | RuntimeException | AssertionError e) {
      faults.add("at " + peer + ": " + e);
    }
  }
}
