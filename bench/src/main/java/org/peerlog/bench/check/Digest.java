package org.peerlog.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.peerlog.keelworks.graph.Dice.mix;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A count of rows and the sum of their 128-bit hashes. Order doesn't matter to it, but a missing,
 * extra, repeated or altered row does. It guards against mistakes, not against forgery.
 */
public record Digest(long rows, long high, long low) {
  /** Takes each row's values in order, then {@link #endRow}. Allocates nothing. */
  public static final class Builder {
    private static final VarHandle WORD =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long INTEGER_TAG = -1;

    private long rows;
    private long high;
    private long low;
    private long rowHigh;
    private long rowLow;

    @CanIgnoreReturnValue
    public Builder text(byte[] utf8, int from, int to) {
      int at = from;
      absorb(to - from + 1);
      for (; at + Long.BYTES <= to; at += Long.BYTES) {
        absorb((long) WORD.get(utf8, at));
      }
      long tail = 0;
      for (; at < to; at++) {
        tail = tail << 8 | (utf8[at] & 0xff);
      }
      absorb(tail);
      return this;
    }

    @CanIgnoreReturnValue
    public Builder text(byte[] utf8) {
      return text(utf8, 0, utf8.length);
    }

    @CanIgnoreReturnValue
    public Builder text(String text) {
      return text(text.getBytes(UTF_8));
    }

    @CanIgnoreReturnValue
    public Builder integer(long value) {
      absorb(INTEGER_TAG);
      absorb(value);
      return this;
    }

    public void endRow() {
      rows++;
      high += mix(rowHigh);
      low += mix(rowLow);
      rowHigh = 0;
      rowLow = 0;
    }

    /** Ends a row without adding it, and returns a hash of that row alone. */
    public long takeRowHash() {
      long hash = mix(rowHigh);
      rowHigh = 0;
      rowLow = 0;
      return hash;
    }

    public void addAll(Digest other) {
      rows += other.rows;
      high += other.high;
      low += other.low;
    }

    public Digest build() {
      return new Digest(rows, high, low);
    }

    private void absorb(long word) {
      long a = (rowHigh ^ word) * 0x9e3779b97f4a7c15L;
      long b = (rowLow + word) * 0xd1b54a32d192ed03L;
      rowHigh = a ^ (a >>> 32);
      rowLow = b ^ (b >>> 29);
    }
  }
}
