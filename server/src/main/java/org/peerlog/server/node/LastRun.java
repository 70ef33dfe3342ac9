package org.peerlog.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.TextFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a node last ran, so that a copy of its folder does not start beside the original. The two
 * would have one key, and each could answer without the writes that the other had confirmed.
 *
 * <p>Invariant: a folder starts on another machine only on its operator's word. That its node had
 * stopped proves nothing, since it may have been started there again after the copy was made.
 *
 * <p>Its file has a line each for the key, the machine's id, the data folder, whether it has
 * stopped, and the machine's network cards. Release 0.4.0 wrote no last line.
 */
record LastRun(Path file, String key, MachineIdentity machine, Path data) implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LastRun.class);
  private static final String RUNNING = "running";

  static LastRun here(Path nodeFolder, String key, Path data) throws IOException {
    MachineIdentity machine = MachineIdentity.read(Path.of("/"));
    return new LastRun(nodeFolder.resolve("last-run.txt"), key, machine, data.toRealPath());
  }

  /**
   * For the holder of the data folder's lock.
   *
   * @throws ConfigException if the last run may not be over
   */
  LastRun begin() throws IOException {
    List<String> last =
        Files.exists(file)
            ? new String(Files.readAllBytes(file), UTF_8).lines().toList()
            : List.of();
    if (last.size() >= 4 && last.get(0).equals(key)) {
      checkIsOver(
          MachineIdentity.parse(last.get(1), last.size() > 4 ? last.get(4) : ""), last.get(2));
    }
    save(RUNNING);
    return this;
  }

  /** The data folder of a run that has begun and not stopped in order, if there is one. */
  static @Nullable Path unendedIn(Path nodeFolder) {
    try {
      List<String> last = Files.readAllLines(nodeFolder.resolve("last-run.txt"));
      return last.size() >= 4 && last.get(3).equals(RUNNING) ? Path.of(last.get(2)) : null;
    } catch (IOException _) {
      return null;
    }
  }

  private void checkIsOver(MachineIdentity lastMachine, String lastData) {
    if (machine.differsFrom(lastMachine)) {
      throw new ConfigException(
          ("this folder is from another machine, where its node may still be running. Make sure"
                  + " that it stays off there, and then delete %s")
              .formatted(file));
    }
    if (!lastData.equals(data.toString()) && DataFolderLock.isHeld(new File(lastData), data)) {
      throw new ConfigException(
          "this node is already running, with its data in %s. Stop that process first"
              .formatted(lastData));
    }
  }

  private void save(String state) {
    try {
      TextFiles.replace(
          file,
          String.join("\n", key, machine.id(), data.toString(), state, machine.cardsLine()) + "\n");
    } catch (ConfigException e) {
      LOG.warn("{}", e.getMessage()); // A full disk must not keep the node from saying so.
    }
  }

  @Override
  public void close() {
    save("stopped");
  }
}
