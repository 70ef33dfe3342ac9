package org.peerlog.peer.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One of this process's threads, as Linux sees it. Of one that has ended, nothing is true. */
public record KernelThread(int id) {
  private static final Path THREADS = Path.of("/proc/self/task");

  private static final String RUNNABLE = "R";
  private static final String AWAITS_DISK = "D";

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

  /** It follows the thread's name. Empty if the thread has ended. */
  private String state() {
    String line = read("stat");
    String[] fields = line.substring(line.lastIndexOf(')') + 1).split(" ", -1);
    return fields.length > 1 ? fields[1] : "";
  }

  private String read(String file) {
    try {
      return Files.readString(THREADS.resolve(Integer.toString(id), file), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
