package org.peerlog.datalog.engine.wire;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;

/**
 * One subgoal of a pulled walk, in a {@link Message.TableCalls} or in a {@link Message.Visited}: a
 * byte of flags, the peer, the binding, and if it is {@link #ANSWERED}, the answers. An instance is
 * a cursor over a run of entries, whose bytes may be hostile.
 */
public final class WalkEntry {
  /** The walk's goal is to be run for the binding. */
  public static final int CALL = 1;

  /** The query's second call is to be run for the binding and its peer. */
  public static final int OFFER = 2;

  /**
   * The goal has been run, and each of its effects is an entry of this report or an earlier one.
   */
  public static final int CALLED = 4;

  /** The entry has all the answers of the second call, which may be none. */
  public static final int ANSWERED = 8;

  /** The sender sees to the call and the offer itself, so the origin need not make a visit. */
  public static final int KEPT = 16;

  /** The peer does not let everybody call the goal, so only its true caller may ask it. */
  public static final int REFUSED = 32;

  /** More than an entry takes besides its binding and its answers. */
  public static final int FRAMING_BYTES = 16;

  private final byte[] bytes;
  private final ByteReader in;
  private final int bindingWidth;
  private final Row subgoal = new Row();
  private final Row binding = new Row();
  private final Row answers = new Row();
  private int flags;
  private int peer;

  public WalkEntry(byte[] bytes, int length, int bindingWidth) {
    this(new Row(bytes, 0, length), bindingWidth);
  }

  public WalkEntry(Row entries, int bindingWidth) {
    this.bytes = entries.bytes();
    this.in = entries.reader();
    this.bindingWidth = bindingWidth;
  }

  public static ByteWriter write(ByteWriter out, int flags, int peer, Row binding) {
    return out.putByte(flags).putVarint(peer).putRow(binding);
  }

  /**
   * Moves to the next entry, and checks all of it but its answers. Returns false at the end.
   *
   * @throws MalformedException if it is not an entry
   */
  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    flags = in.getByte();
    int from = in.position();
    peer = readSubgoal(in, binding, bindingWidth);
    if (flags == 0 || flags >= 2 * REFUSED) {
      throw new MalformedException("a subgoal with unknown flags");
    }
    subgoal.wrap(bytes, from, in.position());
    if (has(ANSWERED)) {
      in.getRow(answers);
    }
    return true;
  }

  /** Reads and checks a peer, which it returns, and a binding. */
  static int readSubgoal(ByteReader in, Row binding, int bindingWidth) {
    int from = in.position();
    int peer = in.getInt();
    int afterPeer = in.position();
    byte[] bytes = in.getRow(binding).bytes();
    checkBinding(binding, bindingWidth);
    if (isPadded(bytes, from, afterPeer) || isPadded(bytes, afterPeer, binding.from())) {
      throw new MalformedException("a subgoal with needless digits");
    }
    return peer;
  }

  static void checkBinding(Row binding, int width) {
    binding.checkWidth(width);
    if (!SizeLimits.fits(binding)) {
      throw new MalformedException("a subgoal with too long a binding");
    }
  }

  /** A varint that ends in a needless zero would let one subgoal pass for two. */
  private static boolean isPadded(byte[] bytes, int from, int to) {
    return to - from > 1 && bytes[to - 1] == 0;
  }

  public int flags() {
    return flags;
  }

  public boolean has(int flag) {
    return (flags & flag) != 0;
  }

  public int peer() {
    return peer;
  }

  public Row binding() {
    return binding;
  }

  /** The peer and the binding as they are encoded, straight after the flags. */
  public Row subgoal() {
    return subgoal;
  }

  /** A run of rows, each as {@link ByteWriter#putRow} writes it. */
  public Row answers() {
    return answers;
  }
}
