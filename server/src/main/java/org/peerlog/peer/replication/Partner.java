package org.peerlog.peer.replication;

import org.jspecify.annotations.Nullable;
import org.peerlog.peer.replication.Reconciliation.Phase;

/**
 * A copy that this one matches its log with: the primary for a replica, and each replica for it.
 */
final class Partner {
  final int node;

  @Nullable Reconciliation reconciliation;

  String whyApart = "waiting for the other copy, since this disk may be old or empty";

  /** What it was when the last reconciliation ended, if that is why it ended. */
  Status.@Nullable Contact lastContact;

  /** The last version that it is known to have stored. */
  long storedVersion;

  /** Since it was last heard, or the last reconciliation ended. */
  int quietTicks;

  /** Whether its node is slow to answer a probe. */
  boolean isSuspected;

  /** Whether a {@link RebuildCheck} has refused its state since it last asked to meet. */
  boolean hasSentOtherFacts;

  /** Whether such a check has ever refused its log. It is then asked for checkpoints. */
  boolean hasSentUnprovenEntries;

  /** In a row. */
  int failedReconciliations;

  Partner(int node) {
    this.node = node;
  }

  /** Null until both have described their logs. */
  @Nullable Reconciliation met() {
    return reconciliation == null || reconciliation.phase == Phase.CALLING ? null : reconciliation;
  }

  boolean isPaired() {
    return reconciliation != null && reconciliation.isPaired();
  }
}
