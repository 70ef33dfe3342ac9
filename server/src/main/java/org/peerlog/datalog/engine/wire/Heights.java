package org.peerlog.datalog.engine.wire;

import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * How heights travel. A call's <i>height</i> is the number of rounds that a walk still needs below
 * it. An origin works that out from records that are exported to all, and teaches it to the node
 * that listed the call, in a later {@link Visit}. That node's replies then give it to any origin.
 *
 * <p>A <i>code</i> is four bits: {@link #UNKNOWN}, a height, or the height of a call from one link
 * of a path to the next. A <i>lesson</i> is a call's key and its code, in one int. Every value of
 * either is valid, and none can change an answer.
 */
public final class Heights {
  public static final int FIRST_WIRE_VERSION = 20;
  public static final int UNKNOWN = 0;

  /** In one visit. */
  public static final int MOST_LESSONS = 2048;

  private static final int CODE_BITS = 4;
  private static final int LAST_CODE = (1 << CODE_BITS) - 1;
  private static final int FIRST_LINK_CODE = 12;

  private Heights() {}

  /** The same on every node, so that walks along other goals have other keys. */
  public static long seedOf(Goal goal) {
    var encoded = new ByteWriter(32);
    goal.writeTo(encoded);
    return encoded.asRow().hash(0);
  }

  public static int keyOf(long seed, int peer, Row binding) {
    return (int) (binding.hash(seed + peer) >>> (Integer.SIZE + CODE_BITS));
  }

  /** Great heights share a code. */
  public static int codeOf(int height, boolean isOnPath) {
    return isOnPath
        ? Math.min(FIRST_LINK_CODE + height, LAST_CODE)
        : Math.min(1 + height, FIRST_LINK_CODE - 1);
  }

  /** It is -1 if that is unknown. */
  public static int heightOf(int code) {
    return isOnPath(code) ? code - FIRST_LINK_CODE : code - 1;
  }

  public static boolean isOnPath(int code) {
    return code >= FIRST_LINK_CODE;
  }

  public static int lesson(int key, int code) {
    return key << CODE_BITS | code;
  }

  public static int keyIn(int lesson) {
    return lesson >>> CODE_BITS;
  }

  /** Also of a byte of a reply. */
  public static int codeIn(int lesson) {
    return lesson & LAST_CODE;
  }

  static void writeLessons(int[] lessons, ByteWriter out) {
    out.putVarint(lessons.length);
    for (int lesson : lessons) {
      out.putFixedInt(lesson);
    }
  }

  static int[] readLessons(ByteReader in) {
    var lessons = new int[in.getInt(MOST_LESSONS)];
    for (int i = 0; i < lessons.length; i++) {
      lessons[i] = in.getFixedInt();
    }
    return lessons;
  }
}
