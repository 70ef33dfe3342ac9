package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.origin.KeptRecord.State;
import org.peerlog.datalog.engine.wire.Confirmations;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.HeldRecords;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/**
 * Has one attempt's kept records confirmed, in place of calls. A record of a subgoal that is due
 * goes with the visit that would have called it. A {@linkplain Guesses guess} goes with any, and
 * its visit is awaited only from when the walk needs it. See journal/kept-tables-at-the-origin.md.
 *
 * <p>Invariant: a kept record enters the walk only if the node that the route gives for its peer
 * has confirmed it in this attempt, and the walk has come to its subgoal by itself. Only then does
 * that peer's version become the query's.
 */
final class KeptWalk implements Guesses.Host {
  /** With more subgoals in hand, every visit is full without guesses, which cost twice as much. */
  private static final int WIDE_WALK = 4096;

  /** Kept records take at most one part in so many of what a large array may. */
  private static final int MEMORY_SHARE = 4;

  private final KeptTable table;
  private final WalkSubgoals subgoals;
  private final PulledWalk walk;
  private final MemoryAccount memory;
  private final Host host;
  private final Guesses guesses;

  /** By id. */
  private final Int2ObjectMap<HeldVisit> out = new Int2ObjectLinkedOpenHashMap<>(0);

  /** By node, the records that are both confirmed and needed, and have yet to enter the walk. */
  private final Int2ObjectLinkedOpenHashMap<List<KeptRecord>> ready =
      new Int2ObjectLinkedOpenHashMap<>(0);

  /** By peer, what it did in order to confirm, until one of its records is needed. */
  private final Int2ObjectMap<List<Message.PeerWork>> unadopted = new Int2ObjectOpenHashMap<>(0);

  /** They have failed while they had only guesses, and are sent no more. */
  private final IntSet failedNodes = new IntOpenHashSet(0);

  private final ByteWriter entries = new ByteWriter(0);
  private long outBytes;

  interface Host {
    /** By the route. It is negative if there is none, or no such peer. */
    int nodeOf(int peer);

    boolean takesVisits(int node);

    /** A visit is to leave for that node, even with no call. */
    void guessesDue(int node);

    /** That subgoal, which has been taken, is now one of the calls of a visit that has left. */
    void await(int node, int visit, int number);

    /** Makes that work and its version the query's. Returns false if it has another version. */
    boolean adopt(int node, Message.PeerWork work);

    void countConfirmed(int records);
  }

  /** One visit: the kept records that it holds, and the calls that it still makes. */
  static final class HeldVisit {
    final int node;
    final SentCalls calls;
    final HeldRecords held = new HeldRecords();
    private final List<KeptRecord> records = new ArrayList<>();
    private long bytes;

    HeldVisit(int node, SentCalls calls) {
      this.node = node;
      this.calls = calls;
    }
  }

  KeptWalk(
      KeptTable table, WalkSubgoals subgoals, PulledWalk walk, MemoryAccount memory, Host host) {
    this.table = table;
    this.subgoals = subgoals;
    this.walk = walk;
    this.memory = memory;
    this.host = host;
    guesses = new Guesses(table, subgoals, walk.start.shape().bindingWidth(), this);
  }

  long memoryBytes() {
    return outBytes + guesses.memoryBytes();
  }

  /** That subgoal is due. Returns false unless a guess that has left already will serve for it. */
  boolean claim(int node, int number) {
    if (!subgoals.mayBeKept(number)) {
      return false;
    }
    if (!table.isOpen() && guesses.isEmpty()) {
      subgoals.mustCall(number);
      return false;
    }
    long key = table.keyOf(subgoals.subgoal(number));
    if (!(guesses.get(number, key) instanceof KeptRecord guess)) {
      if (subgoals.untakenCount() > WIDE_WALK) {
        return false;
      }
      if (!table.isOpen() || !table.mayHave(key) || !host.takesVisits(node)) {
        subgoals.mustCall(number);
      } else {
        guesses.lookAheadFrom(number, key);
      }
      return false;
    }
    if (guess.state == State.GUESSED || guess.state == State.DUE) {
      guesses.makeDue(guess, number);
      return false;
    }
    guesses.remove(guess);
    if (guess.state == State.REFUSED) {
      subgoals.mustCall(number);
      return false;
    }
    var _ = subgoals.takeForVisit(number);
    guess.number = number;
    if (guess.state == State.SENT) {
      host.await(node, guess.visit, number);
    } else {
      readyAt(node).add(guess);
    }
    return true;
  }

