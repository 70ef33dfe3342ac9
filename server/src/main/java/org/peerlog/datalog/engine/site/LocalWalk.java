package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.RecordFinder;
import org.peerlog.datalog.engine.evaluation.RecordGroup;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.evaluation.Taken;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.engine.exchange.WalkReply;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * Follows a pulled walk through the peers of this node, one {@link SubgoalRecord} after another. It
 * makes no object for a subgoal. Whatever has no such record goes to the tables.
 *
 * <p>Invariant: a subgoal's call, and its offer, are each run at most once here, which ends a loop.
 * Each report tells the origin of every subgoal that is queued, so that no fault can lose one.
 */
final class LocalWalk {
  private static final int BOTH = WalkEntry.CALL | WalkEntry.OFFER;
  private static final int FLAG_BITS = 2;
  private static final int STOP_BYTES = 256;
  private static final int CONSULT_BYTES = 96;

  /** A subgoal that needs more calls to other peers, one after another, is left to the tables. */
  private static final int MOST_CONSULTS = 4;

  /** A long queue is listed as it grows, so that no one report must list it all. */
  private static final int UNLISTED_SHARE_OF_BATCH = 4;

  private final Visits.Context site;
  private final CallHeader header;
  private final long tag;
  private final Continuation continuation;
  private final WalkReply reply;
  private final Agenda agenda;
  private final MemoryAccount memory;
  private final Workspace workspace;
  private final int origin;
  private final Int2ObjectMap<Stop> stops = new Int2ObjectLinkedOpenHashMap<>(4);
  private final List<Account> accounts = new ArrayList<>(4);

  /** The bindings, each tagged with its peer. */
  private final RowSet subgoals;

  /** By subgoal, the flags that have been queued. */
  private byte[] queued = new byte[0];

  /** Each is the number of an account, and in the low half a subgoal's number and then flags. */
  private long[] queue = new long[0];

  private int head;
  private int tail;

  /** The origin has been told of the queue up to here. */
  private int listed;

  private int unlistedBytes;

  private final ArrayDeque<Consult> resumable = new ArrayDeque<>(0);
  private final Row view = new Row();
  private final Consumer<LocalWalk> whenBusy;
  private boolean isBusy;

  /** One peer's part in the walk. */
  private static final class Stop {
    final PeerContext peer;

    /** Null unless everybody may call it. */
    final @Nullable Plan walked;

    final RecordFinder records;

    /** Nearly always the only one. */
    @Nullable Account newestAccount;

    /** Null if the second call is not answered here. */
    @Nullable Taken takenOfSecond;

    int subgoalsDue;

    Stop(PeerContext peer, @Nullable Plan walked, RecordFinder records) {
      this.peer = peer;
      this.walked = walked;
      this.records = records;
    }
  }

  /** A stop, and the caller against whom some of its subgoals are logged. */
  private record Account(int number, Stop stop, Taken taken, @Nullable Account older) {}

  /** A subgoal whose second call waits for another peer. */
  private final class Consult implements Consults.Waiter {
    final Account account;
    final int subgoal;
    final ByteWriter told = new ByteWriter(0);
    int calls;
    boolean isDeclined;

    Consult(Account account, int subgoal) {
      memory.reserve(CONSULT_BYTES);
      this.account = account;
      this.subgoal = subgoal;
    }

    void releaseMemory() {
      memory.release(CONSULT_BYTES + 2L * told.size());
    }

    @Override
    public void hear(Row call, @Nullable Row answers) {
      if (answers == null) {
        isDeclined = true;
      } else {
        int before = told.size();
        memory.reserve(2L * (told.putRow(call).putRow(answers).size() - before));
      }
      addWorkFor(account.stop);
      resumable.add(this);
    }
  }

  /**
   * @param header of the walk's open calls
   * @param whenBusy is told when it has work, and not again until it has lost its turn
   */
  LocalWalk(Visits.Context site, CallHeader header, long tag, Consumer<LocalWalk> whenBusy) {
    this.whenBusy = whenBusy;
    this.site = site;
    this.header = header;
    this.tag = tag;
    continuation = requireNonNull(header.address().continuation());
    reply = site.parts().outbox().walk(header, tag);
    agenda = site.tables().agenda();
    memory = site.query().memory();
    workspace = site.query().workspace();
    origin = site.query().origin().id();
    subgoals = new RowSet(memory);
  }

  /**
   * Queues a call for a peer of this node. Returns false, having done nothing, if that peer does
   * not let everybody call the walk's goal, or can't be read.
   *
   * @param caller the peer to log it against
   */
  boolean call(int flags, int caller, int callee, Row binding) {
    if (!(stopAt(callee) instanceof Stop stop && stop.walked != null)) {
      return false;
    }
    Account account = stop.newestAccount;
    while (account != null && account.taken.caller() != caller) {
      account = account.older;
    }
    if (account == null) {
      memory.reserve(STOP_BYTES);
      Taken taken = takenBy(caller, stop.peer, stop.walked);
      account = new Account(accounts.size(), stop, taken, stop.newestAccount);
      accounts.add(account);
      stop.newestAccount = account;
    }
    int fresh = enqueue(flags, account, binding);
    if ((flags & WalkEntry.CALL) != 0) {
      // The origin calls a subgoal once, so a repeat that is made in its name is not its call.
      if ((fresh & WalkEntry.CALL) != 0 || caller != origin) {
        account.taken.addBinding();
      }
      site.fallback().giveHint(header, callee, tag, binding);
    }
    return true;
  }

