package org.peerlog.engine.path;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.path.WalkStep.Visit;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.MessageSink;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.plan.Goal;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Date;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;
import org.peerlog.value.SecretSeed;

/** One site's part in hints, checks and starts. */
public final class SitePaths {
  /** A deep query asks for a mapping at one hop in so many, since one mapping covers a chain. */
  private static final int HOPS_PER_MAPPING = 8;

  private static final int MOST_MAPPINGS = 8;

  /**
   * A site sends this much of paths, and a little more for each call. In a dense graph every call
   * reaches a link, and their paths would otherwise outweigh the query many times over.
   */
  private static final int FIRST_PATH_BYTES = 16 << 10;

  private static final int PATH_BYTES_PER_CALL = 8;

  private final Hints hints;
  private final Directory directory;
  private final MemoryAccount memory;
  private final Date today;
  private final int random;
  private final Set<Arrival> arrivals = new HashSet<>(0);
  private final Map<SubgoalId, Call> checked = new LinkedHashMap<>(0);
  private final List<Caller> callers = new ArrayList<>(0);
  private final Map<Arrival, Integer> searches = new HashMap<>(0);
  private final Map<Integer, ByteWriter> toMap = new HashMap<>(0);
  private List<Message.Hint> newHints = new ArrayList<>(0);
  private List<Message.Checked> newChecks = new ArrayList<>(0);
  private final Row view = new Row();
  private boolean isDeep;
  private int checksLogged;
  private int mappingsLeft = MOST_MAPPINGS;
  private long pathBytesLeft = FIRST_PATH_BYTES;

  /** Another's path names a link that this peer has lost, so any call to it may be that link. */
  private int forgetfulPeer = -1;

  /** A call that has reached a link. The links beyond are started with the same header and tag. */
  public record Caller(CallHeader header, long tag) {}

  /** A subgoal is evaluated once for each of these. */
  private record Arrival(int address, long scrambledTag, long id) {
    Arrival(CallHeader header, long tag, long id) {
      this(header.addressNumber(), header.address().traced() ? 0 : SecretSeed.scramble(tag), id);
    }
  }

  public SitePaths(Hints hints, Directory directory, MemoryAccount memory, Date today, int random) {
    this.random = random;
    this.hints = hints;
    this.directory = directory;
    this.memory = memory;
    this.today = today;
  }

  /** Says how many hops lie behind the calls that come next. */
  public void setHops(int hops, long query) {
    isDeep = 3L * hops / 5 >= hints.settings().deep() && (hops + query) % HOPS_PER_MAPPING == 0;
  }

  /** Links outlast the rules and the settings under which they were learnt, so each use asks. */
  public boolean includes(PeerContext peer, Goal goal) {
    return hints.settings().includes(peer, goal);
  }

  /**
   * For a call from another peer, to a goal that this {@link #includes}: the path to send to its
   * return address, if there is one.
   */
  public @Nullable Row pathBeyond(CallHeader header, int callee, long tag, Row row) {
    if (header.kind() == CallHeader.Kind.OFFER
        || (!isDeep && callee != forgetfulPeer && hints.size() == 0)) {
      return null;
    }
    Row binding = view.wrap(row).keepFirst(header.goal().adornment().given());
    var call = new Call(callee, header.goal(), binding);
    pathBytesLeft += PATH_BYTES_PER_CALL;
    if (hints.findId(call) instanceof Long id) {
      if (arrives(new Arrival(header, tag, id))
          && pathBytesLeft > 0
          && hints.find(call) instanceof Link link
          && link.hasPath()) {
        pathBytesLeft -= link.path().length();
        return link.path();
      }
      return null;
    }
    if ((isDeep || callee == forgetfulPeer) && header.kind() != CallHeader.Kind.CALL) {
      // A wide query has many hops too, so a walk must first confirm that the chain goes on.
      int depth = callee == forgetfulPeer ? Visit.MAP_AT_ONCE : hints.settings().deep() / 2;
      askWalker(call, depth);
    }
    return null;
  }

  /** At the return address: a path has come, which the next report passes on to the origin. */
  public void hinted(CallHeader header, long tag, List<SubgoalId> path) {
    memory.reserve(Message.ENTRY_BYTES * (2L + path.size()));
    int caller = callers.size();
    callers.add(new Caller(header, tag));
    int search = searches.computeIfAbsent(new Arrival(header, tag, 0), _ -> caller);
    newHints.add(new Message.Hint(caller, search, header.level(), path));
  }

