package org.peerlog.engine.wire;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.peerlog.plan.Adornment;
import org.peerlog.plan.Continuation;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;

/**
 * How subqueries and return addresses are spelled in a batch. A site's reader and writers share
 * one, since a site mostly passes on the headers that it was sent.
 */
public final class Headers {
  private static final int TRACED = 1;
  private static final int AWAITS = 2;
  private static final int HAS_SEQUEL = 4;
  private static final List<Evidence> EVIDENCE = List.of(Evidence.values());

  final HeaderCache<ReturnAddress> addresses =
      new HeaderCache<>(Headers::writeAddress, Headers::readAddress);
  final HeaderCache<Subquery> subqueries =
      new HeaderCache<>(this::writeSubquery, this::readSubquery);

  private void writeSubquery(Subquery subquery, ByteWriter out) {
    out.putString(subquery.goal().relation());
    subquery.goal().adornment().writeTo(out);
    out.putByte(EVIDENCE.indexOf(subquery.goal().evidence())).putByte(subquery.forwarded() ? 1 : 0);
    addresses.write(subquery.address(), out);
    for (int level = 0; level < subquery.address().level(); level++) {
      out.putVarint(subquery.negated().getLong(level));
    }
  }

  private Subquery readSubquery(ByteReader in) {
    var goal =
        new Goal(
            in.getString(), Adornment.readFrom(in), EVIDENCE.get(in.getInt(EVIDENCE.size() - 1)));
    boolean forwarded = in.getByte() != 0;
    ReturnAddress address = addresses.read(in);
    if (address.continuation() != null && address.continuation().width() != goal.answerWidth()) {
      throw new MalformedException("a sequel of the wrong width");
    }
    LongList negated = address.level() == 0 ? LongList.of() : new LongArrayList();
    while (negated.size() < address.level()) {
      negated.add(in.getVarint());
    }
    return new Subquery(goal, address, negated, forwarded);
  }

  private static void writeAddress(ReturnAddress address, ByteWriter out) {
    out.putVarint(address.node())
        .putVarint(address.peer())
        .putLong(address.inbox())
        .putVarint(address.level());
    out.putByte(
        (address.traced() ? TRACED : 0)
            | (address.awaits() ? AWAITS : 0)
            | (address.continuation() != null ? HAS_SEQUEL : 0));
    if (address.continuation() != null) {
      address.continuation().writeTo(out);
    }
  }

  private static ReturnAddress readAddress(ByteReader in) {
    int node = in.getInt(Codec.MAX_NODE);
    int peer = in.getInt();
    long inbox = in.getLong();
    int level = in.getInt(Codec.MAX_LEVEL);
    int flags = in.getByte();
    return new ReturnAddress(
        node,
        peer,
        inbox,
        level,
        (flags & TRACED) != 0,
        (flags & AWAITS) != 0,
        (flags & HAS_SEQUEL) != 0 ? Continuation.readFrom(in) : null);
  }
}
