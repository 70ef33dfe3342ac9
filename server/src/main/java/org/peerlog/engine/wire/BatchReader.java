package org.peerlog.engine.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.value.ByteReader;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Value;

/** Unpacks what {@link BatchWriter} packed. */
public final class BatchReader {
  /** A first answer and its continuation's, each as wide as a binding pattern can be. */
  private static final int WIDEST_ANSWER = 2 * (Byte.MAX_VALUE + 1);

  private final Headers headers;

  /** The last value of each column. */
  private Value[] row = new Value[BatchWriter.REPEATABLE];

  public BatchReader(Headers headers) {
    this.headers = headers;
  }

  /**
   * @throws MalformedException perhaps after some entries were given
   */
  public void read(byte[] batch, Batch receiver) {
    var in = new ByteReader(batch);
    List<Subquery> subqueries = new ArrayList<>(2);
    ReturnAddress offered = null;
    long site = 0;
    Arrays.fill(row, 0, BatchWriter.REPEATABLE, null);
    while (in.remaining() > 0) {
      int start = in.getInt();
      int subject = start >> BatchWriter.KIND_BITS;
      switch (start & ((1 << BatchWriter.KIND_BITS) - 1)) {
        case BatchWriter.CALL -> {
          if (subject > subqueries.size()) {
            throw new MalformedException("a binding for no subquery");
          }
          if (subject == subqueries.size()) {
            subqueries.add(headers.subqueries.read(in));
          }
          Subquery subquery = subqueries.get(subject);
          receiver.call(
              subquery,
              in.getInt(),
              in.getInt(),
              tag(in, subquery.address()),
              copy(in, subquery.goal().adornment().given()));
        }
        case BatchWriter.SITE -> site = in.getLong();
        case BatchWriter.ANSWER -> {
          long tag = in.getVarint();
          int width = in.getInt(WIDEST_ANSWER);
          readRow(in, width);
          receiver.answer(site + subject, tag, row, 0, width);
        }
        case BatchWriter.EDGE -> receiver.edge(site + subject, in.getVarint(), in.getVarint());
        case BatchWriter.COMPLETE -> receiver.complete(site + subject, in.getVarint());
        case BatchWriter.OFFER -> {
          offered = subject == 0 ? offered : headers.addresses.read(in);
          if (offered == null || offered.continuation() == null) {
            throw new MalformedException("an offer of no sequel");
          }
          receiver.offer(
              offered, in.getInt(), tag(in, offered), copy(in, offered.continuation().width()));
        }
        default -> throw new MalformedException("unknown kind of entry");
      }
    }
  }

  private static long tag(ByteReader in, ReturnAddress address) {
    return address.traced() ? in.getVarint() : in.getInt(ReturnAddress.TAG_LIMIT - 1);
  }

  private Value[] copy(ByteReader in, int width) {
    readRow(in, width);
    var values = new Value[width];
    System.arraycopy(row, 0, values, 0, width);
    return values;
  }

  private void readRow(ByteReader in, int width) {
    if (width > row.length) {
      row = Arrays.copyOf(row, width);
    }
    int repeated = width == 0 ? 0 : in.getByte();
    for (int i = 0; i < width; i++, repeated >>= 1) {
      if ((repeated & 1) == 0) {
        row[i] = in.getValue();
      } else if (row[i] == null || !BatchWriter.mayRepeat(row[i])) {
        throw new MalformedException("a repeat of no value that may be repeated");
      }
    }
  }
}
