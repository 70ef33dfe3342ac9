package org.peerlog.datalog.engine.evaluation;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;

/**
 * The values of {@code today} on which some work would come out the same, in days since 1970. A
 * record that holds on many days outlasts midnight in the cache.
 */
record Days(int first, int last) {
  static final Days ALL = new Days(Integer.MIN_VALUE, Integer.MAX_VALUE);

  static Days only(Date today) {
    return new Days(today.epochDay(), today.epochDay());
  }

  /** Those of these days that compare with the value as today does. */
  Days comparingAlike(Date today, Value other) {
    if (!(other instanceof Date date) || date.epochDay() == today.epochDay()) {
      return only(today);
    }
    int day = date.epochDay();
    return day > today.epochDay() ? and(first, day - 1) : and(day + 1, last);
  }

  Days and(Days others) {
    return and(others.first, others.last);
  }

  private Days and(int from, int to) {
    return from <= first && to >= last ? this : new Days(Math.max(first, from), Math.min(last, to));
  }

  ByteWriter writeTo(ByteWriter out) {
    return equals(ALL) ? out.putByte(0) : out.putByte(1).putFixedInt(first).putFixedInt(last);
  }

  static Days readFrom(ByteReader in) {
    return in.getByte() == 0 ? ALL : new Days(in.getFixedInt(), in.getFixedInt());
  }

  /** Reads what {@link #writeTo} wrote, or part of it if the answer is no. */
  static boolean include(Date today, ByteReader in) {
    return in.getByte() == 0
        || (in.getFixedInt() <= today.epochDay() && today.epochDay() <= in.getFixedInt());
  }
}
