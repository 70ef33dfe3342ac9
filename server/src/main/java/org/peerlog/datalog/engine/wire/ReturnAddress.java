package org.peerlog.datalog.engine.wire;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/**
 * The table that a call's answers go to. Each answer carries a tag that only that table can read,
 * and that only those who were asked can know.
 *
 * @param inbox the table's number at its site, up to {@link #MAX_INBOX}, and in the bits above,
 *     that site's id. An origin holds the sealed batches that it relays, and must not be able to
 *     replay one to another site, whose table of that number might answer the origin.
 * @param negated opaque names of the relations whose negations and aggregates lie above the call. A
 *     relation that finds itself here is not stratified.
 * @param traced see {@link org.peerlog.datalog.plan.Target#traced}
 * @param awaits whether the caller would like to hear that a binding is complete
 * @param continuation what the caller will do next with each answer, if the peer that the answer
 *     names may do that instead
 * @param walk the goal of the pulled walk that the call belongs to; see {@link WalkShape}
 */
public record ReturnAddress(
    int node,
    int peer,
    long inbox,
    LongList negated,
    boolean traced,
    boolean awaits,
    @Nullable Continuation continuation,
    @Nullable Goal walk) {
  public static final int MAX_INBOX = (1 << 20) - 1;

  /** In a call that is not traced, so many low bits tell one honest tag from another. */
  public static final int TAG_BITS = 28;

  private static final int TRACED = 1;
  private static final int AWAITS = 2;
  private static final int CONTINUES = 4;
  private static final int WALKS = 8;

  /** For a call that belongs to no walk. */
  public ReturnAddress(
      int node,
      int peer,
      long inbox,
      LongList negated,
      boolean traced,
      boolean awaits,
      @Nullable Continuation continuation) {
    this(node, peer, inbox, negated, traced, awaits, continuation, null);
  }

  /** How many negations and aggregates lie above the call. */
  public int level() {
    return negated.size();
  }

  /** Where an answer goes once its continuation has been run. */
  public long continuationInbox() {
    return inbox + 1;
  }

  public ReturnAddress withoutContinuation() {
    return new ReturnAddress(node, peer, inbox, negated, traced, awaits, null);
  }

  void writeTo(ByteWriter out) {
    out.putVarint(node).putVarint(peer).putLong(inbox).putVarint(negated.size());
    negated.forEach(out::putVarint);
    out.putByte(
        (traced ? TRACED : 0)
            | (awaits ? AWAITS : 0)
            | (continuation != null ? CONTINUES : 0)
            | (walk != null ? WALKS : 0));
    if (continuation != null) {
      continuation.writeTo(out);
    }
    if (walk != null) {
      walk.writeTo(out);
    }
  }

  static ReturnAddress readFrom(ByteReader in) {
    int node = in.getInt(Codec.MAX_NODE);
    int peer = in.getInt();
    long inbox = in.getLong();
    int level = in.getInt(Codec.MAX_LEVEL);
    LongList negated = level == 0 ? LongList.of() : new LongArrayList();
    while (negated.size() < level) {
      negated.add(in.getVarint());
    }
    int flags = in.getByte();
    Continuation continuation = (flags & CONTINUES) != 0 ? Continuation.readFrom(in) : null;
    Goal walk = (flags & WALKS) != 0 ? Goal.readFrom(in) : null;
    if (walk != null && (continuation == null || !new WalkShape(walk, continuation).fits())) {
      throw new MalformedException("a walk that does not fit its continuation");
    }
    return new ReturnAddress(
        node,
        peer,
        inbox,
        negated,
        (flags & TRACED) != 0,
        (flags & AWAITS) != 0,
        continuation,
        walk);
  }
}
