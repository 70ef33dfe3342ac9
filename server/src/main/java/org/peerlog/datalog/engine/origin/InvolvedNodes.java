package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.peerlog.datalog.engine.wire.Message;

/**
 * The nodes whose loss ends one attempt, and apart from them those that it has only checked. Such a
 * node must cost the attempt nothing, since a stale path or guess may have led there.
 */
final class InvolvedNodes {
  private final IntSet nodes = new IntLinkedOpenHashSet();
  private final IntSet checkedNodes = new IntLinkedOpenHashSet(0);

  /** When each node was first sent checks, alone or with batches. */
  private final Int2LongMap checkedAt = new Int2LongLinkedOpenHashMap(0);

  /** Those that may have a site. The others have had only visits. */
  private final IntSet withSites = new IntOpenHashSet(0);

  void add(int node) {
    nodes.add(node);
    withSites.add(node);
  }

  void sentVisit(int node, boolean hasCalls, boolean hasChecks, long now) {
    (hasCalls ? nodes : checkedNodes).add(node);
    if (hasChecks) {
      checkedAt.putIfAbsent(node, now);
    }
  }

  boolean mayHaveSite(int node) {
    return withSites.contains(node);
  }

  /** A node's notice may outrun the report that names it, and it too must be told of the end. */
  void addUnlessOnlyChecked(int node) {
    withSites.add(node);
    if (!checkedNodes.contains(node)) {
      nodes.add(node);
    }
  }

  void reported(int node, Message.Report report) {
    withSites.add(node);
    if (report.consumed().length > 0 || !checkedNodes.contains(node)) {
      nodes.add(node);
    }
  }

  void sentBundle(BatchRelay.Outgoing bundle, long now) {
    withSites.add(bundle.node);
    (bundle.sealedBatches.isEmpty() ? checkedNodes : nodes).add(bundle.node);
    if (!bundle.letters.isEmpty()) {
      checkedAt.putIfAbsent(bundle.node, now);
    }
  }

  /** For the attempt's end. Returns every node that may have read for it. */
  IntSet addChecked() {
    nodes.addAll(checkedNodes);
    return nodes;
  }

  boolean contains(int node) {
    return nodes.contains(node);
  }

  boolean hasSuspect(NodeHealth health) {
    return health.suspectsAnyOf(nodes);
  }

  /** Whether the node has been sent checks, and as far as is known nothing else. */
  boolean isOnlyChecked(int node) {
    return checkedNodes.contains(node) && !nodes.contains(node);
  }

  /** Whether it was only checked for a time, in which its loss would not have ended the attempt. */
  boolean mayHaveRestarted(int node) {
    return checkedNodes.contains(node);
  }

  boolean hasChecked() {
    return !checkedAt.isEmpty();
  }

  /** Checks are outside the ledger, so these nodes may have read more than they have reported. */
  Int2LongMap checkedAt() {
    return checkedAt;
  }

  /** Whether that node may have checked a link at an earlier version, and have forgotten it. */
  boolean followsLostCheck(int node, long lossMillis, long now) {
    return checkedAt.containsKey(node) && TriedRoutes.isSince(checkedAt.get(node), lossMillis, now);
  }
}
