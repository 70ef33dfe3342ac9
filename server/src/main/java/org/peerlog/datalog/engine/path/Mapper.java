package org.peerlog.datalog.engine.path;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.path.MappingStep.Beyond;
import org.peerlog.datalog.engine.path.MappingStep.Copy;
import org.peerlog.datalog.engine.path.MappingStep.Visit;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Date;

/**
 * Learns paths for the peers whose primaries are on this node, mostly while no query has work here.
 *
 * <p>A <i>mapping</i> follows all the tail calls below a subgoal that a query or a probe has
 * reached, and returns no answers. Each subgoal that calls another peer becomes a {@link
 * Candidate}, which replies to its callers.
 *
 * <p>Invariant: a mapping sends a peer only bindings that a call of its first subgoal would send
 * it.
 */
public final class Mapper {
  /** The asker's name in the disclosure log. */
  public static final String ASKER = "(walk)";

  private static final int SLICE_FUEL = 512;

  /** What a step costs, besides its evaluation. */
  private static final int STEP_FUEL = 4;

  private static final int MOST_WAITING_BYTES = 8 << 20;

  /** About the most that one takes. Together they may take as much as the links. */
  private static final int CANDIDATE_BYTES = 4096;

  private static final int DEEPEST_MAPPING = 512;

  /** For this long after one mapping has passed a candidate, the others stop there. */
  private static final long REMAP_MILLIS = 25_000;

  private static final long CANDIDATE_MILLIS = 120_000;

  /** But one may begin there again much sooner, as when the link has changed. */
  private static final long BEGIN_AGAIN_MILLIS = 1000;

  /** A node begins no mapping while it has made more visits than one for each of these. */
  private static final long MILLIS_PER_VISIT = 1;

  private static final long BURST_MILLIS = 5000;

  /** A candidate becomes a link once it has heard nothing for this long. */
  private static final long SETTLE_MILLIS = 500;

  /** For the steps to one node. */
  private static final long LONGEST_WAIT_MILLIS = 500;

  private final Hints hints;
  private final MappingContext context;
  private final CallReader reader;
  private final Pace pace;
  private final long mostCandidates;

  private final MappingOutbox outbox;
  private final ArrayDeque<Frame> waiting = new ArrayDeque<>();
  private final SequencedMap<Long, Candidate> candidates = new LinkedHashMap<>();
  private final SequencedMap<Candidate, Long> settlesAt = new LinkedHashMap<>();
  private final Set<Candidate> withNews = new LinkedHashSet<>();
  private final RecentVisits recent = new RecentVisits();

  private long waitingBytes;
  private long visitsPaidAt = Long.MIN_VALUE;
  private long now;
  private long sliceBegan;
  private int fuel;

  private record Frame(int sender, ByteReader steps, int bytes) {}

  Mapper(Hints hints, MappingContext context, CallReader reader, Pace pace) {
    this.pace = pace;
    this.hints = hints;
    this.context = context;
    this.reader = reader;
    this.outbox = new MappingOutbox(hints, context, LONGEST_WAIT_MILLIS);
    this.mostCandidates = Math.max(1024, hints.settings().memoryBytes() / CANDIDATE_BYTES);
  }

  void receive(int sender, Message.Mapping mapping) {
    int bytes = Message.ENTRY_BYTES + mapping.steps().length;
    if (waitingBytes + bytes <= MOST_WAITING_BYTES) {
      waiting.add(new Frame(sender, new ByteReader(mapping.steps()), bytes));
      waitingBytes += bytes;
    }
  }

  /** When it next has work, which may be in the past, or {@link Long#MAX_VALUE}. */
  long wakesAt() {
    long next = waitingBytes > 0 ? Long.MIN_VALUE : Math.min(outbox.dueAt(), nextSettlesAt());
    return Math.max(next, pace.mapsAt());
  }

  /** Works for one slice. If that throws, only the step in hand is lost. */
  void work() {
    now = context.nowMillis();
    sliceBegan = context.workMillis();
    try {
      runSlice();
    } finally {
      pace.mapped(now, context.workMillis() - sliceBegan);
    }
  }

  private boolean mayGoOn() {
    return fuel > 0 && context.workMillis() - sliceBegan < Pace.SLICE_MILLIS;
  }

  private void runSlice() {
    outbox.sendIfDue(now);
    fuel = SLICE_FUEL;
    while (mayGoOn() && nextSettlesAt() <= now) {
      fuel -= STEP_FUEL;
      if (settlesAt.pollFirstEntry().getKey().link(hints.period()) instanceof Link link) {
        keep(link);
      }
    }
    takeSteps();
    if (waiting.isEmpty()) { // So the further behind it falls, the fewer replies it sends.
      withNews.forEach(each -> each.tellCallers((news, node) -> outbox.add(node, news, now)));
      withNews.clear();
    }
  }

  /**
   * No more news will come, so the candidates that were waiting for it become links as they are.
   */
  void stop() {
    for (Candidate candidate : settlesAt.keySet()) {
      if (candidate.link(hints.period()) instanceof Link link) {
        hints.keep(link);
      }
    }
  }