  /** At the return address: whose links the origin has told it to start. */
  public Caller caller(Message.Start start) {
    if (start.caller() >= callers.size()) {
      throw new MalformedException("a start for a hint that was never given");
    }
    return callers.get(start.caller());
  }

  /** The link that a check is about, or null if the check is to have no reply. */
  public @Nullable Link toCheck(SubgoalId name) {
    Link link = hints.find(name);
    if (link == null && hints.hasRoom()) {
      forgetfulPeer = name.peer();
    }
    return checked.containsKey(name) || !takesPart(name.peer()) ? null : link;
  }

  /**
   * Finds which of its successors a link calls in this snapshot, for the next report.
   *
   * @return the fuel that it took
   */
  public int check(Link link, PeerContext peer) {
    if (!(hints.settings().mayLink(peer, link.subgoal().goal())
        && TailCalls.of(peer, link.subgoal()) instanceof TailCalls calls)) {
      return 0;
    }
    List<SubgoalId> called = new ArrayList<>(1);
    for (Call call : calls.leaving()) {
      if (link.successors().get(call) instanceof Long id) {
        called.add(new SubgoalId(call.peer(), id));
      }
    }
    memory.reserve(Message.ENTRY_BYTES * (2L + called.size()));
    checked.put(link.name(), link.subgoal());
    newChecks.add(
        new Message.Checked(
            link.name(), peer.snapshot().version(), peer.snapshot().epoch(), called));
    boolean hasChanged = called.size() < link.successors().size();
    if (link.isDue(HashCommon.mix(random ^ link.id()), hasChanged)) {
      askWalker(link.subgoal(), Visit.MAP_AT_ONCE);
    }
    hints.counter(Hints.Event.CHECKS).increment();
    return calls.fuel();
  }

  /** The subgoal that a start names, or null if it was never checked here or can't be meant. */
  public @Nullable Call started(CallHeader header, long tag, SubgoalId name) {
    if (checked.get(name) instanceof Call call
        && call.goal().answerWidth() == header.goal().answerWidth()
        && arrives(new Arrival(header, tag, name.id()))) {
      hints.counter(Hints.Event.STARTS).increment();
      return call;
    }
    return null;
  }

  /** The subgoals checked since the last time, and not called. The others are logged as calls. */
  public List<Call> onlyChecked() {
    if (checked.size() == checksLogged) {
      return List.of();
    }
    var called = new LongOpenHashSet(arrivals.size());
    arrivals.forEach(arrival -> called.add(arrival.id));
    int first = checksLogged;
    checksLogged = checked.size();
    return checked.entrySet().stream()
        .skip(first)
        .filter(each -> !called.contains(each.getKey().id()))
        .map(Map.Entry::getValue)
        .toList();
  }

  public Collection<Call> checkedCalls() {
    return checked.values();
  }

  /** What the next report is to tell the origin. */
  public Message.PathNotes takeNotes() {
    if (newHints.isEmpty() && newChecks.isEmpty()) {
      return Message.PathNotes.NONE;
    }
    var notes = new Message.PathNotes(newHints, newChecks);
    newHints.forEach(hint -> memory.release((long) Message.ENTRY_BYTES * hint.path().size()));
    newHints = new ArrayList<>(0);
    newChecks = new ArrayList<>(0);
    return notes;
  }

  /** Tells the walkers where this query has found paths wanting. */
  public void askForMappings(MessageSink sink) {
    toMap.forEach((node, steps) -> sink.send(node, new Message.Walk(steps.toArray())));
    hints.counter(Hints.Event.FRAMES).add(toMap.size());
    toMap.clear();
  }

  private void askWalker(Call call, int depth) {
    if (mappingsLeft > 0
        && call.isEligible()
        && directory.peer(call.peer()) instanceof Peer peer
        && hints.settings().includes(peer)) {
      mappingsLeft--;
      new Visit(peer.id(), call, today, depth, HashCommon.mix((long) random + mappingsLeft), null)
          .writeTo(toMap.computeIfAbsent(peer.primary(), _ -> new ByteWriter(64)));
    }
  }

  /** A peer may have opted out since its links were saved. */
  private boolean takesPart(int peerId) {
    return directory.peer(peerId) instanceof Peer peer && hints.settings().includes(peer);
  }

  private boolean arrives(Arrival arrival) {
    boolean isNew = arrivals.add(arrival);
    memory.reserve(isNew ? Message.ENTRY_BYTES : 0);
    return isNew;
  }
}
