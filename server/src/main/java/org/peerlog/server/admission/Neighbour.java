package org.peerlog.server.admission;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.LoadNote;

/**
 * What this node and one other last told each other of their load. Every frame reads or writes it,
 * so it has no lock: a stale value only makes a choice a little worse.
 */
final class Neighbour {
  /** One large query sends many frames from a node, and must not make it pass for a hub. */
  private static final int SAMPLE_MILLIS = 400;

  private static final int REMEMBERED_SAMPLES = 32;

  static final long NEVER = Long.MAX_VALUE;

  final int node;

  /** When it was first sent work after its last frame. */
  volatile long owesReplySince = NEVER;

  /** A mean over its last seconds. */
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

  private int samples;
  private short sampledAt;

  Neighbour(int node) {
    this.node = node;
  }

  boolean saysItIsFull() {
    return itsOffer.bookedMillis() >= WaitingList.STANDING_SHARE * Book.USUAL_DEADLINE_MILLIS;
  }

  boolean hasSpoken() {
    return samples > 0;
  }

  void heard(byte[] frame) {
    owesReplySince = NEVER;
    short sentAt = LoadNote.clockOf(frame);
    if (samples == 0 || Math.abs((short) (sentAt - sampledAt)) >= SAMPLE_MILLIS) {
      sampledAt = sentAt;
      samples = Math.min(samples + 1, REMEMBERED_SAMPLES);
      busyPercent += (LoadNote.busyPercentOf(frame) - busyPercent) / samples;
    }
    itsHub = LoadNote.of(frame).heardOf();
    itsOffer = LoadNote.Offer.of(frame);
    if (keeper instanceof Keeper booked) {
      booked.heardOffer();
    }
  }
}
