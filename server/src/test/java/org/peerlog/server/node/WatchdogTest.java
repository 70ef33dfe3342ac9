package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.peerlog.peer.process.Heartbeat;
import org.peerlog.peer.process.KernelThread;
import org.peerlog.peer.process.WatchedReads;

/** The test makes each look itself, so nothing here depends on the machine's speed. */
class WatchdogTest {
  private static final int PATIENCE_LOOKS = 5;

  private final AtomicReference<@Nullable Heartbeat> turn = new AtomicReference<>();
  private final List<Boolean> changes = new ArrayList<>();
  private final Watchdog watchdog =
      new Watchdog(
          List.of(() -> null, turn::get),
          Duration.ofMillis(PATIENCE_LOOKS * Watchdog.LOOK_MILLIS),
          changes::add,
          /* isProcessBusy= */ () -> false);
  private final Semaphore disk = new Semaphore(0);
  private volatile boolean isOver;

  @AfterEach
  void end() {
    isOver = true;
    disk.release();
    watchdog.close();
  }

  @Test
  void aWorkerWhoseReadHangsIsStuckUntilTheReadReturns() {
    Heartbeat worker = beginTurn(this::readForEver);
    look(PATIENCE_LOOKS);
    assertThat(changes).isEmpty();
    awaitBlocked(worker);
    look(3 * PATIENCE_LOOKS);
    assertThat(changes).containsExactly(true);
    finishRead(worker);
    look(1);
    assertThat(changes).containsExactly(true, false);
  }

  @Test
  void aReadThatHangsOnAVirtualThreadIsStuckUntilItReturns() throws InterruptedException {
    var reads = new WatchedReads();
    Thread reader =
        Thread.startVirtualThread(
            () ->
                reads.watch(
                    () -> {
                      disk.acquireUninterruptibly();
                      return true;
                    }));
    while (!disk.hasQueuedThreads()) {
      Thread.onSpinWait();
    }
    turn.set(reads.oldest());
    look(Watchdog.ENDLESS * PATIENCE_LOOKS + 1); // Its core may have gone on to other work.
    assertThat(changes).containsExactly(true);
    disk.release();
    reader.join();
    turn.set(reads.oldest());
    look(1);
    assertThat(changes).containsExactly(true, false);
  }

  @Test
  void aLongTurnOfSlowReadsIsNotStuck() {
    Heartbeat worker = beginTurn(this::readForEver);
    for (int read = 0; read < 2 * Watchdog.ENDLESS; read++) {
      look(PATIENCE_LOOKS);
      finishRead(worker);
    }
    assertThat(changes).isEmpty();
  }

  /** The looks follow each other at once, so the worker gets next to no time between two. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aWorkerThatComputesOrLacksACoreIsNotStuckUnlessThatNeverEnds() {
    Heartbeat worker =
        beginTurn(
            () -> {
              while (!isOver) {
                Thread.onSpinWait();
              }
            });
    for (int i = 0; i < Watchdog.ENDLESS * PATIENCE_LOOKS; i++) {
      awaitRunnable(worker);
      look(1);
    }
    assertThat(changes).isEmpty();
    look(1);
    assertThat(changes).containsExactly(true);
  }

  @Test
  void aWorkerThatWaitsForTheLockOfAThreadThatComputesIsNotStuck() {
    var lock = new Object();
    var isHeld = new AtomicBoolean();
    Runnable compute =
        () -> {
          synchronized (lock) {
            isHeld.set(true);
            while (!isOver) {
              Thread.onSpinWait();
            }
          }
        };
    var _ = beginTurn(compute);
    while (!isHeld.get()) {
      Thread.onSpinWait();
    }
    var _ = beginTurn(compute);
    look(10 * PATIENCE_LOOKS);
    assertThat(changes).isEmpty();
  }

  /** So does one that waits for a class to be initialised, or for a lock in native code. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aWorkerThatWaitsForAThreadThatNoLockNamesIsNotStuckWhileThatComputes() {
    var _ =
        beginTurn(
            () -> {
              while (!isOver) {
                Thread.onSpinWait();
              }
            });
    Heartbeat worker = beginTurn(this::readForEver);
    awaitBlocked(worker);
    // The kernel names a sleeper's wait only once it has left the run queue, which takes a moment.
    long end = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!worker.awaitsAnotherThread()) {
      assertThat(end - System.nanoTime()).as("the time left to see its wait").isPositive();
    }
    Duration patience = Duration.ofMillis(PATIENCE_LOOKS * Watchdog.LOOK_MILLIS);
    try (var ofANode =
        new Watchdog(List.of(turn::get), patience, changes::add, WatchdogTest::awaitComputing)) {
      for (int i = 0; i < 10 * PATIENCE_LOOKS; i++) {
        ofANode.look();
      }
    }
    assertThat(changes).isEmpty();
  }

  @Test
  void anIdleWorkerIsNotStuck() {
    look(2 * Watchdog.ENDLESS * PATIENCE_LOOKS);
    assertThat(changes).isEmpty();
  }

  private Heartbeat beginTurn(Runnable work) {
    var begun = new CompletableFuture<Heartbeat>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              begun.complete(Heartbeat.ofThisThread());
              work.run();
            });
    turn.set(begun.join());
    return begun.join();
  }

  private void readForEver() {
    while (!isOver) {
      disk.acquireUninterruptibly();
      Heartbeat.beat();
    }
  }

  private void awaitBlocked(Heartbeat worker) {
    while (!disk.hasQueuedThreads() || worker.isRunnable()) {
      Thread.onSpinWait();
    }
  }

  /** The JVM may put any thread to sleep for a moment, and here a moment lasts for many looks. */
  private static void awaitRunnable(Heartbeat worker) {
    long end = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!worker.isRunnable()) {
      assertThat(end - System.nanoTime()).as("the time left for it to be runnable").isPositive();
    }
  }

  /** Likewise, any thread of the tests' JVM may wait for a disk for a moment. */
  private static boolean awaitComputing() {
    long end = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!KernelThread.doOthersOnlyCompute()) {
      assertThat(end - System.nanoTime()).as("the time left to see a thread compute").isPositive();
    }
    return true;
  }

  private void finishRead(Heartbeat worker) {
    long before = worker.beats();
    disk.release();
    while (worker.beats() == before) {
      Thread.onSpinWait();
    }
  }

  private void look(int times) {
    for (int i = 0; i < times; i++) {
      watchdog.look();
    }
  }
}
