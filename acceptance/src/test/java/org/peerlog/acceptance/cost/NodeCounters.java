package org.peerlog.acceptance.cost;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.acceptance.harness.Shim;
import org.peerlog.client.Cluster;

/** Starts a cluster's nodes, and tells what they have sent, synced and allocated in all. */
final class NodeCounters implements AutoCloseable {
  private final LocalCluster cluster;
  private final Path syncTally;
  private final List<JMXConnector> connections = new ArrayList<>();
  private final List<ThreadMXBean> threads = new ArrayList<>();

  @SuppressWarnings("BanJNDI") // The address is that of a node which this test has started.
  NodeCounters(LocalCluster cluster, Path scratch)
      throws IOException, InterruptedException, AttachNotSupportedException {
    this.cluster = cluster;
    syncTally = Files.createFile(scratch.resolve("syncs"));
    Path shim = Shim.compile("cost/count-syncs.c", scratch);
    for (LocalNode node : cluster.nodes()) {
      node.setEnvironment("LD_PRELOAD", shim.toString());
      node.setEnvironment("SYNC_TALLY", syncTally.toString());
    }
    cluster.up();
    for (LocalNode node : cluster.nodes()) {
      VirtualMachine jvm = VirtualMachine.attach(Long.toString(node.pid()));
      JMXConnector connection =
          JMXConnectorFactory.connect(new JMXServiceURL(jvm.startLocalManagementAgent()));
      jvm.detach();
      connections.add(connection);
      threads.add(
          ManagementFactory.getPlatformMXBean(
              connection.getMBeanServerConnection(), ThreadMXBean.class));
    }
  }

  /** On every lane, without pings. */
  long frames() throws IOException {
    long frames = 0;
    for (Cluster.Node node : cluster.description().nodes()) {
      try (InputStream metrics = node.url().resolve("/metrics").toURL().openStream()) {
        frames +=
            new String(metrics.readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.startsWith("peerlog_links_sent_frames_total"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
      }
    }
    return frames;
  }

  long syncs() throws IOException {
    return Files.size(syncTally);
  }

  long allocatedBytes() {
    return threads.stream().mapToLong(ThreadMXBean::getTotalThreadAllocatedBytes).sum();
  }

  @Override
  public void close() throws IOException {
    for (JMXConnector connection : connections) {
      connection.close();
    }
  }
}
