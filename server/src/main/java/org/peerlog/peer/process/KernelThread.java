package org.peerlog.peer.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One of this process's threads, as Linux sees it. Of one that has ended, nothing is true. */
public record KernelThread(int id) {
  private static final Path THREADS = Path.of("/proc/self/task");

  /** Counted from the end of the thread's name. */
  private static final int NICENESS_FIELD = 17;

  private static final int STATE_FIELD = 1;
  private static final String RUNNABLE = "R";
  private static final String AWAITS_DISK = "D";
  private static final String LAST_RANK = "19";

  /** On Linux, that means one thread. */
  private static final int PRIO_PROCESS = 0;

  /** Null on other systems. For a virtual thread, its present carrier. */
  static @Nullable KernelThread current() {
    try {
      Path own = Files.readSymbolicLink(Path.of("/proc/thread-self"));
      return new KernelThread(Integer.parseInt(own.getFileName().toString()));
    } catch (IOException _) {
      return null;
    }
  }

  /** Those of the JVM and of native libraries too. Empty on other systems. */
  static List<KernelThread> all() {
    return THREADS.toFile().list() instanceof String[] ids
        ? Stream.of(ids).map(id -> new KernelThread(Integer.parseInt(id))).toList()
        : List.of();
  }

  /** Whether some thread but the caller {@link #isRunnable}, and none waits for a disk. */
  public static boolean doOthersOnlyCompute() {
    KernelThread own = current();
    List<String> states =
        all().stream().filter(each -> !each.equals(own)).map(KernelThread::state).toList();
    return states.contains(RUNNABLE) && !states.contains(AWAITS_DISK);
  }

  /** Its first 15 characters. */
  String name() {
    return read("comm").strip();
  }

  /** Whether it has a core or lacks only that. */
  boolean isRunnable() {
    return state().equals(RUNNABLE);
  }

  /** Whether it sleeps until another thread wakes it, as for a lock of any kind. */
  boolean awaitsAnotherThread() {
    return read("wchan").contains("futex");
  }

  /** From -20, which goes first, to 19. */
  int niceness() {
    return Integer.parseInt(statField(NICENESS_FIELD, LAST_RANK));
  }

  /** Does nothing if that would raise its priority further than this process may. */
  @SuppressWarnings("restricted") // The launcher enables native access, for RocksDB too.
  void setNiceness(int niceness) {
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
          .invoke(PRIO_PROCESS, id, niceness);
    } catch (Throwable e) {
      LoggerFactory.getLogger(KernelThread.class).debug("a thread keeps its priority", e);
    }
  }

  private String state() {
    return statField(STATE_FIELD, "");
  }

  private String statField(int number, String ifEnded) {
    String line = read("stat");
    String[] fields = line.substring(line.lastIndexOf(')') + 1).split(" ", -1);
    return fields.length > number ? fields[number] : ifEnded;
  }

  private String read(String file) {
    try {
      return Files.readString(THREADS.resolve(Integer.toString(id), file), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
