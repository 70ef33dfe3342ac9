package org.peerlog.acceptance.harness;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports below the range that the kernel hands to outgoing connections. */
public final class Ports {
  private Ports() {}

  /** The first of some consecutive ports that are free now. */
  public static int free(int count) {
    return ThreadLocalRandom.current()
        .ints(1000, 20_000, 32_000 - count)
        .filter(base -> IntStream.range(base, base + count).allMatch(Ports::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
