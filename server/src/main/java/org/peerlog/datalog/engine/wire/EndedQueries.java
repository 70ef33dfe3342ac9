package org.peerlog.datalog.engine.wire;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * From an origin: these queries of its own are over, so their versions need not be kept. The list
 * rides in the next {@link Visit} for that node, and has a frame to itself only if none comes.
 *
 * @param queries at least one
 */
public record EndedQueries(long[] queries) implements Message.OfVisit {
  @Override
  public long query() {
    return queries.length == 0 ? 0 : queries[0];
  }

  @Override
  public long attempt() {
    return 0;
  }

  static void write(long[] queries, ByteWriter out) {
    out.putVarint(queries.length);
    for (long query : queries) {
      out.putLong(query);
    }
  }

  static long[] read(ByteReader in) {
    var queries = new long[in.getCount()];
    for (int i = 0; i < queries.length; i++) {
      queries[i] = in.getLong();
    }
    return queries;
  }
}
