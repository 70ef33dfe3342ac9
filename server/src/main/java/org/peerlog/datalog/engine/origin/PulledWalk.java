package org.peerlog.datalog.engine.origin;

import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.peerlog.datalog.engine.wire.RecordEntry;
import static java.util.Objects.requireNonNull;
import static org.peerlog.datalog.value.Invariants.check;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.table.WalkStart;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * One attempt's part of a pulled walk, at the origin. It reads the records of replies and
 * what sites report, makes rows of their answers, and lists each new subgoal for a visit to its node. See journal/pulled-walks.md.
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

  // A call of a reply's record: its subgoal's number, and where that lies in the reply.
  private static final int NUMBER = 0;
  private static final int FROM = 1;
  private static final int TO = 2;
  private static final int CALL_FIELDS = 3;

  final WalkStart start;
  final byte[] shape;

  private final WalkSubgoals subgoals;
  private final Directory directory;
  private final Route route;
  private final WalkRows rows;
  private final Listener listener;
  private final boolean needsEveryOwnRow;

  /** By peer: the node that the route gives, once it has been needed. */
  private final int[] nodes;

  /** By peer, the last node that named a new subgoal there. */
  private final int[] callers;

  private final EntryGroup group = new EntryGroup();
  private final Row binding = new Row();
  private final Row answers = new Row();
  private final Row subgoal = new Row();
  private final ByteReader subgoalReader = subgoal.reader();
  private final MemoryAccount memory;
  private final IntArrayList replysCalls = new IntArrayList();
  private int reservedCallFields;

  /** How many more bytes the answers of the present reply may be made into. */
  private long allowance;

  private boolean isAbandoned;

  interface Listener extends WalkRows.Sink {
    /**
     * That subgoal is to go to that node.
     *
     * @param partsForTables those that have no record; or else {@link DueCalls#UNTAKEN_PARTS}
     */
    void due(int node, Row subgoal, int number, int partsForTables);

    /** That node has called a peer of which neither copy may be used. */
    void unreachable(int caller, Peer peer);

    /** See {@link WalkEntry#REFUSED}. */
    void refused(Peer peer);

    /** See {@link org.peerlog.datalog.engine.api.AnswerListener#needsEveryOwnRow}. */
    boolean needsEveryOwnRow();

    /** See {@link org.peerlog.datalog.engine.api.AnswerListener#keyedRows}. */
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
    this.memory = memory;
    nodes = new int[directory.peerIdLimit()];
    callers = new int[nodes.length];
    Arrays.fill(nodes, NOT_ROUTED);
    Arrays.fill(callers, route.originNode());
    KeyedRows keyed =
        start.shape().bindingWidth() + 1 == KeyedRows.KEY_COLUMNS ? listener.keyedRows() : null;
    this.rows = new WalkRows(start, keyed, directory, memory, listener);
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
    allowance = FREE_EXPANSION_BYTES + (long) MOST_EXPANSION * visited.entries().length();
    try {
      var cursor = new WalkEntry(visited.entries(), start.shape().bindingWidth());
      while (!isAbandoned && group.read(cursor) && findNodesOfGroup(sender)) {
        subgoals.number(group);
        for (int i = 0; i < group.size() && !isAbandoned; i++) {
          takeEntry(sender, i);
        }
      }
    } catch (MalformedException e) {
      rows.flush(); // The entries before it count as done.
      throw e;
    }
    rows.flush();
  }

  /**
   * Takes the reply to a visit. All its calls are in the table before any record counts as done.
   *
   * @param records a run of {@link RecordEntry}s
   * @throws MalformedException if no honest node would have replied so
   */
  void take(int sender, SentCalls asked, Row records) {
    if (records.length() == 0) {
      throw new MalformedException("a reply that has run no call");
    }
    allowance = FREE_EXPANSION_BYTES + (long) MOST_EXPANSION * records.length();
    replysCalls.clear();
    try {
      wantCallsOf(sender, records);
      takeRecords(sender, asked, records);
    } catch (MalformedException e) {
      rows.flush(); // The records before it count as done.
      throw e;
    }
    rows.flush();
  }

  /** A path has led to this subgoal. Returns false if it is none of this walk's. */
  boolean takeLink(int peer, Row link) {
    try {
      link.checkWidth(start.shape().bindingWidth());
    } catch (MalformedException _) {
      return false;
    }
    if (!SizeLimits.fits(link) || !findNodeOf(peer, route.originNode())) {
      return false;
    }
    readSubgoal(subgoal.wrap(new ByteWriter(32).putVarint(peer).putRow(link).asRow()));
    group.clear();
    group.addCall(peer, subgoal, binding);
    subgoals.number(group);
    want(group.numbers[0], peer, WalkSubgoals.BOTH);
    rows.flush();
    if (subgoals.makeDue(group.numbers[0])) {
      listForVisit(callerOf(peer), peer, subgoal, group.numbers[0]);
    }
    return true;
  }

  /**
   * Lists the subgoals that no site has in hand: those that an earlier attempt left, and those that
   * a member says it has sent directly, and that never came.
   */
  void visitUntaken() {
    subgoals.forEachUntaken(
        (untaken, number) -> {
          int peer = untaken.reader().getInt();
          check(findNodeOf(peer, route.originNode()), "the peer of a subgoal has left");
          if (subgoals.makeDue(number)) {
            listForVisit(callerOf(peer), peer, untaken, number);
          }
        });
  }

  /**
   * Before the verdict, so that no peer hides a subgoal by failing, or by never answering for it.
   */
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

  private void makeOwnRow(Row unanswered) {
    int peer = readSubgoal(unanswered);
    rows.reached(binding, peer);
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

  private void wantCallsOf(int sender, Row records) {
    group.clear();
    var entry = new RecordEntry(records, start.shape().bindingWidth());
    while (!isAbandoned && entry.next()) {
      while (!isAbandoned && entry.nextCall()) {
        group.addCall(entry.callee(), entry.subgoal(), entry.binding());
        if (group.size() == EntryGroup.SIZE) {
          wantGroup(sender);
        }
      }
    }
    wantGroup(sender);
  }

  private void wantGroup(int sender) {
    if (group.size() > 0 && findNodesOfGroup(sender)) {
      if (replysCalls.size() + CALL_FIELDS * group.size() > reservedCallFields) {
        int more = reservedCallFields + CALL_FIELDS * EntryGroup.SIZE;
        memory.reserve((long) Integer.BYTES * more);
        replysCalls.ensureCapacity(reservedCallFields += more);
      }
      subgoals.number(group);
      for (int i = 0; i < group.size(); i++) {
        group.binding(i, binding);
        want(group.numbers[i], group.peer(i), WalkSubgoals.BOTH);
        replysCalls.add(group.numbers[i]);
        replysCalls.add(group.subgoal(i, subgoal).from());
        replysCalls.add(subgoal.to());
      }
    }
    group.clear();
  }

  /** Goes through the reply's places, of which those with no entry are still to be called. */
  private void takeRecords(int sender, SentCalls asked, Row records) {
    var entry = new RecordEntry(records, start.shape().bindingWidth());
    boolean hasEntry = entry.next();
    int places = asked.size() + replysCalls.size() / CALL_FIELDS;
    for (int place = 0; place < places && !isAbandoned; place++) {
      int number;
      int parts = WalkSubgoals.BOTH;
      if (place < asked.size()) {
        number = asked.number(place);
        parts = asked.parts(place);
        asked.subgoal(place, subgoal);
        subgoals.giveBack(number, parts);
      } else {
        int at = (place - asked.size()) * CALL_FIELDS;
        number = replysCalls.getInt(at + NUMBER);
        subgoal.wrap(records.bytes(), replysCalls.getInt(at + FROM), replysCalls.getInt(at + TO));
      }
      if (hasEntry && entry.place() == place) {
        takeRecord(sender, number, parts, entry);
        hasEntry = entry.next();
      }
      if (subgoals.makeDue(number)) {
        int peer = readSubgoal(subgoal);
        listForVisit(place < asked.size() ? callers[peer] : sender, peer, subgoal, number);
      }
    }
    if (hasEntry && !isAbandoned) {
      throw new MalformedException("a record of a call that was never made");
    }
  }

  /** Of {@link #subgoal}, whose parts were asked for. */
  private void takeRecord(int sender, int number, int parts, RecordEntry entry) {
    int peer = readSubgoal(subgoal);
    if (nodes[peer] != sender) {
      throw new MalformedException("a record of another node's peer");
    }
    if (entry.has(RecordEntry.REFUSED)) {
      refuse(peer);
    } else if (entry.has(RecordEntry.FAILED)) {
      var _ = subgoals.take(number, parts);
    } else {
      enter(number, peer, entry.flags() & parts, entry.answers());
      int forTables = subgoals.take(number, parts);
      if (forTables != 0) {
        listener.due(sender, subgoal, number, forTables);
      }
    }
  }

  /** Of the group, which a site has reported. */
  private void takeEntry(int sender, int entry) {
    int flags = group.flags(entry);
    int peer = group.peer(entry);
    int number = group.numbers[entry];
    int done =
        ((flags & WalkEntry.CALLED) != 0 ? WalkEntry.CALL : 0)
            | ((flags & WalkEntry.ANSWERED) != 0 ? WalkEntry.OFFER : 0);
    int wanted = (flags & WalkSubgoals.BOTH) | done;
    boolean isKept = (flags & WalkEntry.KEPT) != 0;
    group.binding(entry, binding);
    want(number, peer, wanted);
    if (nodes[peer] == sender) {
      if ((flags & WalkEntry.REFUSED) != 0) {
        refuse(peer);
      }
      enter(number, peer, done, (done & WalkEntry.OFFER) == 0 ? Row.EMPTY : group.answers(entry, answers));
      if (isKept) {
        var _ = subgoals.take(number, wanted);
      }
    }
    if (!isKept && subgoals.makeDue(number)) {
      listForVisit(sender, peer, group.subgoal(entry, subgoal), number);
    }
  }

  /** Of {@link #binding}. */
  private void want(int number, int peer, int parts) {
    if (needsEveryOwnRow
        && (parts & WalkEntry.OFFER) != 0
        && !subgoals.isWanted(number, WalkEntry.OFFER)) {
      rows.reached(binding, peer);
    }
    subgoals.advance(number, parts, 0, 0);
  }

  /**
   * The one place where a record enters the table. It must be of {@link #binding}, its maker must
   * have given it in this attempt, and all its calls must be wanted already.
   *
   * @param parts those that the record has
   */
  private void enter(int number, int peer, int parts, Row given) {
    int done = parts;
    if ((parts & WalkEntry.OFFER) != 0 && !subgoals.isDone(number, WalkEntry.OFFER)) {
      allowance -= rows.bytesOnceJoined(binding, given);
      if (allowance < 0) {
        isAbandoned = true;
        return;
      }
      if (!needsEveryOwnRow && given.length() == 0) {
        rows.reached(binding, peer);
      }
      if (!rows.answered(number, binding, peer, given)) {
        done &= ~WalkEntry.OFFER;
      }
    }
    subgoals.advance(number, parts, parts, done);
  }

  private void refuse(int peer) {
    isAbandoned = true;
    listener.refused(requireNonNull(directory.peer(peer)));
  }

  /** Returns its peer, and makes {@link #binding} its binding. */
  private int readSubgoal(Row encoded) {
    int peer = subgoalReader.wrap(encoded).getInt();
    subgoalReader.getRow(binding);
    return peer;
  }

  private void listForVisit(int caller, int peer, Row due, int number) {
    callers[peer] = caller;
    if (nodes[peer] == Route.NOWHERE) {
      var _ = subgoals.takeForVisit(number);
      listener.unreachable(caller, requireNonNull(directory.peer(peer)));
    } else {
      listener.due(nodes[peer], due, number, DueCalls.UNTAKEN_PARTS);
    }
  }
}
