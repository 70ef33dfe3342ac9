package org.peerlog.bench.drive;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Other programs, and the cores that they run on. */
public final class Shell {
  private Shell() {}

  /** Runs a command to its end. Its output is shown only if it fails. */
  public static void run(List<String> command) throws IOException {
    // A file, because a pipe would be held open by any server that the command leaves running.
    Path output = Files.createTempFile("peerlog-bench", ".log");
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      if (process.waitFor() != 0) {
        throw new IOException(String.join(" ", command) + " failed:\n" + Files.readString(output));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    } finally {
      Files.delete(output);
    }
  }

  /** The command, held to those cores if any are given. */
  public static List<String> pinned(@Nullable String cpus, List<String> command) {
    var pinned = new ArrayList<>(cpus == null ? List.<String>of() : List.of("taskset", "-c", cpus));
    pinned.addAll(command);
    return pinned;
  }

  /** Asks a process to end, and waits until it has. */
  public static void terminate(ProcessHandle process) {
    process.destroy();
    process.onExit().join();
  }

  /** Sends a signal, such as STOP, to those of the processes that still exist. */
  public static void signal(String name, List<Long> pids) throws IOException {
    String all = pids.stream().map(String::valueOf).collect(Collectors.joining(" "));
    run(List.of("bash", "-c", "kill -%s %s || true".formatted(name, all)));
  }

  /** The cores in a list such as {@code 0-3,8}. */
  public static BitSet cores(String list) {
    if (!list.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      throw new IllegalArgumentException("'" + list + "' is not a list of cores, such as 0-3,8");
    }
    var cores = new BitSet();
    for (String range : list.split(",", -1)) {
      String[] ends = range.split("-", -1);
      cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
    }
    return cores;
  }

  /** Moves this process off the given cores, if it has any others. */
  public static void keepOff(String cpus) throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith("Cpus_allowed_list:")) {
        BitSet rest = cores(line.substring(line.indexOf(':') + 1).strip());
        rest.andNot(cores(cpus));
        if (!rest.isEmpty()) {
          moveTo(rest.toString().replaceAll("[{} ]", ""));
        }
      }
    }
  }

  private static void moveTo(String cpus) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        run(List.of("taskset", "-a", "-p", "-c", cpus, "" + ProcessHandle.current().pid()));
        return;
      } catch (IOException e) {
        // It gives up if one of our threads ends while it goes through them.
        if (attempt == 20) {
          throw e;
        }
      }
    }
  }
}
