package org.peerlog.simulation;

import java.util.HashMap;
import java.util.Map;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Snapshots;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;

/** The copies on one node. Replication has a simulation of its own; here they only stop serving. */
final class Copies implements Snapshots {
  private final int node;
  private final Consortium consortium;
  private final int pageRows;

  /** For each copy that has ever stopped, how many faults keep it stopped now. */
  private final Map<Peer, Integer> stops = new HashMap<>();

  Copies(int node, Consortium consortium, int pageRows) {
    this.node = node;
    this.consortium = consortium;
    this.pageRows = pageRows;
  }

  void stop(Peer peer) {
    stops.merge(peer, 1, Integer::sum);
  }

  void resume(Peer peer) {
    stops.merge(peer, -1, Integer::sum);
  }

  boolean isServing(Peer peer) {
    return stops.getOrDefault(peer, 0) == 0;
  }

  boolean hasEverStopped(Peer peer) {
    return stops.containsKey(peer);
  }

  @Override
  public Reading open(Peer peer, Pin pin) {
    if (!peer.livesOn(node)) {
      throw new AssertionError(peer + " was looked for on n" + node);
    }
    if (!isServing(peer)) {
      return new Reading.Unavailable();
    }
    History history = consortium.history(peer);
    long version =
        switch (pin) {
          case Pin.Latest _ -> history.latest();
          case Pin.AsOf(long asked) -> asked;
          case Pin.NotBefore(long asked, _) -> asked;
          case Pin.Served(long served) -> served;
        };
    return version > history.latest()
        ? new Reading.VersionGone("it is in the future")
        : new Reading.Ready(history.snapshot(version, pageRows, () -> isServing(peer)));
  }
}