  /** Passes on an open call that a peer of this node makes. Returns false if it is refused here. */
  boolean pass(PeerContext from, Peer to, Row binding) {
    if (site.parts().route().nodeOf(to) != site.parts().node()) {
      reply.call(from.id(), to.id(), binding);
    } else if (!call(BOTH, site.query().isOriginProven() ? origin : from.id(), to.id(), binding)) {
      return false;
    }
    from.countTuple();
    from.countMessage(to.id());
    return true;
  }

  boolean hasReached(int peer, Row binding) {
    return subgoals.find(peer, binding) >= 0;
  }

  /** After {@link #work}: whether it has more. */
  boolean keepsTurn() {
    isBusy = head < tail || !resumable.isEmpty();
    return isBusy;
  }

  /** Runs a few subgoals, whose records are fetched from memory together. */
  void work() {
    if (resumable.poll() instanceof Consult consult) {
      resume(consult);
      return;
    }
    int count = Math.min(Workspace.PREFETCH_GROUP, tail - head);
    var group = new RecordGroup(count);
    for (int i = 0; i < count; i++) {
      long entry = queue[head + i];
      Row binding = subgoals.row((int) entry >>> FLAG_BITS, view);
      group.add(accountOf(entry).stop.records, (int) entry & BOTH, binding);
    }
    group.prefetch(workspace);

    // The whole group is put down to one of its peers, which is fair on average.
    agenda.workFor(accountOf(queue[head]).stop.peer.id());
    int done = 0;
    do {
      long entry = queue[head++];
      run(accountOf(entry), (int) entry >>> FLAG_BITS, (int) entry & BOTH, group.hash(done), null);
    } while (++done < count && agenda.hasFuel());
    workspace.publishHits();
  }

  /** Before a report: lists what is still queued, and adds the peers that it is for. */
  void listQueue(Set<Integer> latePeers) {
    list();
    for (Stop stop : stops.values()) {
      if (stop.subgoalsDue > 0) {
        latePeers.add(stop.peer.id());
      }
    }
  }

  private void list() {
    var queuedView = new Row(); // The subgoal that is being run still needs the usual one.
    for (int i = Math.max(head, listed); i < tail; i++) {
      int peer = accountOf(queue[i]).stop.peer.id();
      Row binding = subgoals.row((int) queue[i] >>> FLAG_BITS, queuedView);
      reply.add(((int) queue[i] & BOTH) | WalkEntry.KEPT, peer, binding);
    }
    listed = tail;
    unlistedBytes = 0;
  }

  private void run(Account account, int subgoal, int flags, long hash, @Nullable Consult earlier) {
    Stop stop = account.stop;
    stop.subgoalsDue--;
    Row binding = subgoals.row(subgoal, view);
    Row told = earlier == null ? Row.EMPTY : earlier.told.asRow();
    SubgoalRecord record = stop.records.remembered(flags, binding, hash, told);
    if (record == null) {
      agenda.workFor(stop.peer.id());
      record = stop.records.make(flags, binding, hash, told);
    }
    agenda.spend(record.fuel());

    int done = 0;
    if (record.hasCalls() && makeCalls(account, record)) {
      done = WalkEntry.CALLED;
    } else if ((flags & WalkEntry.CALL) != 0) {
      done = WalkEntry.CALL | WalkEntry.KEPT;
      toTables(site.tables().headers().forward(header, header.goal()), account, binding);
    }

    if (record.answers() instanceof Row answers) {
      countAnswers(stop, record.answerCount());
      requireNonNull(stop.takenOfSecond).unpackAll(answers);
      reply.answered(done, stop.peer.id(), binding, answers);
      if (earlier != null) {
        earlier.releaseMemory();
      }
    } else if ((flags & WalkEntry.OFFER) == 0) {
      reply.add(done, stop.peer.id(), binding);
    } else {
      if (earlier == null) {
        reply.add(done | WalkEntry.OFFER | WalkEntry.KEPT, stop.peer.id(), binding);
      }
      Consult consult = earlier == null ? new Consult(account, subgoal) : earlier;
      if (record.neededCall() instanceof Row needed && consult.calls++ < MOST_CONSULTS) {
        site.consults().ask(stop.peer, needed, consult);
      } else {
        offerToTables(consult);
      }
    }
  }

