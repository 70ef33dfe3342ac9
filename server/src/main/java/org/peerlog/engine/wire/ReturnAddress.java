package org.peerlog.engine.wire;

import org.jspecify.annotations.Nullable;
import org.peerlog.plan.Continuation;

/**
 * The call table that a subquery's answers go to. Each answer carries a tag that only that table
 * can read.
 *
 * @param inbox the table's number at its site, up to {@link #MAX_INBOX}, and in the bits above,
 *     that site's id. An origin holds on to the sealed batches that it passes on, and must not be
 *     able to replay one to another site, whose table of that number might answer the origin.
 * @param level how many negations and aggregates lie above the call
 * @param traced see {@link org.peerlog.plan.Target#traced}
 * @param awaits whether the caller would like to hear that a binding is complete
 * @param continuation what the caller will do next with each answer, if the peer that it names may
 *     do that instead
 */
public record ReturnAddress(
    int node,
    int peer,
    long inbox,
    int level,
    boolean traced,
    boolean awaits,
    @Nullable Continuation continuation) {
  public static final int MAX_INBOX = (1 << 20) - 1;

  /** Untraced tags are below this, and it stands for all traced ones. */
  static final int TAG_LIMIT = (1 << 28) - 1;

  /** A number for this address and an untraced tag, unique within an attempt. */
  public long key(long tag) {
    return (long) node << 48 | (inbox & MAX_INBOX) << 28 | (traced ? TAG_LIMIT : tag);
  }

  /** Where an answer goes once its continuation has been taken. */
  public long continuationInbox() {
    return inbox + 1;
  }

  public ReturnAddress withoutContinuation() {
    return continuation == null
        ? this
        : new ReturnAddress(node, peer, inbox, level, traced, awaits, null);
  }
}
