package org.peerlog.peer.process;

import java.util.concurrent.ThreadFactory;

/** Threads that give way to queries on Linux, where Java's own priorities do nothing. */
public final class LowPriority {
  /** Beside one busy thread it gets a quarter of the core, so a saturated node still gets done. */
  private static final int NICENESS = 5;

  private static final ThreadLocal<Boolean> IS_LOWERED = ThreadLocal.withInitial(() -> false);

  private LowPriority() {}

  public static ThreadFactory threads(String name) {
    return task ->
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  lowerThisThread();
                  task.run();
                });
  }

  /** For the rest of its life. A virtual thread is left alone, since it shares its carrier. */
  public static void lowerThisThread() {
    if (!Thread.currentThread().isVirtual()
        && !IS_LOWERED.get()
        && KernelThread.current() instanceof KernelThread own) {
      IS_LOWERED.set(true);
      lower(own);
    }
  }

  static boolean isThisThreadLowered() {
    return IS_LOWERED.get();
  }

  /**
   * In a new JVM, C2 wants a whole core for a minute. Java's own option would lower C1 too, without
   * which code stays interpreted. See journal/first-seconds.md.
   */
  public static void lowerOptimizingCompiler() {
    KernelThread.all().stream()
        .filter(each -> each.name().startsWith("C2 Compiler"))
        .forEach(LowPriority::lower);
  }

  private static void lower(KernelThread thread) {
    thread.setNiceness(FirstRank.ordinaryNiceness() + NICENESS);
  }
}