  /** Whether they call for a visit of their own. Otherwise they go with the next. */
  boolean hasGuessesFor(int node) {
    return table.allowance.areGuessesWorthAVisit() && guesses.hasUnsent(node);
  }

  /**
   * Null if that visit has nothing to confirm, and is to make all its calls.
   *
   * @param calls the entries of those that are due
   */
  @Nullable HeldVisit hold(int node, int id, SentCalls due, byte[] calls) {
    boolean mayHold = guesses.hasUnsent(node);
    for (int place = 0; place < due.size() && !mayHold; place++) {
      mayHold = !subgoals.mustBeCalled(due.number(place));
    }
    if (!mayHold) {
      return null;
    }
    var visit = new HeldVisit(node, new SentCalls(subgoals, due.size()));
    int width = walk.start.shape().bindingWidth();
    long[] keys = table.keysOf(new WalkEntry(calls, calls.length, width), due.size());
    var call = new WalkEntry(calls, calls.length, width);
    for (int place = 0; call.next(); place++) {
      table.prefetchAt(place, keys);
      int number = due.number(place);
      if (due.parts(place) == WalkSubgoals.BOTH
          && !visit.held.isFull()
          && keptRecordOf(number, keys[place], call) instanceof KeptRecord record) {
        record.number = number;
        add(record, visit, id);
      } else {
        visit.calls.add(number, due.parts(place), call.subgoal());
      }
    }
    while (!visit.held.isFull() && guesses.hasUnsent(node)) {
      add(guesses.takeUnsent(node), visit, id);
    }
    if (visit.records.isEmpty()) {
      return null;
    }
    out.put(id, visit);
    return visit;
  }

  /**
   * Takes a reply's word on its visit's kept records. Returns null if that had none, or was not to
   * that node, or has had a reply.
   *
   * @param reply null if none of it may be believed
   * @param isAwaited whether the walk still looks to that visit for the subgoals that it needs
   * @throws MalformedException if no honest node would have replied so
   */
  @Nullable HeldVisit take(int node, int id, @Nullable Confirmations reply, boolean isAwaited) {
    if (!(out.get(id) instanceof HeldVisit visit && visit.node == node)) {
      return null;
    }
    BitSet confirmed = reply == null ? new BitSet() : visit.held.confirmedBy(reply);
    int examined = reply == null ? visit.records.size() : reply.examined();
    if (examined == 0 && visit.calls.isEmpty()) {
      throw new MalformedException("a reply that has examined nothing");
    }
    IntPredicate hasVersion = noteWork(node, reply == null ? List.of() : reply.work());
    close(id);
    for (int i = 0; i < visit.records.size(); i++) {
      KeptRecord record = visit.records.get(i);
      if (confirmed.get(i) && !hasVersion.test(record.peer)) {
        throw new MalformedException("a confirmation at no version");
      }
      record.state = confirmed.get(i) ? State.CONFIRMED : State.REFUSED;
      if (record.number == KeptRecord.UNNEEDED && i >= examined) {
        guesses.addUnsent(node, record);
      } else if (i < examined && !confirmed.get(i)) {
        table.refused(record);
      }
    }
    for (int i = 0; i < visit.records.size() && isAwaited; i++) {
      settle(node, visit.records.get(i), /* wasExamined= */ i < examined);
    }
    if (guesses.hasUnsent(node)) {
      host.guessesDue(node);
    }
    return visit;
  }

  /**
   * That node will not answer the visits before this one. The walk calls what it needs of them.
   *
   * @param hasFailed whether it is to be sent no more guesses
   */
  void giveUp(int node, int before, boolean hasFailed) {
    if (hasFailed) {
      failedNodes.add(node);
    }
    for (int id : out.keySet().toIntArray()) {
      if (id < before && out.get(id).node == node) {
        close(id).records.forEach(guesses::remove);
      }
    }
  }

