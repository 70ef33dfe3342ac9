package org.peerlog.bench.network;

import java.util.random.RandomGenerator;
import org.peerlog.bench.report.Figures;

/**
 * What the network does to packets between any two nodes.
 *
 * @param roundTripMs the least round trip; each direction gets half
 * @param jitterMs a random extra of up to this much on the round trip; each direction gets half
 * @param lossPercent the share of packets that are dropped, in each direction
 */
public record Impairment(double roundTripMs, double jitterMs, double lossPercent) {
  public static final Impairment NONE = new Impairment(0, 0, 0);

  public Impairment {
    if (!(roundTripMs >= 0 && jitterMs >= 0 && lossPercent >= 0 && lossPercent <= 100)) {
      throw new IllegalArgumentException(
          "the round trip and the jitter can't be negative, and the loss is from 0 to 100");
    }
  }

  public void describeIn(Figures figures) {
    figures.put("round_trip_ms", roundTripMs).put("jitter_ms", jitterMs);
    figures.put("loss_percent", lossPercent);
  }

  boolean drops(RandomGenerator random) {
    return random.nextDouble() * 100 < lossPercent;
  }

  long oneWayNanos(RandomGenerator random) {
    return (long) ((roundTripMs + random.nextDouble() * jitterMs) / 2 * 1e6);
  }
}
