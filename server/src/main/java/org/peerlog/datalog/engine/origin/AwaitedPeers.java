package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Works out which peers owe an attempt an answer, from the messages that are outstanding. */
final class AwaitedPeers {
  /** Stands for the peer of a release, which is for a whole node. */
  static final int ANY_PEER = -1;

  /** Of the awaited peers that are not in the directory, since a member can make up any number. */
  private static final int MOST_UNLISTED_PEERS = 64;

  private final CoordinatorContext context;
  private final Map<Integer, Debt> debts = new LinkedHashMap<>();
  private final IntSet wholeNodes = new IntOpenHashSet(0);
  private int unlisted;

  AwaitedPeers(CoordinatorContext context) {
    this.context = context;
  }

  /**
   * @param witnessOf gives the node on whose word a peer was called
   */
  void addReceivers(Ledger.Outstanding sent, boolean isVisit, IntUnaryOperator witnessOf) {
    int node = sent.message().node();
    for (int i = 0; i < sent.message().peerCount(); i++) {
      int peer = sent.message().peerAt(i);
      if (peer == ANY_PEER) {
        wholeNodes.add(node);
      } else if (debts.containsKey(peer)
          || context.directory().peer(peer) != null
          || unlisted++ < MOST_UNLISTED_PEERS) {
        boolean isOwnWork = sent.sender() == node && !isVisit;
        // What others have sent here is on hand, and waits only for its turn.
        boolean isIncidental = node == context.node() && !isOwnWork;
        debts.merge(
            peer,
            new Debt(peer, witnessOf.applyAsInt(peer), isOwnWork, isIncidental, null),
            (first, next) -> first.isIncidental() ? next : first);
      }
    }
  }

  /**
   * @param heardFrom the node that each peer has reported from
   */
  void addPeersOfWholeNodes(Map<Integer, Integer> heardFrom) {
    heardFrom.forEach(
        (peer, node) -> {
          if (wholeNodes.contains((int) node)) {
            debts.putIfAbsent(peer, new Debt(peer, node, true, true, null));
          }
        });
  }

  /** A peer that has answered, and only waits for its next visit to leave, owes nothing. */
  void addUnheard(PulledWalk walk, ResultCollector results) {
    walk.calledPeers()
        .filter(peer -> !results.hasVersionOf(peer))
        .forEach(
            peer ->
                debts.putIfAbsent(peer, new Debt(peer, walk.callerOf(peer), false, false, null)));
  }

  Collection<Debt> debts() {
    return debts.values();
  }
}
