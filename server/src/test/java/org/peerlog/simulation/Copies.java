package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Snapshots;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;
import org.peerlog.datalog.store.Reading;
import org.peerlog.peer.copy.Readers;

/** The copies on one node. Replication has a simulation of its own; here they only stop serving. */
final class Copies implements Snapshots {
  private final int node;
  private final Consortium consortium;
  private final int pageRows;
  private final List<Peer> skippable;

  /** Whether a site is working, so that a new reader is one that a call or a check has brought. */
  boolean isInTurn;

  /** For each copy that has ever stopped, how many faults keep it stopped now. */
  private final Map<Peer, Integer> stops = new HashMap<>();

  Copies(int node, Consortium consortium, int pageRows) {
    this.node = node;
    this.consortium = consortium;
    this.pageRows = pageRows;
    skippable = consortium.directory.peers().stream().filter(peer -> peer.maySkip(node)).toList();
  }

  void stop(Peer peer) {
    stops.merge(peer, 1, Integer::sum);
  }

  void resume(Peer peer) {
    stops.merge(peer, -1, Integer::sum);
  }

  boolean isServing(Peer peer) {
    return stops.getOrDefault(peer, 0) == 0
        && !(consortium.history(peer).three instanceof ThreeCopies three
            && !three.copies.isServing(indexOf(peer)));
  }

  boolean hasEverStopped(Peer peer) {
    return stops.containsKey(peer);
  }

  /**
   * The node has crashed. Writes do not wait for it here, so its copies meet their partners now.
   */
  void forgetReaders() {
    for (Peer peer : consortium.directory.peers()) {
      if (peer.livesOn(node)) {
        History history = consortium.history(peer);
        if (history.three == null) {
          history.readers.restart(indexOf(peer), history.latest());
        } else {
          history.three.restart(indexOf(peer));
        }
      }
    }
  }

  @Override
  public boolean isSkippable(Peer peer) {
    return peer.maySkip(node);
  }

  @Override
  public List<Peer> skippablePeers() {
    return skippable;
  }

  @Override
  public CompletableFuture<Boolean> confirmLatest(Peer peer) {
    return requireNonNull(consortium.history(peer).three).confirmLatest(node);
  }

  @Override
  public Pin addReader(Peer peer, QueryReader reader) {
    if (isInTurn && isServing(peer) && !(isSkippable(peer) && isHolding())) {
      History history = consortium.history(peer);
      if (history.firstReceipts.putIfAbsent(reader.query().id(), history.latest()) == null) {
        history.onFirstReceipt.run();
      }
    }
    return readersOf(peer).add(reader);
  }

  /** A replica's hold comes in a turn too, once the copy is confirmed. It brings no call. */
  private static boolean isHolding() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame ->
                        frame.getClassName().endsWith(".KeptVersions")
                            && frame.getMethodName().equals("hold")));
  }

  @Override
  public void removeReader(Peer peer, QueryReader reader) {
    readersOf(peer).remove(reader);
  }

  @Override
  public void forgetReader(Peer peer, OpenQuery query, long version) {
    readersOf(peer).forget(query, version);
  }

  @Override
  public LossAges lossesBefore(Peer peer, long version, int originNode) {
    return consortium.history(peer).three instanceof ThreeCopies three
        ? three.copies.lossesBefore(indexOf(peer), version, originNode)
        : readersOf(peer).losses().before(version, originNode);
  }

  private Readers readersOf(Peer peer) {
    History history = consortium.history(peer);
    return history.three == null
        ? history.readers.copy(indexOf(peer))
        : history.three.copies.copy(indexOf(peer));
  }

  private int indexOf(Peer peer) {
    return peer.nodes().indexOf(node);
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
    long shown =
        history.three == null ? history.latest() : history.three.copies.shown(indexOf(peer));
    long version =
        switch (pin) {
          case Pin.Latest _ -> shown;
          case Pin.AsOf(long asked) -> asked;
          case Pin.NotBefore(long asked, _) -> asked;
          case Pin.Served(long served) -> served;
        };
    if (version > shown && version <= history.latest() && pin instanceof Pin.Served) {
      return new Reading.Unavailable();
    }
    return version > shown
        ? new Reading.VersionGone("it is in the future")
        : new Reading.Ready(history.snapshot(version, pageRows, () -> isServing(peer)));
  }
}
