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
 * only if its own command line names this very folder.
 */
final class NodeProcess {
  private NodeProcess() {}

  static Optional<ProcessHandle> running(Path folder) {
    try {
      long pid = Long.parseLong(Files.readString(folder.resolve("pid")).strip());
      return ProcessHandle.of(pid).filter(process -> runs(process, folder));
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
