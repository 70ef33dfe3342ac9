package org.peerlog.bench.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.peerlog.bench.drive.Shell;

/**
 * The process that delays and drops packets. It must be started in a new network namespace.
 *
 * <p>It routes the loopback packets to and from some ports out through a TUN device, holds them,
 * and writes them back to the same device, from where the kernel delivers them.
 */
public final class PacketRelay {
  private static final String DEVICE = "relay";
  private static final long REREAD_NANOS = 100_000_000;
  private static final int IP_VERSION = 4;
  private static final int CORES_PER_THREAD = 3;

  private PacketRelay() {}

  /** Takes the system's folder, and then the ports. Ends when the folder's settings are deleted. */
  public static void main(String[] arguments) throws IOException {
    var network = new EmulatedNetwork(Path.of(arguments[0]));
    int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD);
    List<Linux.Tun> queues = new ArrayList<>();
    while (queues.size() < threads) {
      queues.add(new Linux.Tun(DEVICE));
    }
    route(List.of(arguments).subList(1, arguments.length));
    System.out.println(EmulatedNetwork.READY);
    queues.forEach(tun -> new Thread(() -> serve(tun, network), "relay").start());
  }

  private static void serve(Linux.Tun tun, EmulatedNetwork network) {
    var line = new DelayLine(new SplittableRandom());
    try {
      for (var now = network.impairment(); now.isPresent(); now = network.impairment()) {
        relay(tun, line, now.get(), System.nanoTime() + REREAD_NANOS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void relay(Linux.Tun tun, DelayLine line, Impairment impairment, long untilNanos) {
    for (long now = System.nanoTime(); now < untilNanos; now = System.nanoTime()) {
      byte[] due = line.poll(now);
      if (due != null) {
        tun.write(due);
      }
      byte[] sent = tun.read();
      if (sent.length > 0 && sent[0] >> 4 == IP_VERSION) {
        line.add(sent, impairment, now);
      } else if (due == null) {
        tun.await(Math.min(line.nanosUntilNext(now), REREAD_NANOS));
      }
    }
  }

  private static void route(List<String> ports) throws IOException {
    // Let packets with loopback addresses leave through the device, and come back through it.
    set("conf/all/route_localnet", 1);
    set("conf/all/accept_local", 1);
    set("conf/all/rp_filter", 0);
    set("conf/" + DEVICE + "/rp_filter", 0);
    // All nodes have one address here, so one link's losses would slow every new link.
    set("tcp_no_metrics_save", 1);
    var commands = new ArrayList<String>();
    commands.add("link set lo up");
    commands.add("link set " + DEVICE + " up mtu 1500 txqueuelen 30000");
    commands.add("route add 127.0.0.1 dev " + DEVICE + " src 127.0.0.1 table 1");
    for (String port : ports) {
      // Here "iif lo" means sent by a program, as opposed to coming back from the relay.
      commands.add("rule add pref 1 iif lo sport " + port + " lookup 1");
      commands.add("rule add pref 1 iif lo dport " + port + " lookup 1");
    }
    commands.add("rule add pref 2 lookup local");
    commands.add("rule del pref 0");
    Path batch = Files.write(Files.createTempFile("routes", ".txt"), commands);
    try {
      Shell.run(List.of("ip", "-batch", batch.toString()));
    } finally {
      Files.delete(batch);
    }
  }

  private static void set(String setting, int value) throws IOException {
    Files.writeString(Path.of("/proc/sys/net/ipv4", setting), Integer.toString(value));
  }
}
