package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;

/**
 * The tree by which one attempt's walk has come to its subgoals, and so the last round in which
 * each call may leave. See journal/holding-calls.md.
 *
 * <p>A call's <i>round</i> is the one in which it would leave if none were ever held. Its
 * <i>lead</i> is how many forks above it were passed within a node, in no round. The greater that
 * is, the less tends to lie below it, and {@link CallSlack} has learnt by how much.
 *
 * <p>Invariant: no call is held past its round by more than {@link CallSlack#MOST_ROUNDS}, and its
 * callees inherit that delay. So a whole walk loses no more. Nothing here affects the answer.
 */
final class WalkOutline {
  /** The visits of a larger walk are full, and leave at once. */
  private static final int MOST_SUBGOALS = 1 << 17;

  /** A walk with so many rounds is one thin chain, which says nothing of other walks. */
  private static final int MOST_ROUNDS = 31;

  /** In lists that grow by half. */
  private static final int SUBGOAL_BYTES = 11;

  private static final int NO_CALLER = -1;

  // The kinds of subgoal.
  private static final byte UNPLACED = 0;
  private static final byte FOLLOWED = 1;
  private static final byte VISITED = 2;
  private static final byte LINK = 3;

  private final CallSlack slack;

  // By number.
  private final IntArrayList callers = new IntArrayList(0);
  private final ByteArrayList kinds = new ByteArrayList(0);
  private final ByteArrayList rounds = new ByteArrayList(0);
  private final ByteArrayList leads = new ByteArrayList(0);

  private int round;

  /** Of any call that has been due. Kept records and full visits get ahead of the rounds. */
  private int farthestDue;

  private boolean isDropped;

  WalkOutline(CallSlack slack) {
    this.slack = slack;
  }

  /** From now on no call is held, and nothing is learnt. */
  void drop() {
    isDropped = true;
    callers.size(0);
    callers.trim();
    for (ByteArrayList list : new ByteArrayList[] {kinds, rounds, leads}) {
      list.size(0);
      list.trim();
    }
  }

  /**
   * That subgoal's record has the calls in a range of the list.
   *
   * @param isOnItsNode of a callee
   */
  void addRecord(int caller, IntArrayList callees, int from, int to, IntPredicate isOnItsNode) {
    if (from == to || !placeAsRoot(caller)) {
      return;
    }
    for (int i = from; i < to && makeRoom(callees.getInt(i)); i++) {
      int callee = callees.getInt(i);
      if (kinds.getByte(callee) == UNPLACED) {
        boolean isFollowed = isOnItsNode.test(callee);
        int lead = leads.getByte(caller) + (isFollowed && to - from > 1 ? 1 : 0);
        callers.set(callee, caller);
        place(callee, isFollowed ? FOLLOWED : VISITED, rounds.getByte(caller) + (isFollowed ? 0 : 1), lead);
      }
    }
  }

  /** A path has led to it. All the links of a path come in one round, and none is to wait. */
  void addLink(int number) {
    if (placeAsRoot(number)) {
      int caller = callers.getInt(number);
      boolean followsLink = caller != NO_CALLER && kinds.getByte(caller) == LINK;
      place(number, LINK, rounds.getByte(followsLink ? caller : number), 0);
    }
  }

  /** That call is due. Returns the last round in which it may leave. */
  int lastRoundFor(int number) {
    if (number >= kinds.size() || kinds.getByte(number) != VISITED) {
      return 0;
    }
    farthestDue = Math.max(farthestDue, rounds.getByte(number));
    return rounds.getByte(number) + slack.roundsFor(leads.getByte(number));
  }

  /** Returns its number. */
  int beginRound() {
    round = Math.max(round + 1, farthestDue);
    return round;
  }

  /** For a walk that has come to its end. */
  void teachSlack() {
    byte[] ends = rounds.toByteArray();
    int last = 0;
    for (int number = ends.length - 1; number >= 0; number--) { // A callee is numbered later.
      last = Math.max(last, ends[number]);
      int caller = callers.getInt(number);
      if (caller != NO_CALLER && ends[number] > ends[caller]) {
        ends[caller] = ends[number];
      }
    }
    if (last < MOST_ROUNDS) {
      for (int number = 0; number < ends.length; number++) {
        if (kinds.getByte(number) == VISITED) {
          slack.count(leads.getByte(number), last - ends[number]);
        }
      }
      slack.review();
    }
  }

  long memoryBytes() {
    return (long) SUBGOAL_BYTES * kinds.size();
  }

  /** Unless it has a place: the walk began there, or a site has named it. */
  private boolean placeAsRoot(int number) {
    if (makeRoom(number) && kinds.getByte(number) == UNPLACED) {
      place(number, FOLLOWED, round, 0);
    }
    return !isDropped;
  }

  private void place(int number, byte kind, int itsRound, int lead) {
    kinds.set(number, kind);
    rounds.set(number, (byte) Math.min(itsRound, MOST_ROUNDS));
    leads.set(number, (byte) Math.min(lead, CallSlack.MOST_LEAD));
  }

  private boolean makeRoom(int number) {
    if (number >= MOST_SUBGOALS) {
      drop();
    }
    while (!isDropped && kinds.size() <= number) {
      callers.add(NO_CALLER);
      kinds.add(UNPLACED);
      rounds.add((byte) 0);
      leads.add((byte) 0);
    }
    return !isDropped;
  }
}