  /** When the visits so far allow another mapping to begin, which may be in the past. */
  long mayBeginAt() {
    return Math.max(visitsPaidAt, Long.MIN_VALUE + BURST_MILLIS) - BURST_MILLIS;
  }

  /**
   * @param isUrgent whether it should begin even if another mapping has lately passed there
   */
  void begin(Peer caller, Call call, Date today, boolean isUrgent) {
    now = context.nowMillis();
    var first = new Visit(caller.id(), call, today, 0, context.randomLong(), null);
    map(first, caller, null, isUrgent ? BEGIN_AGAIN_MILLIS : REMAP_MILLIS);
  }

  private long nextSettlesAt() {
    return settlesAt.isEmpty() ? Long.MAX_VALUE : settlesAt.firstEntry().getValue();
  }

  private void takeSteps() {
    while (mayGoOn() && waiting.peek() instanceof Frame frame) {
      fuel -= STEP_FUEL;
      if (MappingStep.next(frame.steps) instanceof MappingStep step) {
        take(frame.sender, step);
      } else {
        waitingBytes -= waiting.remove().bytes;
      }
    }
  }

  private void take(int sender, MappingStep step) {
    switch (step) {
      case Visit visit -> visit(sender, visit);
      case MappingStep.Probe _ -> {} // Those have frames of their own.
      case Beyond reply -> {
        if (peerWithPrimary(reply.call().peer(), sender) != null
            && candidates.get(reply.callerId()) instanceof Candidate candidate) {
          candidate.take(reply);
          withNews.add(candidate);
          settlesAt.putLast(candidate, now + SETTLE_MILLIS);
        }
      }
      case Copy(Link link) -> {
        if (peerWithPrimary(link.subgoal().peer(), sender) instanceof Peer peer
            && peer.replica() == context.node()
            && hints.settings().includes(peer)) {
          hints.keep(link);
        }
      }
    }
  }

  private void visit(int sender, Visit visit) {
    if (!(context.directory().peer(visit.caller()) instanceof Peer caller
        && caller.livesOn(sender))) {
      return;
    }
    if (visit.callerId() instanceof Long id) {
      map(visit, caller, new Candidate.Caller(sender, id), REMAP_MILLIS);
    } else if (mayBeginAt() <= now) {
      begin(caller, visit.call(), visit.today(), /* isUrgent= */ true);
    }
  }

  /**
   * @param from null where a mapping begins
   * @param pause it stops at a candidate that was mapped within so many milliseconds
   */
  private void map(Visit visit, Peer caller, Candidate.@Nullable Caller from, long pause) {
    while (candidates.firstEntry() instanceof Map.Entry<Long, Candidate> oldest
        && (candidates.size() > mostCandidates
            || oldest.getValue().mappedAt + CANDIDATE_MILLIS < now)) {
      withNews.remove(oldest.getValue());
      settlesAt.remove(candidates.remove(oldest.getKey()));
    }
    LinkKey key = hints.keyOf(visit.call());
    long id = key.id();
    // The rules may have changed since it became a candidate.
    PeerContext at = reader.open(visit.call(), visit.today());
    Candidate known = at == null ? null : candidates.get(id);
    if (known != null && from != null) { // It can't wait for its callees: one may be this caller.
      known.addCaller(from);
      outbox.add(from.node(), known.replyTo(from, 0), now);
    }
    boolean goesOn = known == null || known.mappedAt + pause < now;
    Set<Call> callees =
        at != null && goesOn && visit.depth() < DEEPEST_MAPPING && recent.admits(visit)
            ? calleesOf(at, visit.call(), caller)
            : Set.of();
    if (!callees.isEmpty()) {
      Candidate candidate =
          known != null
              ? known
              : new Candidate(key, visit.call(), hints.find(visit.call()), hints.settings().deep());
      candidate.map(callees, now);
      candidates.putLast(id, candidate);
      callees.forEach(callee -> forward(visit.next(callee, id)));
      if (from != null) {
        candidate.addCaller(from);
      } else {
        hints.counter(Hints.Event.MAPPINGS).increment();
      }
    } else if (known == null && from != null) {
      outbox.add(from.node(), new Beyond(from.id(), visit.call(), 0, null, List.of()), now);
    }
  }

  private void keep(Link link) {
    hints.keep(link);
    if (context.directory().peer(link.subgoal().peer()) instanceof Peer peer) {
      outbox.add(peer.replica(), new Copy(link), now);
    }
  }

  private Set<Call> calleesOf(PeerContext at, Call call, Peer caller) {
    Set<Call> callees = reader.calleesOf(at, call, caller, TailCalls.MOST, /* descends= */ true);
    fuel -= reader.takeFuel();
    hints.counter(Hints.Event.VISITS).increment();
    visitsPaidAt = Math.clamp(visitsPaidAt, now, now + 2 * BURST_MILLIS) + MILLIS_PER_VISIT;
    return callees;
  }

  private @Nullable Peer peerWithPrimary(int peerId, int node) {
    return context.directory().peer(peerId) instanceof Peer peer && peer.primary() == node
        ? peer
        : null;
  }

  private void forward(Visit visit) {
    if (context.directory().peer(visit.call().peer()) instanceof Peer peer) {
      outbox.add(peer.primary(), visit, now);
    }
  }
}
