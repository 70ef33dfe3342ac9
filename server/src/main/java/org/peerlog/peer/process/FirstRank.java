package org.peerlog.peer.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Gives the few threads that a refusal waits for their core before the rest. Linux only.
 *
 * <p>If the process may raise a priority, those threads go up. Otherwise all others go down, which
 * anyone may do but nobody can undo. A new thread inherits its starter's rank. So one thread, the
 * keeper, holds on to the first rank, starts those that are to have it, and lowers those that have
 * it by accident.
 *
 * <p>Invariant: apart from new ones, all other threads are at least {@link #LEAD} below the first
 * rank, as far as the scale allows. None of them is above the rank that the process began with.
 */
public final class FirstRank {
  /** Beside one busy thread, that leaves the other a tenth of the core. */
  private static final int LEAD = 10;

  private static final long REVIEW_MILLIS = 250;

  private static volatile @Nullable FirstRank ofProcess;

  private final ScheduledExecutorService keeper =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ranks").daemon().factory());

  private volatile int ordinary;

  // Confined to the keeper.
  private final Set<KernelThread> members = new HashSet<>();
  private long threadsStarted;

  private FirstRank() {}

  /** Call it once, first of all, in a process that is only a node. */
  public static void establish() {
    if (KernelThread.current() != null) {
      var ranks = new FirstRank();
      CompletableFuture.runAsync(ranks::begin, ranks.keeper).join();
      ofProcess = ranks;
    }
  }

  /**
   * Gives the executor's one thread the first rank, if that is established.
   *
   * @param unstarted starts its thread with its first task
   */
  public static void admit(Executor unstarted) {
    if (ofProcess instanceof FirstRank ranks) {
      CompletableFuture.runAsync(() -> ranks.enrol(unstarted), ranks.keeper).join();
    }
  }

  /** That of the threads which have no rank of their own. */
  static int ordinaryNiceness() {
    return ofProcess instanceof FirstRank ranks ? ranks.ordinary : 0;
  }

  private void begin() {
    if (!(KernelThread.current() instanceof KernelThread own)) {
      return;
    }
    own.setNiceness(own.niceness() - LEAD);
    int first = own.niceness();
    ordinary = first + LEAD;
    members.add(own);
    KernelThread.all().stream()
        .filter(FirstRank::stopsTheWorld)
        .forEach(each -> each.setNiceness(first));
    lowerOthers();
    var _ =
        keeper.scheduleWithFixedDelay(
            Failures.guarded(this::review), REVIEW_MILLIS, REVIEW_MILLIS, MILLISECONDS);
  }

  private void enrol(Executor unstarted) {
    if (CompletableFuture.supplyAsync(KernelThread::current, unstarted).join()
        instanceof KernelThread started) {
      members.add(started);
    }
  }

  private void review() {
    long started = ManagementFactory.getThreadMXBean().getTotalStartedThreadCount();
    if (started != threadsStarted) {
      threadsStarted = started;
      lowerOthers();
    }
  }

  private void lowerOthers() {
    List<KernelThread> all = KernelThread.all();
    members.retainAll(all);
    for (KernelThread each : all) {
      if (!members.contains(each) && each.niceness() < ordinary && !stopsTheWorld(each)) {
        each.setNiceness(ordinary);
      }
    }
  }

  /** Every thread waits for these while they collect garbage. */
  private static boolean stopsTheWorld(KernelThread thread) {
    String name = thread.name();
    return name.equals("VM Thread") || name.startsWith("GC Thread");
  }
}