  /** For a time when nothing can enter the walk. Those that it needs are confirmed once more. */
  void dropConfirmed() {
    guesses.removeConfirmed();
  }

  /**
   * Enters the records that are ready, and those that they lead to. Returns false if the query has
   * another version of one's peer.
   *
   * @throws FaultException if a node has confirmed a garbled record
   */
  boolean enterReady() {
    while (!ready.isEmpty() && !walk.isAbandoned()) {
      int node = ready.firstIntKey();
      List<KeptRecord> records = ready.removeFirst();
      var asked = new SentCalls(subgoals, records.size());
      entries.clear();
      for (KeptRecord record : records) {
        if (!adoptWorkOf(node, record.peer)) {
          return false;
        }
        if (!subgoals.isWhollyDone(record.number)) {
          asked.addUnsent(record.number, WalkSubgoals.BOTH);
          record.writeEntry(entries);
        }
      }
      if (!asked.isEmpty()) {
        enter(node, asked, records);
      }
    }
    return true;
  }

  @Override
  public int nodeForGuesses(int peer) {
    int node = host.nodeOf(peer);
    return node >= 0 && !failedNodes.contains(node) && host.takesVisits(node) ? node : -1;
  }

  @Override
  public boolean hasRoomForGuesses() {
    return hasRoom() && !memory.isMemoryShort();
  }

  @Override
  public void guessesDue(int node) {
    host.guessesDue(node);
  }

  private boolean hasRoom() {
    return memory.allowsWhole(MEMORY_SHARE * memoryBytes());
  }

  private @Nullable KeptRecord keptRecordOf(int number, long key, WalkEntry call) {
    if (subgoals.mustBeCalled(number)) {
      return null;
    }
    if (guesses.takeDue(number) instanceof KeptRecord guess) {
      return guess;
    }
    return hasRoom() ? table.find(key, call.peer(), call.binding()) : null;
  }

  private void add(KeptRecord record, HeldVisit visit, int id) {
    record.state = State.SENT;
    record.visit = id;
    visit.records.add(record);
    visit.held.add(record.peer, record.binding(), record.token());
    visit.bytes += record.memoryBytes();
    outBytes += record.memoryBytes();
  }

  private HeldVisit close(int id) {
    HeldVisit visit = out.remove(id);
    outBytes -= visit.bytes;
    return visit;
  }

  /** Returns which peers that node has named, of those that it may speak for. */
  private IntPredicate noteWork(int node, List<Message.PeerWork> work) {
    IntSet peers = new IntOpenHashSet(work.size());
    for (Message.PeerWork each : work) {
      if (host.nodeOf(each.peer()) == node && peers.add(each.peer())) {
        unadopted.computeIfAbsent(each.peer(), _ -> new ArrayList<>(1)).add(each);
      }
    }
    return peers::contains;
  }

  private void settle(int node, KeptRecord record, boolean wasExamined) {
    if (record.number == KeptRecord.UNNEEDED) {
      return;
    }
    if (record.state == State.CONFIRMED) {
      readyAt(node).add(record);
      return;
    }
    if (wasExamined) {
      subgoals.mustCall(record.number);
    }
    walk.callAgain(record.number, WalkSubgoals.BOTH);
  }

  private List<KeptRecord> readyAt(int node) {
    return ready.computeIfAbsent(node, _ -> new ArrayList<>());
  }

  private boolean adoptWorkOf(int node, int peer) {
    return !(unadopted.remove(peer) instanceof List<Message.PeerWork> work)
        || work.stream().allMatch(each -> host.adopt(node, each));
  }

  /** Records that have made the walk fail must not do that to the next query too. */
  private void enter(int node, SentCalls asked, List<KeptRecord> records) {
    try {
      walk.takeConfirmed(node, asked, entries.asRow());
      host.countConfirmed(asked.size());
    } catch (MalformedException _) {
      records.forEach(table::forget);
      throw new FaultException(new FaultCause.LinkLost(node));
    }
    if (walk.isAbandoned()) {
      records.forEach(table::forget);
    }
  }
}
