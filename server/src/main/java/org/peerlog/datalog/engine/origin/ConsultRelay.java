package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ByteMap;
import it.unimi.dsi.fastutil.ints.Int2ByteOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.engine.wire.SealedConsults.Sealed;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * Carries one attempt's {@link SealedConsults} from their callers' replies to their callees' nodes,
 * and the answers back with the calls of the subgoals that need them. The asks wait until they are
 * much of what is left to do, so that a certifier and each of its clients are visited about once
 * for all of them. See journal/certifiers-on-the-walk.md.
 *
 * <p>Invariant: a subgoal that it has taken is called again or given to the tables, unless the
 * callee's node owes a reply. So the walk is not over while this is not idle.
 */
final class ConsultRelay {
  /** A slow node elsewhere must not keep the rows that need only a certifier's word. */
  private static final long LONGEST_HOLD_MILLIS = 400;

  /** A hold takes at most one part in so many of the time that is left. */
  private static final int HOLDS_LEFT = 8;

  /** The asks leave once the walk has no more calls in hand for each subgoal that waits. */
  private static final long CALLS_PER_WAITING = 3;

  private static final int FULL_VISIT_BYTES = 64 << 10;
  private static final int MOST_ANSWER_BYTES = 1 << 20;
  private static final int MOST_OUT = 2;

  /** It takes at most one part in so many of what a large array may. The rest go to the tables. */
  private static final int MEMORY_SHARE = 2;

  private static final int ASK_BYTES = 128;
  private static final int SUBGOAL_BYTES = 32;
  private static final int COUNT_BYTES = 16;

  private final Host host;
  private final MemoryAccount memory;

  /** By the callees' nodes. */
  private final Int2ObjectMap<Lane> lanes = new Int2ObjectLinkedOpenHashMap<>(0);

  /** By the ids of their visits. */
  private final Int2ObjectMap<List<Ask>> out = new Int2ObjectLinkedOpenHashMap<>(0);

  /** By the numbers of the subgoals that are due again. */
  private final Int2ObjectMap<Ask> answered = new Int2ObjectOpenHashMap<>(0);

  /** By number, how many asks each subgoal has made. */
  private final Int2ByteMap askCounts = new Int2ByteOpenHashMap(0);

  /** The asks of the reply that is being taken. A member chose the places, so this is a tree. */
  private final Int2ObjectMap<Ask> byPlace = new Int2ObjectAVLTreeMap<>();

  private int waitingSubgoals;
  private long leaveAt = Long.MAX_VALUE;
  private long bytes;

  interface Host {
    /** The node that takes asks for that peer. It is negative if none does. */
    int nodeForAsks(int peer);

    /** That node has an ask for that peer, which now owes an answer. */
    void asked(int callerNode, int peer);

    /** How many calls of the walk are due or out. */
    long callsInHand();

    /** See {@link VisitQueues#visitPeer}. */
    void visitWithAsks(int node, int peer, CriticalPath path, boolean isFull);

    /** That subgoal's second call is to be made again. */
    void offerAgain(int number);

    void offerToTables(int node, int number);
  }

  private static final class Ask {
    final int callerNode;
    final int callee;
    final int node;
    final IntArrayList numbers = new IntArrayList(0);

    /** The ask, then its answer, and nothing once that has left. */
    byte[] sealed;

    Ask(int callerNode, int callee, int node, byte[] sealed) {
      this.callerNode = callerNode;
      this.callee = callee;
      this.node = node;
      this.sealed = sealed;
    }
  }

  private static final class Lane {
    final Queue<Ask> waiting = new ArrayDeque<>(2);
    CriticalPath path = CriticalPath.START;
    long waitingBytes;
    int visitsOut;

    /** Whether a visit is to leave for it with the next round. */
    boolean isInRound;

    boolean isFull() {
      return waitingBytes >= FULL_VISIT_BYTES;
    }
  }

  ConsultRelay(Host host, MemoryAccount memory) {
    this.host = host;
    this.memory = memory;
  }

  /** Before that reply's records are taken. */
  void beginReply(int sender, List<SealedConsults.Ask> asks) {
    byPlace.clear();
    for (SealedConsults.Ask each : asks) {
      int node = host.nodeForAsks(each.peer());
      if (node >= 0
          && node != sender
          && each.sealed().length <= SealedConsults.MOST_BYTES
          && memory.allowsWhole(MEMORY_SHARE * memoryBytes())) {
        var ask = new Ask(sender, each.peer(), node, each.sealed());
        each.places().forEach((int place) -> byPlace.put(place, ask));
      }
    }
  }

  void endReply() {
    byPlace.clear();
  }

  /**
   * That entry of the reply has no answers, and its subgoal's offer has been taken. Returns false
   * unless it waits for an ask.
   */
  boolean take(int place, int number, CriticalPath path, long now, long millisLeft) {
    if (!(byPlace.get(place) instanceof Ask ask)
        || askCounts.get(number) == SealedConsults.MOST_IN_A_ROW) {
      return false;
    }
    askCounts.put(number, (byte) (askCounts.get(number) + 1));
    if (ask.numbers.isEmpty()) {
      Lane lane = lanes.computeIfAbsent(ask.node, _ -> new Lane());
      lane.waiting.add(ask);
      lane.waitingBytes += ask.sealed.length;
      lane.path = lane.path.longest(path);
      bytes += ASK_BYTES + ask.sealed.length;
      leaveAt = Math.min(leaveAt, now + Math.min(LONGEST_HOLD_MILLIS, millisLeft / HOLDS_LEFT));
      host.asked(ask.callerNode, ask.callee);
    }
    ask.numbers.add(number);
    bytes += SUBGOAL_BYTES;
    waitingSubgoals++;
    return true;
  }

