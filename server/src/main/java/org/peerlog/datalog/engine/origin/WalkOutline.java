package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.peerlog.datalog.engine.wire.Heights;

/**
 * The tree by which one attempt's walk has come to its subgoals, and so how long each call can wait
 * without making the walk longer. See journal/holding-calls.md.
 *
 * <p>A call can wait while another is known to have a greater {@linkplain Heights height}. One
 * whose height is unknown never waits.
 *
 * <p>Invariant: a call's <i>round</i> is the one in which it would leave if none were ever held,
 * and it leaves at most {@link #MOST_HELD_ROUNDS} later. So a whole walk loses no more than that,
 * whatever it is told. Nothing here affects the answer.
 */
final class WalkOutline {
  /** Of subgoals, and of calls. The visits of a larger walk are full, and leave at once. */
  private static final int MOST = 1 << 17;

  /** A walk with so many rounds is one thin chain, which says nothing of other walks. */
  private static final int MOST_ROUNDS = 31;

  /** On the word of heights. With half as many, a walk takes 7% more visits. */
  private static final int MOST_HELD_ROUNDS = 8;

  private static final int SUBGOAL_BYTES = 7;

  // The kinds of subgoal.
  private static final byte UNPLACED = 0;
  private static final byte ROOT = 1;
  private static final byte FOLLOWED = 2;
  private static final byte VISITED = 3;
  private static final byte LINK = 4;

  private CallHeights heights = new CallHeights();

  // By number. A root is its own caller.
  private int[] callers = IntArrays.EMPTY_ARRAY;
  private byte[] kinds = ByteArrays.EMPTY_ARRAY;
  private byte[] rounds = ByteArrays.EMPTY_ARRAY;
  private byte[] codes = ByteArrays.EMPTY_ARRAY;

  private int round;

  /** Of any call that has been due. Kept records and full visits get ahead of the rounds. */
  private int farthestDue;

  /** Of the reply that is being taken: a code for each call, by its place after the first. */
  private byte[] told = ByteArrays.EMPTY_ARRAY;

  private int firstToldPlace;

  /** That reply's tallest call along a path, for which its checks stand, or -1. */
  private int callOnPath = -1;

  private boolean isDropped;

  /** From now on no call is held, and nothing is learnt. */
  void drop() {
    isDropped = true;
    heights = new CallHeights();
    resize(0);
    endReply();
  }

  boolean isDropped() {
    return isDropped;
  }

  /**
   * @param firstPlace that of its records' first call
   */
  void beginReply(byte[] heightCodes, int firstPlace) {
    told = heightCodes;
    firstToldPlace = firstPlace;
  }

  /** Once its records and its hints of paths have been taken. */
  void endReply() {
    told = ByteArrays.EMPTY_ARRAY;
    callOnPath = -1;
  }

  /**
   * That subgoal's record has the calls in a range of the reply's places.
   *
   * @param nodeOf a subgoal
   */
  void addRecord(int caller, IntArrayList places, int from, int to, IntUnaryOperator nodeOf) {
    if (from == to || !placeAsRoot(caller)) {
      return;
    }
    int node = nodeOf.applyAsInt(caller);
    for (int place = from; place < to && makeRoom(places.getInt(place)); place++) {
      int callee = places.getInt(place);
      boolean isFollowed = nodeOf.applyAsInt(callee) == node;
      int code = isFollowed ? CallHeights.FOLLOWED : toldAt(place);
      heights.add(caller, callee, code);
      if (kinds[callee] == UNPLACED) {
        callers[callee] = caller;
        codes[callee] = (byte) Math.max(code, Heights.UNKNOWN);
        if (isFollowed) {
          place(callee, FOLLOWED, rounds[caller]);
        } else {
          place(callee, VISITED, rounds[caller] + 1);
        }
        if (Heights.isOnPath(code) && (callOnPath < 0 || code > codes[callOnPath])) {
          callOnPath = callee;
        }
      }
    }
  }

  /** A path has led to it. All the links of a path come in one round, and none is to wait. */
  void addLink(int number) {
    if (placeAsRoot(number)) {
      int caller = callers[number];
      place(number, LINK, rounds[kinds[caller] == LINK ? caller : number]);
    }
  }

  /** That call is due at a node. */
  void addCall(int number, Urgency urgency) {
    if (number < 0 || number >= kinds.length || kinds[number] != VISITED) {
      urgency.leaveBy(0);
      return;
    }
    farthestDue = Math.max(farthestDue, rounds[number]);
    if (codes[number] == Heights.UNKNOWN) {
      urgency.leaveBy(rounds[number]);
    } else {
      urgency.leaveBy(rounds[number] + MOST_HELD_ROUNDS);
      urgency.leaveByIfTallest(Heights.heightOf(codes[number]), rounds[number]);
    }
  }

  /** A check of a path is due at a node. */
  void addCheck(Urgency urgency) {
    addCall(callOnPath, urgency);
  }

  /** Returns its number. */
  int beginRound() {
    round = Math.max(round + 1, farthestDue);
    return round;
  }

  /** For a walk that has come to its end. */
  void teach(CallHeights.Pupil pupil) {
    int last = 0;
    for (byte each : rounds) {
      last = Math.max(last, each);
    }
    if (last > 0 && last < MOST_ROUNDS) {
      heights.teach(number -> kinds[number] == LINK, pupil);
    }
  }

  long memoryBytes() {
    return (long) SUBGOAL_BYTES * kinds.length + heights.memoryBytes();
  }

  private int toldAt(int place) {
    int index = place - firstToldPlace;
    return index >= 0 && index < told.length ? Heights.codeIn(told[index]) : CallHeights.NOT_TOLD;
  }

  /** Unless it has a place: the walk began there, or a site has named it. */
  private boolean placeAsRoot(int number) {
    if (makeRoom(number) && kinds[number] == UNPLACED) {
      callers[number] = number;
      place(number, ROOT, round);
    }
    return !isDropped;
  }

  private void place(int number, byte kind, int itsRound) {
    kinds[number] = kind;
    rounds[number] = (byte) Math.min(itsRound, MOST_ROUNDS);
  }

  private boolean makeRoom(int number) {
    if (!isDropped && (number >= MOST || heights.size() >= MOST)) {
      drop();
    }
    if (!isDropped && number >= kinds.length) {
      resize(2 * Integer.highestOneBit(number | 16));
    }
    return !isDropped;
  }

  private void resize(int subgoals) {
    callers = Arrays.copyOf(callers, subgoals);
    kinds = Arrays.copyOf(kinds, subgoals);
    rounds = Arrays.copyOf(rounds, subgoals);
    codes = Arrays.copyOf(codes, subgoals);
  }
}
