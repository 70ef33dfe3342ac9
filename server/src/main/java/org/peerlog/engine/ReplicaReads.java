package org.peerlog.engine;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Snapshots;
import org.peerlog.engine.schedule.TimerQueue;

/**
 * Waits on the worker while replicas that writes may skip find out whether they are up to date. It
 * polls, since their answers come on another thread, and only a query that fails over comes here.
 */
final class ReplicaReads {
  private static final int LONGEST_PAUSE_MILLIS = 10;

  private final Map<Peer, CompletableFuture<Boolean>> outcomes = new LinkedHashMap<>();
  private final EngineHost host;
  private final TimerQueue.Timer timer;
  private final Consumer<List<Peer>> then;
  private int polls;

  private ReplicaReads(EngineHost host, TimerQueue timers, Consumer<List<Peer>> then) {
    this.host = host;
    this.timer = timers.newTimer(this::poll);
    this.then = then;
  }

  /**
   * @param then is given the peers whose copies here show every write acknowledged before this call
   */
  static void confirm(
      List<Peer> peers,
      Snapshots snapshots,
      EngineHost host,
      TimerQueue timers,
      Consumer<List<Peer>> then) {
    var reads = new ReplicaReads(host, timers, then);
    peers.forEach(peer -> reads.outcomes.put(peer, snapshots.confirmLatest(peer)));
    reads.poll();
  }

  private void poll() {
    if (outcomes.values().stream().allMatch(CompletableFuture::isDone)) {
      outcomes.values().removeIf(outcome -> !outcome.join());
      then.accept(List.copyOf(outcomes.keySet()));
    } else {
      timer.runNoLaterThan(host.nowMillis() + Math.min(++polls, LONGEST_PAUSE_MILLIS));
    }
  }
}
