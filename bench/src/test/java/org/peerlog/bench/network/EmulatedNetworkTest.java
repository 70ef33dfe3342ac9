package org.peerlog.bench.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.bench.drive.Shell;

class EmulatedNetworkTest {
  private static final int LINK_PORT = 7401;
  private static final int OTHER_PORT = 7400;

  @Test
  void onlyTheNamedPortsAreDelayedAndCanBeCutWhileRunning(@TempDir Path folder) throws Exception {
    assumeTrue(canMakeDevices(), "needs Linux, root and iproute2");
    var network = new EmulatedNetwork(folder);
    network.start(List.of(LINK_PORT), new Impairment(200, 0, 0));
    // The thread that enters the namespace stays there, so it must not be the one that runs tests.
    try (var thread = Executors.newSingleThreadExecutor()) {
      thread
          .submit(
              () -> {
                network.enter();
                assertThat(millisToConnect(LINK_PORT, 30_000)).isGreaterThanOrEqualTo(200);
                network.set(new Impairment(0, 0, 100));
                Thread.sleep(2000);
                assertThatThrownBy(() -> millisToConnect(LINK_PORT, 1000))
                    .isInstanceOf(SocketTimeoutException.class);
                return millisToConnect(OTHER_PORT, 30_000);
              })
          .get();
    } finally {
      network.stop();
    }
  }

  @Test
  void aConnectionLosesItsShareOfPacketsAndKeepsTheRestInOrder() {
    var line = new DelayLine(new SplittableRandom(1));
    for (int i = 0; i < 10_000; i++) {
      byte[] packet = ByteBuffer.allocate(28).put((byte) 0x45).putInt(24, i).array();
      line.add(packet, new Impairment(40, 10, 5), i * 1000L);
    }
    assertThat(line.poll(19_999_999)).isNull();
    var arrived = new ArrayList<Integer>();
    for (byte[] packet = line.poll(35_000_000); packet != null; packet = line.poll(35_000_000)) {
      arrived.add(ByteBuffer.wrap(packet).getInt(24));
    }
    assertThat(arrived).isSorted().hasSizeBetween(9400, 9600);
  }

  private static long millisToConnect(int port, int timeoutMillis) throws IOException {
    var loopback = InetAddress.getLoopbackAddress();
    try (var _ = new ServerSocket(port, 1, loopback);
        var socket = new Socket()) {
      long start = System.nanoTime();
      socket.connect(new InetSocketAddress(loopback, port), timeoutMillis);
      return (System.nanoTime() - start) / 1_000_000;
    }
  }

  private static boolean canMakeDevices() {
    try {
      Shell.run(List.of("unshare", "--net", "ip", "tuntap", "add", "mode", "tun"));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
