package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.Message;

/** Checks the nodes and peers that one query's reports and faults name against the directory. */
final class ReportedNames {
  // Others may have a newer directory, so they may name a few nodes and copies that this one lacks.
  private static final int MOST_UNLISTED_NODES = 64;
  static final int MOST_UNLISTED_COPIES = 64;

  private final CoordinatorContext context;
  private final IntSet unlistedNodes = new IntArraySet();
  private int unlistedCopies;

  ReportedNames(CoordinatorContext context) {
    this.context = context;
  }

  /** A peer that is not in the directory may have joined just now. */
  boolean isAboutItsOwnPeers(int node, List<Message.PeerWork> peers) {
    Directory directory = context.directory();
    for (Message.PeerWork work : peers) {
      if (directory.peer(work.peer()) instanceof Peer peer && !peer.livesOn(node)) {
        return false;
      }
    }
    return true;
  }

  /** The origin probes each node that a report names, and sends it the terms. */
  boolean namesRealNodes(Message.Report report) {
    for (Message.Produced message : report.produced()) {
      if (!mayExist(message.node())) {
        return false;
      }
    }
    for (Message.SealedBatch sealedBatch : report.sealedBatches()) {
      if (!mayExist(sealedBatch.node())) {
        return false;
      }
    }
    return true;
  }

  /** What a fault names is avoided by later attempts, and so makes their terms longer. */
  boolean isMadeUp(int node, FaultCause cause) {
    if (cause instanceof FaultCause.CopyUnavailable(int id)) {
      return !(context.directory().peer(id) instanceof Peer peer && peer.livesOn(node))
          && ++unlistedCopies > MOST_UNLISTED_COPIES;
    }
    return cause instanceof FaultCause.AtNode about && !mayExist(about.node());
  }

  private boolean mayExist(int node) {
    Directory directory = context.directory();
    if (directory.node(node) != null || unlistedNodes.contains(node)) {
      return true;
    }
    return directory.mayHaveJoined(node)
        && unlistedNodes.size() < MOST_UNLISTED_NODES
        && unlistedNodes.add(node);
  }
}
