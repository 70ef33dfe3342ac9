package org.peerlog.datalog.engine.wire;

import java.util.BitSet;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * The records that an origin has kept, and asks one {@link Visit} to confirm. Each travels as its
 * subgoal and the {@link RecordToken#tag} of its token. See journal/kept-tables.md.
 *
 * <p>Invariant: {@link #confirmedBy} gives a record only if the node has worked out the same whole
 * token for it.
 */
public final class HeldRecords {
  /** So many may go to a node that has given no {@link Confirmations#credit} yet. */
  public static final int FIRST_CREDIT = 4096;

  /** A visit with more is malformed. */
  public static final int MOST = 16_384;

  /** Nor may their names take more, so a visit is full once {@link #isFull}. */
  private static final int FULL_BYTES = 240 << 10;

  private static final int TOKEN_BYTES = 2 * Long.BYTES;

  private final ByteWriter names = new ByteWriter(0);
  private final ByteWriter tokens = new ByteWriter(0);

  /** Those of one peer are best added together. It must not be {@link #isFull}. */
  public void add(int peer, Row binding, RecordToken token) {
    names.putVarint(peer).putRow(binding).putByte(token.tag() >>> 8).putByte(token.tag() & 0xFF);
    tokens.putLong(token.high()).putLong(token.low());
  }

  public int size() {
    return tokens.size() / TOKEN_BYTES;
  }

  public boolean isFull() {
    return size() == MOST || names.size() >= FULL_BYTES;
  }

  /** What it holds in memory until the reply has come. */
  public long bytes() {
    return (long) names.array().length + tokens.array().length;
  }

  /** For {@link Visit#held}. */
  public byte[] encode() {
    return names.toArray();
  }

  /**
   * By the order of adding, those that a call would return again. Each other one below {@link
   * Confirmations#examined} is to be called, and the rest are to be sent again. If a changed record
   * has kept its tag, or a token is damaged but for its tag, none is confirmed.
   *
   * @throws MalformedException if no honest node would have replied so
   */
  public BitSet confirmedBy(Confirmations reply) {
    if (reply.examined() > size()) {
      throw new MalformedException("a confirmation of a record that was never held");
    }
    var sha = Digests.ofThisThread();
    BitSet same = reply.same();
    for (int from = same.nextSetBit(0); from >= 0; ) {
      int to = same.nextClearBit(from);
      sha.update(tokens.array(), from * TOKEN_BYTES, (to - from) * TOKEN_BYTES);
      from = same.nextSetBit(to);
    }
    return RecordToken.finish(sha).equals(reply.digest()) ? same : new BitSet();
  }

  /** Moves through a {@link Visit#held}, whose bytes may be hostile. */
  public static final class Cursor {
    private final ByteReader in;
    private final int bindingWidth;
    private final Row binding = new Row();
    private int count;
    private int peer;
    private int tag;

    public Cursor(byte[] held, int bindingWidth) {
      this.in = new ByteReader(held);
      this.bindingWidth = bindingWidth;
    }

    public boolean hasNext() {
      return in.remaining() > 0;
    }

    /**
     * @throws MalformedException if it is not a held record
     */
    public void next() {
      if (++count > MOST) {
        throw new MalformedException("a visit with too many held records");
      }
      peer = WalkEntry.readSubgoal(in, binding, bindingWidth);
      tag = in.getByte() << 8 | in.getByte();
    }

    public int peer() {
      return peer;
    }

    public Row binding() {
      return binding;
    }

    public int tag() {
      return tag;
    }
  }
}
