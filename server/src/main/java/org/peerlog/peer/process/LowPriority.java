package org.peerlog.peer.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.ThreadFactory;
import org.slf4j.LoggerFactory;

/** Threads that give way to queries on Linux, where Java's own priorities do nothing. */
public final class LowPriority {
  /** Beside one busy thread it gets a quarter of the core, so a saturated node still gets done. */
  private static final int NICENESS = 5;

  private static final int PRIO_PROCESS = 0;

  /** On Linux, the calling thread and not its whole process. */
  private static final int SELF = 0;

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
    if (!Thread.currentThread().isVirtual() && System.getProperty("os.name").equals("Linux")) {
      IS_LOWERED.set(true);
      lower(SELF);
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
        .forEach(each -> lower(each.id()));
  }

  @SuppressWarnings("restricted") // The launcher enables native access, for RocksDB too.
  private static void lower(int threadId) {
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
          .invoke(PRIO_PROCESS, threadId, NICENESS);
    } catch (Throwable e) {
      LoggerFactory.getLogger(LowPriority.class).debug("a thread keeps its priority", e);
    }
  }
}
