package org.peerlog.store.rocks.read;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.ThreadFactory;
import org.slf4j.LoggerFactory;

/** What Java has no way to tell Linux. Only speed depends on it, so a failure is ignored. */
final class KernelHints {
  /** Beside one busy thread it gets a quarter of the core, so a saturated node still gets done. */
  private static final int NICENESS = 5;

  private static final int PRIO_PROCESS = 0;
  private static final int MADV_RANDOM = 1;

  /** On Linux, the calling thread and not its whole process. */
  private static final int SELF = 0;

  private KernelHints() {}

  /** Threads that give way to queries. Java's own priorities do nothing on Linux. */
  static ThreadFactory lowPriorityThreads(String name) {
    var signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    return task ->
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  call("setpriority", signature, PRIO_PROCESS, SELF, NICENESS);
                  task.run();
                });
  }

  /** A page fault then reads one page, and not the disk's whole read-ahead around it. */
  static void adviseRandom(MemorySegment mapped) {
    var signature = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    call("madvise", signature, mapped, mapped.byteSize(), MADV_RANDOM);
  }

  @SuppressWarnings("restricted") // The launcher enables native access, for RocksDB too.
  private static void call(String function, FunctionDescriptor signature, Object... arguments) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(linker.defaultLookup().findOrThrow(function), signature)
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      LoggerFactory.getLogger(KernelHints.class).debug("{} could not be called", function, e);
    }
  }
}
