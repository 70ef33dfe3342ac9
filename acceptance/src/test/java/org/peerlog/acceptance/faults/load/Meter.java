package org.peerlog.acceptance.faults.load;

import java.io.IOException;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.History.Mechanism;
import org.peerlog.client.Cluster;

/** Follows the counters of one node on loopback, through its restarts. */
final class Meter {
  private final Cluster.Node node;
  private final History history;
  private final Map<Mechanism, Long> counts = new EnumMap<>(Mechanism.class);
  private Duration lastRead = Duration.ZERO;

  Meter(Cluster.Node node, History history) {
    this.node = node;
    this.history = history;
  }

  void read() {
    String metrics;
    try {
      URLConnection connection = node.url().resolve("/metrics").toURL().openConnection();
      try (var in = connection.getInputStream()) {
        metrics = new String(in.readAllBytes(), StandardCharsets.UTF_8);
      }
    } catch (IOException _) {
      return; // It is down.
    }
    for (Mechanism mechanism : Mechanism.values()) {
      long count =
          metrics
              .lines()
              .filter(line -> line.startsWith(mechanism.metric))
              .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
              .sum();
      long before = counts.getOrDefault(mechanism, 0L);
      counts.put(mechanism, count);
      long rise = count < before ? count : count - before;
      history.uses.add(new History.Use(mechanism, rise, history.since(lastRead)));
    }
    lastRead = history.now();
  }
}
