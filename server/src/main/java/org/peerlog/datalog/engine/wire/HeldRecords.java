package org.peerlog.datalog.engine.wire;

import java.util.Arrays;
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

  private static final int FULL_BYTES = 240 << 10;

  private static final int TOKEN_BYTES = 2 * Long.BYTES;

  // The field is a row of all the tags, and then the names as HuffmanBytes.
  // A name begins with a byte: how many bytes its binding shares with the last, and whether its
  // length follows, which is otherwise the last one's. Then come the other bytes.
  private static final int MOST_SHARED = 63;
  private static final int NEW_LENGTH = 64;

  /** This byte and a peer's id come before the first record of each run of that peer's. */
  private static final int NEW_PEER = 128;

  private static final byte[] OF_NEW_PEER = {(byte) NEW_PEER};

  private final ByteWriter last = new ByteWriter(0);
  private int lastPeer = -1;
  private final ByteWriter names = new ByteWriter(0);
  private final ByteWriter tags = new ByteWriter(0);
  private final ByteWriter tokens = new ByteWriter(0);

  /** Those of one peer are best added together. It must not be {@link #isFull}. */
  public void add(int peer, Row binding, RecordToken token) {
    if (peer != lastPeer) {
      names.putByte(NEW_PEER).putVarint(peer);
    }
    int differs =
        Arrays.mismatch(
            last.array(), 0, last.size(), binding.bytes(), binding.from(), binding.to());
    int shared = Math.min(MOST_SHARED, differs < 0 ? last.size() : differs);
    if (binding.length() == last.size()) {
      names.putByte(shared);
    } else {
      names.putByte(shared | NEW_LENGTH).putVarint(binding.length());
    }
    names.putRaw(binding.bytes(), binding.from() + shared, binding.length() - shared);
    tags.putByte(token.tag() >>> Byte.SIZE).putByte(token.tag() & 0xFF);
    lastPeer = peer;
    last.clear();
    last.putRaw(binding);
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
    return (long) names.array().length + tags.array().length + tokens.array().length;
  }

  /** For {@link Visit#held}. */
  public byte[] encode() {
    if (size() == 0) {
      return Visit.NONE_HELD;
    }
    var out = new ByteWriter(tags.size() + names.size() + 2 * Long.BYTES).putRow(tags.asRow());
    return HuffmanBytes.write(names.asRow(), out).toArray();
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

  /** Moves through a {@link Visit#held}, whose bytes may be hostile, a few records at a time. */
  public static final class Cursor {
    /** The most records in one group. */
    public static final int GROUP = 32;

    private final ByteReader in;
    private final ByteReader allTags;
    private final int bindingWidth;
    private final Row[] bindings = new Row[GROUP];
    private final int[] tags = new int[GROUP];

    /** The last binding before the group, and then those of the group. */
    private final ByteWriter decoded = new ByteWriter(0);

    private int lastLength;
    private int peer = -1;
    private int size;

    /**
     * @throws MalformedException unless it has at least one record, and not too many
     */
    public Cursor(byte[] held, int bindingWidth) {
      var field = new ByteReader(held);
      allTags = field.getRow(field.getInt(Character.BYTES * MOST)).reader();
      in = HuffmanBytes.read(field, 2 * FULL_BYTES).reader();
      if (!hasMore()) {
        throw new MalformedException("no held records");
      }
      this.bindingWidth = bindingWidth;
    }

    /** About the most memory that it takes from now on, beside the field. */
    public long bytes() {
      return in.remaining() + 2L * GROUP * (MOST_SHARED + Long.BYTES);
    }

    public boolean hasMore() {
      return in.remaining() > 0;
    }

    /**
     * Moves to the next few, which are all of one peer. Returns how many they are.
     *
     * @throws MalformedException unless there is one, and they are held records
     */
    public int nextGroup() {
      System.arraycopy(
          decoded.array(), decoded.size() - lastLength, decoded.array(), 0, lastLength);
      decoded.truncate(lastLength);
      size = 0;
      do {
        readNext();
      } while (++size < GROUP && hasMore() && !in.isAt(OF_NEW_PEER));
      return size;
    }

    private void readNext() {
      int head = in.getByte();
      if (head == NEW_PEER) {
        peer = in.getInt();
        head = in.getByte();
      }
      int shared = head & MOST_SHARED;
      int length = (head & NEW_LENGTH) == 0 ? lastLength : in.getInt(shared + in.remaining());
      if (peer < 0 || head >= NEW_PEER || shared > Math.min(length, lastLength)) {
        throw new MalformedException("held records that no origin would send");
      }
      int from = decoded.size();
      decoded.putRaw(decoded.array(), from - lastLength, shared).putRaw(in.getRow(length - shared));
      lastLength = length;
      if (bindings[size] == null) {
        bindings[size] = new Row();
      }
      WalkEntry.checkBinding(
          bindings[size].wrap(decoded.array(), from, decoded.size()), bindingWidth);
      tags[size] = allTags.getByte() << Byte.SIZE | allTags.getByte();
    }

    public int size() {
      return size;
    }

    public int groupBytes() {
      return decoded.size();
    }

    public int peer() {
      return peer;
    }

    /** The first {@link #size} are the group's. */
    public Row[] bindings() {
      return bindings;
    }

    public int tag(int place) {
      return tags[place];
    }
  }
}