  /** When to call {@link #sendDue}, or {@link Long#MAX_VALUE} if there is nothing to send. */
  long dueAt() {
    long dueAt = Long.MAX_VALUE;
    if (waitingSubgoals > 0) {
      for (Lane lane : lanes.values()) {
        dueAt = Math.min(dueAt, dueAt(lane));
      }
    }
    return dueAt;
  }

  void sendDue(long now) {
    if (dueAt() > now) {
      return;
    }
    // Those that leave first must not make the rest seem few.
    List<Lane> leaving = lanes.values().stream().filter(lane -> dueAt(lane) <= now).toList();
    for (Lane lane : leaving) {
      Ask first = lane.waiting.element();
      lane.isInRound = true;
      host.visitWithAsks(first.node, first.callee, lane.path, lane.isFull());
    }
  }

  /**
   * What goes with that visit. The callees of its asks are added to the peers that owe its reply.
   */
  SealedConsults.InVisit attach(int node, int id, SentCalls calls) {
    if (bytes == 0 || !calls.isAwaited()) {
      return SealedConsults.InVisit.NONE;
    }
    return new SealedConsults.InVisit(takeAsks(node, id, calls), takeAnswers(calls));
  }

  /**
   * For each reply to a visit that was out.
   *
   * @param answers as {@link SealedConsults.InReply#answers}
   */
  void replied(int id, List<byte[]> answers) {
    if (!(out.remove(id) instanceof List<Ask> asks)) {
      return;
    }
    lanes.get(asks.getFirst().node).visitsOut--;
    for (int i = 0; i < asks.size(); i++) {
      Ask ask = asks.get(i);
      byte[] answer = i < answers.size() ? answers.get(i) : new byte[0];
      if (answer.length == 0 || answer.length > SealedConsults.MOST_BYTES) {
        bytes -= ASK_BYTES + ask.sealed.length + (long) SUBGOAL_BYTES * ask.numbers.size();
        ask.numbers.forEach((int number) -> host.offerToTables(ask.callerNode, number));
        continue;
      }
      bytes += answer.length - ask.sealed.length;
      ask.sealed = answer;
      for (int number : ask.numbers) {
        answered.put(number, ask);
        host.offerAgain(number);
      }
    }
  }

  /** That node will not answer the visits before this one. An ask opens only once. */
  void giveUp(int node, int before) {
    for (int id : out.keySet().toIntArray()) {
      if (id < before && out.get(id).getFirst().node == node) {
        replied(id, List.of());
      }
    }
  }

  /** Whether no ask waits to leave. Those that are out have their visits. */
  boolean isIdle() {
    return waitingSubgoals == 0;
  }

  long memoryBytes() {
    return bytes + (long) COUNT_BYTES * askCounts.size();
  }

  private long dueAt(Lane lane) {
    if (lane.waiting.isEmpty()
        || lane.visitsOut >= MOST_OUT
        || (lane.isInRound && !lane.isFull())) {
      return Long.MAX_VALUE;
    }
    return lane.isFull() || CALLS_PER_WAITING * waitingSubgoals >= host.callsInHand()
        ? Long.MIN_VALUE
        : leaveAt;
  }

  private List<Sealed> takeAsks(int node, int id, SentCalls calls) {
    if (!(lanes.get(node) instanceof Lane lane) || lane.waiting.isEmpty()) {
      return List.of();
    }
    List<Ask> leaving = new ArrayList<>(lane.waiting.size());
    long restBytes = lane.waitingBytes - FULL_VISIT_BYTES;
    while (lane.waitingBytes > restBytes && lane.waiting.poll() instanceof Ask ask) {
      leaving.add(ask);
      calls.addPeer(ask.callee);
      lane.waitingBytes -= ask.sealed.length;
      waitingSubgoals -= ask.numbers.size();
    }
    leaveAt = waitingSubgoals == 0 ? Long.MAX_VALUE : leaveAt;
    lane.visitsOut++;
    lane.isInRound = false;
    out.put(id, leaving);
    return leaving.stream().map(ask -> new Sealed(ask.callerNode, ask.sealed)).toList();
  }

  /** Each goes with the first of its subgoals, and its node remembers it for the rest. */
  private List<Sealed> takeAnswers(SentCalls calls) {
    List<Sealed> leaving = new ArrayList<>(0);
    long leavingBytes = 0;
    for (int place = 0; place < calls.size() && !answered.isEmpty(); place++) {
      if (answered.remove(calls.number(place)) instanceof Ask ask) {
        bytes -= SUBGOAL_BYTES;
        if (ask.sealed.length > 0 && leavingBytes < MOST_ANSWER_BYTES) {
          leaving.add(new Sealed(ask.node, ask.sealed));
          leavingBytes += ask.sealed.length;
        }
        bytes -= ask.sealed.length == 0 ? 0 : ASK_BYTES + ask.sealed.length;
        ask.sealed = new byte[0];
      }
    }
    return leaving;
  }
}
