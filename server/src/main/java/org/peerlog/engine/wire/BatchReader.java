package org.peerlog.engine.wire;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.plan.Adornment;
import org.peerlog.plan.Goal;
import org.peerlog.value.ByteReader;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Value;

/** Unpacks what {@link BatchWriter} packed. */
public final class BatchReader {
  private BatchReader() {}

  /**
   * @throws MalformedException perhaps after some entries were given
   */
  public static void read(byte[] batch, Batch receiver) {
    var in = new ByteReader(batch);
    List<Subquery> subqueries = new ArrayList<>();
    while (in.remaining() > 0) {
      int start = in.getInt();
      int subject = start >> BatchWriter.KIND_BITS;
      switch (start & ((1 << BatchWriter.KIND_BITS) - 1)) {
        case BatchWriter.CALL -> {
          if (subject > subqueries.size()) {
            throw new MalformedException("a binding for no subquery");
          }
          if (subject == subqueries.size()) {
            subqueries.add(subquery(in));
          }
          Subquery subquery = subqueries.get(subject);
          receiver.call(
              subquery,
              in.getInt(),
              in.getInt(),
              subquery.address().traced() ? in.getVarint() : in.getInt(ReturnAddress.TAG_LIMIT - 1),
              values(in, subquery.goal().adornment().given()));
        }
        case BatchWriter.ANSWER -> {
          long tag = in.getVarint();
          int width = in.getCount();
          receiver.answer(subject, tag, values(in, width), 0, width);
        }
        case BatchWriter.EDGE -> receiver.edge(subject, in.getVarint(), in.getVarint());
        default -> receiver.complete(subject, in.getVarint());
      }
    }
  }

  private static Subquery subquery(ByteReader in) {
    String relation = in.getString();
    Adornment adornment = Adornment.readFrom(in);
    int node = in.getInt(Codec.MAX_NODE);
    int peer = in.getInt();
    int inbox = in.getInt(ReturnAddress.MAX_INBOX);
    int flags = in.getByte();
    var goal =
        new Goal(
            relation,
            adornment,
            BatchWriter.EVIDENCE.get(in.getInt(BatchWriter.EVIDENCE.size() - 1)));
    int level = in.getInt(Codec.MAX_LEVEL);
    LongList negated = new LongArrayList();
    while (negated.size() < level) {
      negated.add(in.getVarint());
    }
    return new Subquery(
        goal,
        new ReturnAddress(node, peer, inbox, level, (flags & 1) != 0, (flags & 2) != 0),
        negated,
        (flags & 4) != 0);
  }

  private static Value[] values(ByteReader in, int width) {
    var values = new Value[width];
    for (int i = 0; i < width; i++) {
      values[i] = in.getValue();
    }
    return values;
  }
}
