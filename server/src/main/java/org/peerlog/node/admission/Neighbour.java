package org.peerlog.node.admission;

import org.jspecify.annotations.Nullable;
import org.peerlog.engine.wire.LoadNote;

/**
 * What this node and one other last told each other of their load. Every frame reads or writes it,
 * so it has no lock: a stale value only makes a choice a little worse.
 */
final class Neighbour {
  /** So many that one large query does not make a node pass for a hub. */
  private static final int REMEMBERED_FRAMES = 512;

  final int node;

  /** A mean over its last frames. */
  float busyPercent;

  /** A copy that stands still while the nodes are sorted. */
  float rankedBusyPercent;

  /** The node that it calls a hub. */
  int itsHub = LoadNote.NO_NODE;

  LoadNote.Offer itsOffer = LoadNote.Offer.NONE;
  LoadNote.Offer ownOffer = LoadNote.Offer.NONE;
  long ownOfferLapsesAt = Long.MIN_VALUE;

  /** Null unless this origin has booked there. */
  volatile @Nullable Keeper keeper;

  /** Whether its link is lost, or it is slow to answer a probe. */
  volatile boolean isSilent;

  private int frames;

  Neighbour(int node) {
    this.node = node;
  }

  void heard(byte[] frame) {
    int busy = LoadNote.busyPercentOf(frame);
    frames = Math.min(frames + 1, REMEMBERED_FRAMES);
    busyPercent += (busy - busyPercent) / frames;
    itsHub = LoadNote.of(frame).heardOf();
    itsOffer = LoadNote.Offer.of(frame);
    if (keeper instanceof Keeper booked) {
      booked.heardOffer();
    }
  }
}
