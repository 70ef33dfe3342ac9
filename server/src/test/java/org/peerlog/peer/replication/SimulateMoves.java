package org.peerlog.peer.replication;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.peerlog.peer.replication.MovesSimulation.Owner;
import org.peerlog.peer.replication.MovesSimulation.Trouble;

/**
 * Runs the {@link MovesSimulation} for {@code tools/plant-bugs}, with each kind of trouble in turn.
 * The arguments are the first seed and the number of seeds. It stops at the first failure.
 */
final class SimulateMoves {
  private SimulateMoves() {}

  public static void main(String[] args) {
    long first = Long.parseLong(args[0]);
    var failures = new AtomicInteger();
    LongStream.range(first, first + Long.parseLong(args[1]))
        .parallel()
        .forEach(
            seed -> {
              for (Trouble trouble : List.of(Trouble.values()).reversed()) {
                try {
                  var simulation = new MovesSimulation(seed, Owner.ASKS, trouble);
                  var _ =
                      failures.get() > 0
                          ? 0
                          : (seed % 2 == 0 ? simulation : simulation.withStolenKeys()).run();
                } catch (RuntimeException e) {
                  failures.incrementAndGet();
                  IO.println("Seed %d FAILED with %s: %s".formatted(seed, trouble, e.getMessage()));
                }
              }
            });
    System.exit(failures.get() > 0 ? 1 : 0);
  }
}
