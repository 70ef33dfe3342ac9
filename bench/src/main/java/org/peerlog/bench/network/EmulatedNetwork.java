package org.peerlog.bench.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.peerlog.bench.report.Json;

/**
 * A network namespace for one system and its driver, in which a {@link PacketRelay} delays and
 * drops the packets between nodes. Clients reach the nodes without delay. The nodes keep their
 * loopback addresses, so the same folder can be run with this network and without.
 *
 * <p>Two files in the system's folder hold its state: the relay's process id, and the {@link
 * Impairment}, which the relay reads ten times a second.
 */
public final class EmulatedNetwork {
  static final String READY = "ready";

  private final Path folder;
  private final Path settings;
  private final Path pid;

  public EmulatedNetwork(Path folder) {
    this.folder = folder.toAbsolutePath();
    settings = folder.resolve("network.json");
    pid = folder.resolve("network.pid");
  }

  /** Makes the namespace, in which packets to and from the given ports are impaired. */
  public void start(List<Integer> ports, Impairment impairment) throws IOException {
    set(impairment);
    var command = new ArrayList<>(List.of("setsid", "unshare", "--net"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // A small young space keeps the collector's pauses, which delay every packet, short.
    command.addAll(List.of("-XX:+UseSerialGC", "-Xmn16m", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(PacketRelay.class.getName(), folder.toString()));
    ports.forEach(port -> command.add(port.toString()));
    Process relay = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (BufferedReader output = relay.inputReader(UTF_8)) {
      var said = new StringBuilder("an emulated network needs Linux, root and iproute2:");
      for (String line = output.readLine(); !READY.equals(line); line = output.readLine()) {
        if (line == null) {
          Files.delete(settings);
          throw new IOException(said.toString());
        }
        said.append('\n').append(line);
      }
    }
    Files.writeString(pid, relay.pid() + "\n");
  }

  /** Takes effect within a tenth of a second. */
  public void set(Impairment impairment) throws IOException {
    Path next = folder.resolve("network.json.new");
    Json.MAPPER.writeValue(next.toFile(), impairment);
    Files.move(next, settings, ATOMIC_MOVE);
  }

  public Optional<Impairment> impairment() throws IOException {
    try {
      return Optional.of(Json.MAPPER.readValue(Files.readAllBytes(settings), Impairment.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  public boolean isRunning() throws IOException {
    return Files.exists(pid) && isRelay(relayPid());
  }

  /**
   * Moves the calling thread into the namespace. The threads and processes that it starts from now
   * on are there too, so this must come before any thread that opens sockets is started.
   */
  public void enter() throws IOException {
    Linux.enterNetworkOf(relayPid());
  }

  /** Ends the relay. The namespace ends with its last process. */
  public void stop() throws IOException {
    Optional<ProcessHandle> relay = isRunning() ? ProcessHandle.of(relayPid()) : Optional.empty();
    Files.deleteIfExists(settings);
    Files.deleteIfExists(pid);
    relay.ifPresent(ProcessHandle::destroy);
  }

  private long relayPid() throws IOException {
    return Long.parseLong(Files.readString(pid).strip());
  }

  private static boolean isRelay(long pid) {
    try {
      return Files.readString(Path.of("/proc/" + pid + "/cmdline"))
          .contains(PacketRelay.class.getName());
    } catch (IOException _) {
      return false;
    }
  }
}