  private void resume(Consult consult) {
    Stop stop = consult.account.stop;
    agenda.workFor(stop.peer.id());
    if (consult.isDeclined) {
      stop.subgoalsDue--;
      agenda.spend(1);
      offerToTables(consult);
    } else {
      long hash = stop.records.hash(WalkEntry.OFFER, subgoals.row(consult.subgoal, view));
      run(consult.account, consult.subgoal, WalkEntry.OFFER, hash, consult);
    }
  }

  /** Returns false if a callee has left the directory since the record was made. */
  private boolean makeCalls(Account account, SubgoalRecord record) {
    PeerContext from = account.stop.peer;
    while (record.nextCall()) {
      if (record.callee() == from.id()) {
        enqueue(BOTH, account, record.binding());
      } else if (!(site.parts().directory().peer(record.callee()) instanceof Peer to)) {
        return false;
      } else if (!pass(from, to, record.binding())) {
        from.countTuple();
        reply.add(BOTH | WalkEntry.KEPT, to.id(), record.binding());
        Row row = record.binding().concat(Row.of(to.name()));
        site.fallback().add(header, from.peer(), to.id(), tag, row);
      }
      account.taken.addTuples(1);
    }
    return true;
  }

  private void countAnswers(Stop stop, int answers) {
    boolean isTest = continuation.negated() && continuation.goal().answerWidth() == 0;
    int tuples = isTest ? 1 - answers : answers;
    Taken taken = requireNonNull(stop.takenOfSecond);
    taken.addBinding();
    taken.addTuples(tuples);
    if (stop.peer.id() != origin) {
      stop.peer.countTuples(tuples);
      stop.peer.countMessage(origin);
    }
  }

  private void offerToTables(Consult consult) {
    consult.releaseMemory();
    Row row = subgoals.row(consult.subgoal).concat(Row.of(consult.account.stop.peer.name()));
    toTables(site.tables().headers().offer(header), consult.account, row);
  }

  private void toTables(CallHeader call, Account account, Row row) {
    Peer caller = requireNonNull(site.parts().directory().peer(account.taken.caller()));
    site.fallback().addCounted(call, caller, account.stop.peer.id(), tag, row);
  }

  /** Returns those of the flags that had not been queued before. */
  private int enqueue(int flags, Account account, Row binding) {
    int subgoal = RowSet.numberOf(subgoals.add(account.stop.peer.id(), binding));
    if (subgoal == queued.length) {
      memory.reserve(subgoal + Long.SIZE);
      queued = Arrays.copyOf(queued, 2 * subgoal + Long.SIZE);
    }
    int fresh = flags & ~queued[subgoal];
    if (fresh != 0) {
      queued[subgoal] |= (byte) fresh;
      if (tail == queue.length) {
        makeRoom();
      }
      queue[tail++] = (long) account.number << Integer.SIZE | (long) subgoal << FLAG_BITS | fresh;
      addWorkFor(account.stop);
      unlistedBytes += WalkEntry.FRAMING_BYTES + binding.length();
      if (unlistedBytes > site.query().limits().batchBytes() / UNLISTED_SHARE_OF_BATCH) {
        list();
      }
    }
    return fresh;
  }

  private void addWorkFor(Stop stop) {
    stop.subgoalsDue++;
    if (!isBusy) {
      isBusy = true;
      whenBusy.accept(this);
    }
  }

  private void makeRoom() {
    long[] old = queue;
    if (2 * (tail - head) >= old.length) {
      int length = Math.max(Workspace.PREFETCH_GROUP, 2 * old.length);
      memory.reserve((long) Long.BYTES * (length - old.length));
      queue = new long[length];
    }
    System.arraycopy(old, head, queue, 0, tail - head);
    listed = Math.max(0, listed - head);
    tail -= head;
    head = 0;
  }

  private Account accountOf(long entry) {
    return accounts.get((int) (entry >> Integer.SIZE));
  }

  /** Null if the peer's version is gone, which has then been reported. */
  private @Nullable Stop stopAt(int id) {
    if (stops.get(id) instanceof Stop known) {
      return known;
    }
    if (!(site.peers().open(id, 0) instanceof PeerTables at)) {
      return null;
    }
    PeerContext peer = at.peer();
    Agenda.Share before = agenda.workFor(id);
    Plan walked = Exports.planIfPublicAndAffordable(peer, header.goal());
    Plan second = Exports.planIfPublicAndAffordable(peer, continuation.goal());
    agenda.workFor(before);

    // What a plan has from other peers may not be open to all, so its calls are not open either.
    Plan open = walked == null || walked.joinsCalls() ? null : walked;
    memory.reserve(STOP_BYTES);
    var stop = new Stop(peer, walked, new RecordFinder(peer, open, second, continuation.binding()));
    stop.takenOfSecond = second == null ? null : takenBy(origin, peer, second);
    stops.put(id, stop);
    return stop;
  }

  /** What an owner takes from its own peer is not logged. */
  private Taken takenBy(int caller, PeerContext peer, Plan plan) {
    return peer.id() == origin && caller == origin && site.query().isOwners()
        ? new Taken(caller, plan)
        : peer.takenBy(caller, plan);
  }
}
