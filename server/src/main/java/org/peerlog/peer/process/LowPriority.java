package org.peerlog.peer.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * The order of a node's threads on Linux, where Java's own priorities do nothing: the event loops,
 * then queries, writes and links, and then uploads and the optimizing compiler. Only root may raise
 * a priority, so the loops get theirs by lowering all the rest. See journal/overload.md.
 */
public final class LowPriority {
  /** Beside one busy thread of the rank above, it gets a quarter of the core. */
  private static final int STEP = 5;

  /** The main thread starts the loops, and they can do nothing during a collection. */
  private static final Pattern FIRST_RANK = Pattern.compile("vert\\.x-|java|GC Thread|VM Thread");

  private static final int PRIO_PROCESS = 0;

  /** On Linux, the calling thread and not its whole process. */
  private static final int SELF = 0;

  /** Only Linux has it. */
  private static final Path THREADS = Path.of("/proc/self/task");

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
      lower(SELF, 2 * STEP);
    }
  }

  static boolean isThisThreadLowered() {
    return IS_LOWERED.get();
  }

  /** In a new JVM, C2 wants a whole core for a minute. See journal/first-seconds.md. */
  public static void lowerOptimizingCompiler() {
    threadIds().stream()
        .filter(id -> isOptimizingCompiler(nameOf(id)))
        .forEach(id -> lower(Integer.parseInt(id), STEP));
  }

  /**
   * Gives each thread its rank. Call it once the event loops run, and then now and again, since a
   * new thread begins with the priority of the one that started it.
   *
   * @param ranked the threads that the last call returned
   */
  public static Set<String> rankThreads(Set<String> ranked) {
    Set<String> all = threadIds();
    for (String id : all) {
      String name = ranked.contains(id) ? null : nameOf(id);
      if (name != null && !FIRST_RANK.matcher(name).lookingAt()) {
        lower(Integer.parseInt(id), isOptimizingCompiler(name) ? 2 * STEP : STEP);
      }
    }
    return all;
  }

  private static Set<String> threadIds() {
    return THREADS.toFile().list() instanceof String[] ids ? Set.copyOf(List.of(ids)) : Set.of();
  }

  private static boolean isOptimizingCompiler(String name) {
    return name.startsWith("C2 Compiler");
  }

  private static String nameOf(String threadId) {
    try {
      return Files.readString(THREADS.resolve(threadId).resolve("comm"));
    } catch (IOException _) {
      return ""; // It has ended.
    }
  }

  /** Never raises one, as root could. */
  private static void lower(int threadId, int niceness) {
    try {
      if ((int) Calls.GET.invokeExact(PRIO_PROCESS, threadId) < niceness) {
        var _ = (int) Calls.SET.invokeExact(PRIO_PROCESS, threadId, niceness);
      }
    } catch (Throwable e) {
      LoggerFactory.getLogger(LowPriority.class).debug("a thread keeps its priority", e);
    }
  }

  /** Linked at their first use, which is only on Linux. */
  private static final class Calls {
    static final MethodHandle GET = link("getpriority", JAVA_INT, JAVA_INT);
    static final MethodHandle SET = link("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    @SuppressWarnings("restricted") // The launcher enables native access, for RocksDB too.
    private static MethodHandle link(String name, MemoryLayout... arguments) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
  }
}
