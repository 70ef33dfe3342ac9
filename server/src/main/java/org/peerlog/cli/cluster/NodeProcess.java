package org.peerlog.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the process that runs a node's folder.
 *
 * <p>A pid file outlives a crash, and its number may by then be a stranger's. So a process counts
 * only if its own command line names this very folder, or if it is a node that has a file of the
 * folder open, as after the folder was renamed.
 */
final class NodeProcess {
  private NodeProcess() {}

  static Optional<ProcessHandle> running(Path folder) {
    try {
      long pid = Long.parseLong(Files.readString(folder.resolve("pid")).strip());
      return ProcessHandle.of(pid)
          .filter(process -> runs(process, folder) || holdsFileIn(process, folder));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** True also for a process that nobody has reaped, as in a container with no init. */
  static boolean hasEnded(ProcessHandle process) {
    Path proc = Path.of("/proc", Long.toString(process.pid()));
    try (Stream<Path> threads = Files.list(proc.resolve("task"))) {
      return threads.count() == 1 && Files.readString(proc.resolve("stat")).contains(") Z ");
    } catch (IOException | UncheckedIOException _) {
      return !process.isAlive();
    }
  }

  /** Every process that may be some folder's node. */
  static List<ProcessHandle> all() {
    return ProcessHandle.allProcesses().filter(p -> !nodeArguments(p).isEmpty()).toList();
  }

  /** Those that run these folders, also if they are still starting and have written no pid. */
  static List<ProcessHandle> allOf(List<Path> folders) {
    Stream<ProcessHandle> unclaimed =
        all().stream()
            .filter(NodeProcess::isPeerlog)
            .filter(process -> folders.stream().anyMatch(folder -> runs(process, folder)));
    return Stream.concat(folders.stream().flatMap(folder -> running(folder).stream()), unclaimed)
        .distinct()
        .toList();
  }

  /** With no pid file to vouch for it, `grep node FOLDER` must not be taken for a node. */
  private static boolean isPeerlog(ProcessHandle process) {
    List<String> words = process.info().arguments().stream().flatMap(Stream::of).toList();
    int node = words.indexOf("node");
    return node > 0 && words.get(node - 1).matches("(.*/)?peerlog|.*\\.jar");
  }

  private static boolean holdsFileIn(ProcessHandle process, Path folder) {
    if (!isPeerlog(process)) {
      return false;
    }
    try (Stream<Path> open = Files.list(Path.of("/proc", Long.toString(process.pid()), "fd"))) {
      Path real = folder.toRealPath();
      return open.anyMatch(descriptor -> pointsInto(descriptor, real));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static boolean pointsInto(Path descriptor, Path folder) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(folder);
    } catch (IOException _) {
      return false; // It has just been closed.
    }
  }

  static boolean runs(ProcessHandle process, Path folder) {
    Path workingFolder = Path.of("/proc", Long.toString(process.pid()), "cwd");
    return nodeArguments(process).stream().anyMatch(each -> names(each, workingFolder, folder));
  }

  /** What follows the word {@code node} on its command line. */
  private static List<String> nodeArguments(ProcessHandle process) {
    return process.info().arguments().stream()
        .flatMap(Stream::of)
        .dropWhile(argument -> !argument.equals("node"))
        .skip(1)
        .toList();
  }

  private static boolean names(String argument, Path workingFolder, Path folder) {
    try {
      return (Files.exists(workingFolder) || Path.of(argument).isAbsolute())
          ? Files.isSameFile(workingFolder.resolve(argument), folder)
          : folder.toRealPath().endsWith(Path.of(argument).normalize());
    } catch (IOException | InvalidPathException _) {
      return false;
    }
  }
}
