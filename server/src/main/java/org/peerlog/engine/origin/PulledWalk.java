package org.peerlog.engine.origin;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.KeyedRows;
import org.peerlog.engine.collection.SpillingRowSet;
import org.peerlog.engine.table.WalkStart;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.Route;
import org.peerlog.engine.wire.WalkEntry;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.ByteReader;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;

/**
 * One attempt's part of a pulled walk, at the origin. It reads what sites report, makes rows of
 * their answers, and lists each new subgoal for a visit to its node. See journal/pulled-walks.md.
 *
 * <p>Invariant: any node that the walk has reached may name a subgoal, as it could by changing its
 * own facts. But only the node that the route gives for a peer can answer for it, or say that it
 * has a subgoal in hand. So a member can neither forge nor hold back what another would say.
 */
final class PulledWalk {
  /** A binding is sent once for all its answers, and must not so be made into far more bytes. */
  private static final int MOST_EXPANSION = 16;

  private static final int FREE_EXPANSION_BYTES = 1 << 20;

  final WalkStart start;
  final byte[] shape;

  private final WalkSubgoals subgoals;
  private final Directory directory;
  private final Route route;
  private final WalkRows rows;
  private final Listener listener;
  private final boolean needsEveryOwnRow;

  /** By peer, the last node that named a new subgoal there. */
  private final Int2IntMap callers = new Int2IntOpenHashMap();

  private final int[] numbers = new int[SpillingRowSet.GROUP];
  private boolean isAbandoned;

  interface Listener extends WalkRows.Sink {
    /** That subgoal is to go with the next visit to that node. */
    void due(int node, Row subgoal, int number);

    /** That node has called a peer of which neither copy may be used. */
    void unreachable(int caller, Peer peer);

    /** See {@link WalkEntry#REFUSED}. */
    void refused(Peer peer);

    /** See {@link org.peerlog.engine.api.AnswerListener#needsEveryOwnRow}. */
    boolean needsEveryOwnRow();

    /** See {@link org.peerlog.engine.api.AnswerListener#keyedRows}. */
    @Nullable KeyedRows keyedRows();
  }

  PulledWalk(
      WalkStart start,
      WalkSubgoals subgoals,
      Directory directory,
      Route route,
      MemoryAccount memory,
      Listener listener) {
    this.start = start;
    this.shape = start.shape().encode();
    this.subgoals = subgoals;
    this.directory = directory;
    this.route = route;
    KeyedRows keyed =
        start.shape().bindingWidth() + 1 == KeyedRows.KEY_COLUMNS ? listener.keyedRows() : null;
    this.rows = new WalkRows(start, keyed, memory, listener);
    this.listener = listener;
    this.needsEveryOwnRow = listener.needsEveryOwnRow();
    isAbandoned = !subgoals.startAttempt(shape);
    if (keyed != null && !isAbandoned) {
      subgoals.numberBy(new KeyedSubgoals(keyed, directory, memory));
    }
  }

  /** Whether the query must start over without a walk, since some call has to go by its caller. */
  boolean isAbandoned() {
    return isAbandoned;
  }

  /**
   * @throws MalformedException if no honest node would have reported that
   */
  void take(int sender, Message.Visited visited) {
    if (visited.addressDigest() != start.digest()) {
      return; // A member has had it made under a false address, and the sender may be honest.
    }
    if (visited.tag() != start.tag()) {
      throw new MalformedException("a reply to a walk that was never begun");
    }
    byte[] bytes = visited.entries();
    long allowance = FREE_EXPANSION_BYTES + (long) MOST_EXPANSION * bytes.length;
    try {
      var entry = new WalkEntry(bytes, bytes.length, start.shape().bindingWidth());
      for (int count; !isAbandoned && (count = subgoals.numberNext(entry, numbers)) > 0; ) {
        for (int i = 0; i < count && !isAbandoned && entry.next(); i++) {
          if (entry.has(WalkEntry.ANSWERED)) {
            allowance -= rows.bytesOnceJoined(entry.binding(), entry.answers());
          }
          if (allowance >= 0 && directory.peer(entry.peer()) instanceof Peer peer) {
            take(sender, entry, numbers[i], peer);
          } else {
            isAbandoned = true;
          }
        }
      }
    } catch (MalformedException e) {
      rows.flush(); // The entries before it count as done.
      throw e;
    }
    rows.flush();
  }

  /**
   * Lists the subgoals that no site has in hand: those that an earlier attempt left, and those that
   * a member says it has sent directly, and that never came.
   */
  void visitUntaken() {
    subgoals.forEachUntaken(
        (subgoal, number) -> {
          Peer peer = requireNonNull(directory.peer(subgoal.reader().getInt()));
          makeDue(callerOf(peer.id()), peer, route.nodeOf(peer), subgoal, number);
        });
  }

  /** Before the verdict, so that no maker hides a part by failing, or by never answering for it. */
  void makeOwnRowsOfUnanswered() {
    if (leavesOutOwnRows()) {
      subgoals.forEachUnanswered(this::makeOwnRow);
      rows.flush();
    }
  }

  /** Makes those too that were left out, which an earlier attempt may have sent all the same. */
  void makeEveryOwnRow() {
    if (leavesOutOwnRows()) {
      subgoals.forEachOffered(this::makeOwnRow);
      rows.flush();
    }
  }

  private boolean leavesOutOwnRows() {
    return !needsEveryOwnRow && start.alone() != null;
  }

  private void makeOwnRow(Row subgoal) {
    ByteReader in = subgoal.reader();
    Peer peer = requireNonNull(directory.peer(in.getInt()));
    rows.reached(in.getRow(new Row()), peer);
  }

  /** The node on whose word that peer is visited. */
  int callerOf(int peer) {
    return callers.getOrDefault(peer, route.originNode());
  }

  private void take(int sender, WalkEntry entry, int number, Peer peer) {
    int node = route.nodeOf(peer);
    int done =
        (entry.has(WalkEntry.CALLED) ? WalkEntry.CALL : 0)
            | (entry.has(WalkEntry.ANSWERED) ? WalkEntry.OFFER : 0);
    int wanted = (entry.flags() & WalkSubgoals.BOTH) | done;

    if (needsEveryOwnRow
        && (wanted & WalkEntry.OFFER) != 0
        && !subgoals.isWanted(number, WalkEntry.OFFER)) {
      rows.reached(entry.binding(), peer);
    }
    subgoals.advance(number, wanted, 0, 0);
    if (node == sender) {
      if (entry.has(WalkEntry.REFUSED)) {
        isAbandoned = true;
        listener.refused(peer);
      }
      int taken = entry.has(WalkEntry.KEPT) ? wanted : done;
      if (entry.has(WalkEntry.ANSWERED) && !subgoals.isDone(number, WalkEntry.OFFER)) {
        if (!needsEveryOwnRow && entry.answers().length() == 0) {
          rows.reached(entry.binding(), peer);
        }
        if (!rows.answered(number, entry.binding(), peer, entry.answers())) {
          done &= ~WalkEntry.OFFER;
        }
      }
      subgoals.advance(number, wanted, taken, done);
    }
    if (!entry.has(WalkEntry.KEPT)) {
      makeDue(sender, peer, node, entry.subgoal(), number);
    }
  }

  private void makeDue(int caller, Peer peer, int node, Row subgoal, int number) {
    if (!subgoals.makeDue(number)) {
      return;
    }
    callers.put(peer.id(), caller);
    if (node == Route.NOWHERE) {
      var _ = subgoals.takeForVisit(number);
      listener.unreachable(caller, peer);
    } else {
      listener.due(node, subgoal, number);
    }
  }
}
