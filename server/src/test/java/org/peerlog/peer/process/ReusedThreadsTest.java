package org.peerlog.peer.process;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class ReusedThreadsTest {
  private final ReusedThreads threads = new ReusedThreads("reused");

  @Test
  void anIdleThreadTakesTheNextTask() {
    Thread first = threadOf(() -> {});
    assertThat(threadOf(() -> {})).isSameAs(first);
  }

  @Test
  void aTaskNeverWaitsForAnother() {
    var gate = new Semaphore(0);
    var blocked = CompletableFuture.runAsync(gate::acquireUninterruptibly, threads);
    threads.execute(gate::release);
    blocked.join();
    assertThat(gate.availablePermits()).isZero();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aThreadWhosePriorityWasLoweredIsNotReused() {
    Thread lowered = threadOf(LowPriority::lowerThisThread);
    assertThat(threadOf(() -> {})).isNotSameAs(lowered);
  }

  @Test
  void aTaskInheritsNoInterruption() {
    var _ = threadOf(() -> Thread.currentThread().interrupt());
    assertThat(supplyAsync(Thread::interrupted, threads).join()).isFalse();
  }

  @Test
  void interruptingWorkThatHasEndedLeavesItsThreadAlone() throws Exception {
    var work = new Interruptible();
    assertThat(work.call(Thread::interrupted)).isFalse();
    work.interrupt();
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void workThatWasInterruptedBeforehandBeginsInterrupted() throws Exception {
    var work = new Interruptible();
    work.interrupt();
    assertThat(work.call(Thread::interrupted)).isTrue();
  }

  /** Returns once that thread is idle or has ended. */
  private Thread threadOf(Runnable task) {
    var ran = new CompletableFuture<Thread>();
    threads.execute(
        () -> {
          task.run();
          ran.complete(Thread.currentThread());
        });
    Thread thread = ran.join();
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }
}
