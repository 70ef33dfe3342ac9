package org.peerlog.datalog.engine.origin;

import static java.util.Objects.requireNonNull;
import static org.peerlog.datalog.value.Invariants.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.table.WalkStart;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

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

  private static final int NOT_ROUTED = Integer.MIN_VALUE;

  final WalkStart start;
  final byte[] shape;

  private final WalkSubgoals subgoals;
  private final Directory directory;
  private final Route route;
  private final WalkRows rows;
  private final Listener listener;
  private final boolean needsEveryOwnRow;
  private final boolean isOfOtherShape;

  /** By peer: the node that the route gives, once it has been needed. */
  private final int[] nodes;

  /** By peer, the last node that named a new subgoal there. */
  private final int[] callers;

  private final EntryGroup group = new EntryGroup();
  private final IntArrayList numbers = new IntArrayList(EntryGroup.SIZE);
  private final Row binding = new Row();
  private final Row answers = new Row();
  private boolean isAbandoned;

  interface Listener {
    /** See {@link WalkRows}. */
    void batchForTables(byte[] batch);

    /** That subgoal is to go with the next visit to that node. */
    void due(int node, Row subgoal, int number);

    /** That node has called a peer of which neither copy may be used. */
    void unreachable(int caller, Peer peer);

    /** See {@link WalkEntry#REFUSED}. */
    void refused(Peer peer);
  }

  PulledWalk(
      WalkStart start,
      WalkSubgoals subgoals,
      Directory directory,
      Route route,
      MemoryAccount memory,
      SentRows sent,
      Listener listener) {
    this.start = start;
    this.shape = start.shape().encode();
    this.subgoals = subgoals;
    this.directory = directory;
    this.route = route;
    nodes = new int[directory.peerIdLimit()];
    callers = new int[nodes.length];
    Arrays.fill(nodes, NOT_ROUTED);
    Arrays.fill(callers, route.originNode());
    this.rows = new WalkRows(start, memory, sent, listener::batchForTables);
    this.listener = listener;
    this.needsEveryOwnRow = sent.needsEveryOwnRow();
    isOfOtherShape =
        !subgoals.startAttempt(shape, start.shape().bindingWidth(), rows.keys, directory);
    isAbandoned = isOfOtherShape;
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
    long allowance = FREE_EXPANSION_BYTES + (long) MOST_EXPANSION * visited.entries().length();
    try {
      var cursor = new WalkEntry(visited.entries(), start.shape().bindingWidth());
      while (!isAbandoned && group.read(cursor) && findNodesOfGroup(sender)) {
        numbers.clear();
        for (int i = 0; i < group.size(); i++) {
          subgoals.number(group.peer(i), group.binding(i, binding), numbers);
        }
        subgoals.finishNumbering(numbers);
        for (int i = 0; i < group.size() && !isAbandoned; i++) {
          if ((group.flags(i) & WalkEntry.ANSWERED) != 0) {
            allowance -= rows.bytesOnceJoined(numbers.getInt(i), group.answers(i, answers));
          }
          if (allowance >= 0) {
            take(sender, i);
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
          int peer = subgoal.reader().getInt();
          check(findNodeOf(peer, route.originNode()), "the peer of a subgoal has left");
          if (subgoals.makeDue(number)) {
            listForVisit(callerOf(peer), peer, subgoal, number);
          }
        });
  }

  /**
   * Before the verdict, so that no peer hides a subgoal by failing, or by never answering for it.
   */
  void makeOwnRowsOfUnanswered() {
    if (leavesOutOwnRows()) {
      subgoals.forEachUnanswered(rows::reached);
      rows.flush();
    }
  }

  /** Makes those too that were left out, which an earlier attempt may have sent all the same. */
  void makeEveryOwnRow() {
    if (leavesOutOwnRows()) {
      subgoals.forEachOffered(rows::reached);
      rows.flush();
    }
  }

  private boolean leavesOutOwnRows() {
    return !isOfOtherShape && !needsEveryOwnRow && start.alone() != null;
  }

  /** The peers that this attempt's walk has led to, whether or not their visits have left. */
  IntStream calledPeers() {
    return IntStream.range(0, nodes.length).filter(peer -> nodes[peer] >= 0);
  }

  /** The node on whose word that peer is visited. */
  int callerOf(int peer) {
    return peer >= 0 && peer < callers.length ? callers[peer] : route.originNode();
  }

  /** Abandons the walk if a peer is not in the directory. */
  private boolean findNodesOfGroup(int sender) {
    for (int i = 0; i < group.size(); i++) {
      isAbandoned |= !findNodeOf(group.peer(i), sender);
    }
    return !isAbandoned;
  }

  /** Returns false if the peer is not in the directory. */
  private boolean findNodeOf(int id, int caller) {
    if (id < nodes.length && nodes[id] != NOT_ROUTED) {
      return true;
    }
    if (!(directory.peer(id) instanceof Peer peer)) {
      return false;
    }
    nodes[id] = route.nodeOf(peer);
    callers[id] = caller;
    return true;
  }

  /** The answers must be those of that entry of the group. */
  private void take(int sender, int entry) {
    int flags = group.flags(entry);
    int peer = group.peer(entry);
    int number = numbers.getInt(entry);
    int done =
        ((flags & WalkEntry.CALLED) != 0 ? WalkEntry.CALL : 0)
            | ((flags & WalkEntry.ANSWERED) != 0 ? WalkEntry.OFFER : 0);
    int wanted = (flags & WalkSubgoals.BOTH) | done;
    boolean isKept = (flags & WalkEntry.KEPT) != 0;
    if (needsEveryOwnRow
        && (wanted & WalkEntry.OFFER) != 0
        && !subgoals.isWanted(number, WalkEntry.OFFER)) {
      rows.reached(number);
    }
    subgoals.advance(number, wanted, 0, 0);
    if (nodes[peer] == sender) {
      if ((flags & WalkEntry.REFUSED) != 0) {
        isAbandoned = true;
        listener.refused(requireNonNull(directory.peer(peer)));
      }
      int taken = isKept ? wanted : done;
      if ((done & WalkEntry.OFFER) != 0 && !subgoals.isDone(number, WalkEntry.OFFER)) {
        if (!needsEveryOwnRow && answers.length() == 0) {
          rows.reached(number);
        }
        if (!rows.answered(number, answers, numbers, 0, 0)) {
          done &= ~WalkEntry.OFFER;
        }
      }
      subgoals.advance(number, wanted, taken, done);
    }
    if (!isKept && subgoals.makeDue(number)) {
      listForVisit(sender, peer, group.subgoal(entry, binding), number);
    }
  }

  private void listForVisit(int caller, int peer, Row subgoal, int number) {
    callers[peer] = caller;
    if (nodes[peer] == Route.NOWHERE) {
      var _ = subgoals.takeForVisit(number);
      listener.unreachable(caller, requireNonNull(directory.peer(peer)));
    } else {
      listener.due(nodes[peer], subgoal, number);
    }
  }
}
