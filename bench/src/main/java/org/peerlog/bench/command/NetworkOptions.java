package org.peerlog.bench.command;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.peerlog.bench.network.Impairment;
import picocli.CommandLine.Option;

/** The options that delay and drop packets between nodes. Given one, the others default to 0. */
final class NetworkOptions {
  @Option(names = "--round-trip", paramLabel = "MS", description = "Between any two nodes.")
  @Nullable Double roundTrip;

  @Option(names = "--jitter", paramLabel = "MS", description = "Up to this much more, at random.")
  @Nullable Double jitter;

  @Option(names = "--loss", paramLabel = "PERCENT", description = "Packets dropped, each way.")
  @Nullable Double loss;

  boolean areGiven() {
    return roundTrip != null || jitter != null || loss != null;
  }

  Impairment toImpairment() {
    return new Impairment(
        requireNonNullElse(roundTrip, 0.0),
        requireNonNullElse(jitter, 0.0),
        requireNonNullElse(loss, 0.0));
  }
}
