package org.peerlog.peer.copy;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.replication.ReplicationLimits;

/**
 * What group commit and pipelining are each worth. Run it with {@code tools/test-java
 * org.peerlog.peer.copy.WriteBenchmark EMPTY_FOLDER}.
 */
public final class WriteBenchmark {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);
  private static final int SECONDS = 3;
  private static final int ROUNDS = 3;

  private WriteBenchmark() {}

  public static void main(String[] args) {
    int frame = ReplicationLimits.DEFAULTS.frameBytes();
    int window = ReplicationLimits.DEFAULTS.unconfirmedBytes();
    for (int round = 0; round < ROUNDS; round++) {
      Path folder = Path.of(args[0], "round" + round);
      measure("one at a time", folder, 1, 1);
      measure("grouped", folder, frame, 1);
      measure("pipelined", folder, 1, window);
      measure("both", folder, frame, window);
    }
  }

  private static void measure(String name, Path folder, int frameBytes, int unconfirmedBytes) {
    ReplicationLimits usual = ReplicationLimits.DEFAULTS;
    var limits =
        new ReplicationLimits(
            frameBytes,
            usual.catchUpFrames(),
            unconfirmedBytes,
            usual.queuedWrites(),
            usual.retryTicks(),
            usual.patienceTicks());
    try (var rack = new Rack(ACME)) {
      rack.start(0, folder.resolve(name).resolve("n0"), limits);
      rack.start(1, folder.resolve(name).resolve("n1"), limits);
      rack.awaitPaired();
      Copy primary = rack.copy(0, ACME);
      primary.write(Rack.RULES).join();
      System.out.printf(
          "%-14s facts a second: %,6d from 1 writer, %,7d from 64, %,9d in chunks%n",
          name, rate(primary, 1, 1), rate(primary, 64, 1), rate(primary, 4, 40_000));
    }
  }

  private static long rate(Copy primary, int underWay, int factsEach) {
    var outcomes = new ArrayDeque<CompletableFuture<Long>>();
    long start = System.nanoTime();
    long facts = 0;
    while (System.nanoTime() - start < TimeUnit.SECONDS.toNanos(SECONDS)) {
      outcomes.add(primary.write(Rack.add(facts, facts + factsEach)));
      facts += factsEach;
      if (outcomes.size() == underWay) {
        outcomes.remove().join();
      }
    }
    outcomes.forEach(CompletableFuture::join);
    return facts * TimeUnit.SECONDS.toNanos(1) / (System.nanoTime() - start);
  }
}
