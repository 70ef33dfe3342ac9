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
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.path.MappingStep.Beyond;
import org.peerlog.datalog.engine.path.MappingStep.Copy;
import org.peerlog.datalog.engine.path.MappingStep.Visit;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;

/**
 * Learns paths for the peers whose primaries are on this node, mostly while no query has work here.
 *
 * <p>A <i>mapping</i> follows all the tail calls below a subgoal that a query has asked, and
 * returns no answers. Each subgoal that calls another peer becomes a {@link Candidate}, which
 * replies to its callers.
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

  private static final long LOG_MILLIS = 10_000;

  private final Hints hints;
  private final MappingContext context;
  private final long mostCandidates;

  private final MappingOutbox outbox = new MappingOutbox(this::send);
  private final ArrayDeque<Frame> waiting = new ArrayDeque<>();
  private final SequencedMap<Long, Candidate> candidates = new LinkedHashMap<>();
  private final SequencedMap<Candidate, Long> settlesAt = new LinkedHashMap<>();
  private final Set<Candidate> withNews = new LinkedHashSet<>();
  private final Map<Logged, Long> unlogged = new LinkedHashMap<>();
  private final RecentVisits recent = new RecentVisits();

  private long waitingBytes;
  private long logAt = Long.MAX_VALUE;
  private long visitsPaidAt = Long.MIN_VALUE;
  private long now;
  private int fuel;

  private record Frame(int sender, ByteReader steps, int bytes) {}

  private record Logged(Peer peer, Peer caller, String relation) {}

  public Mapper(Hints hints, MappingContext context) {
    this.hints = hints;
    this.context = context;
    this.mostCandidates = Math.max(1024, hints.settings().memoryBytes() / CANDIDATE_BYTES);
  }

  public void receive(int sender, Message.Mapping mapping) {
    int bytes = Message.ENTRY_BYTES + mapping.steps().length;
    if (waitingBytes + bytes <= MOST_WAITING_BYTES) {
      waiting.add(new Frame(sender, new ByteReader(mapping.steps()), bytes));
      waitingBytes += bytes;
    }
  }

  /** When it next has work, which may be in the past, or {@link Long#MAX_VALUE}. */
  public long wakesAt() {
    return waitingBytes > 0
        ? Long.MIN_VALUE
        : Math.min(outbox.dueAt(), Math.min(nextSettlesAt(), logAt));
  }

  /** Works for one slice. If that throws, only the step in hand is lost. */
  public void work() {
    now = context.nowMillis();
    outbox.sendIfDue(now);
    logIfDue(now);
    fuel = SLICE_FUEL;
    while (fuel > 0 && nextSettlesAt() <= now) {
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
  public void stop() {
    logIfDue(Long.MAX_VALUE);
    for (Candidate candidate : settlesAt.keySet()) {
      if (candidate.link(hints.period()) instanceof Link link) {
        hints.keep(link);
      }
    }
  }

  private long nextSettlesAt() {
    return settlesAt.isEmpty() ? Long.MAX_VALUE : settlesAt.firstEntry().getValue();
  }

  private void takeSteps() {
    while (fuel > 0 && waiting.peek() instanceof Frame frame) {
      fuel -= STEP_FUEL;
      if (nextStep(frame) instanceof MappingStep step) {
        take(frame.sender, step);
      } else {
        waitingBytes -= waiting.remove().bytes;
      }
    }
  }

  private static @Nullable MappingStep nextStep(Frame frame) {
    try {
      if (frame.steps.remaining() > 0) {
        return MappingStep.readFrom(frame.steps);
      }
    } catch (MalformedException _) {
      // The rest of the frame is dropped.
    }
    return null;
  }

  private void take(int sender, MappingStep step) {
    switch (step) {
      case Visit visit -> visit(sender, visit);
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
      map(visit, caller, new Candidate.Caller(sender, id));
    } else if (visitsPaidAt <= now + BURST_MILLIS) {
      map(
          new Visit(caller.id(), visit.call(), visit.today(), 0, context.randomLong(), null),
          caller,
          null);
    }
  }

  /**
   * @param from null where a mapping begins
   */
  private void map(Visit visit, Peer caller, Candidate.@Nullable Caller from) {
    while (candidates.firstEntry() instanceof Map.Entry<Long, Candidate> oldest
        && (candidates.size() > mostCandidates
            || oldest.getValue().mappedAt + CANDIDATE_MILLIS < now)) {
      withNews.remove(oldest.getValue());
      settlesAt.remove(candidates.remove(oldest.getKey()));
    }
    LinkKey key = hints.keyOf(visit.call());
    long id = key.id();
    // The rules may have changed since it became a candidate.
    Candidate known = openIfIncluded(visit) == null ? null : candidates.get(id);
    if (known != null && from != null) { // It can't wait for its callees: one may be this caller.
      known.addCaller(from);
      outbox.add(from.node(), known.replyTo(from, 0), now);
    }
    long pause = from == null ? BEGIN_AGAIN_MILLIS : REMAP_MILLIS;
    boolean goesOn = known == null || known.mappedAt + pause < now;
    Set<Call> callees =
        goesOn && visit.depth() < DEEPEST_MAPPING ? calleesOf(visit, caller) : Set.of();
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

  /** The calls to follow from a visit: none if it is refused, or is a repeat. */
  private Set<Call> calleesOf(Visit visit, Peer caller) {
    Call call = visit.call();
    if (!(openIfIncluded(visit) instanceof PeerContext at
        && recent.admits(visit)
        && TailCalls.of(at, call) instanceof TailCalls calls)) {
      return Set.of();
    }
    fuel -= calls.fuel();
    hints.counter(Hints.Event.VISITS).increment();
    String relation = ProgramExtension.installed().writtenName(call.goal().relation());
    unlogged.merge(new Logged(at.peer(), caller, relation), 1L, Long::sum);
    logAt = Math.min(logAt, now + LOG_MILLIS);
    visitsPaidAt = Math.clamp(visitsPaidAt, now, now + 2 * BURST_MILLIS) + MILLIS_PER_VISIT;
    calls.leaving().removeIf(callee -> !isReachable(callee));
    return calls.leaving();
  }

  /** The peer that a visit is for, or null unless it is served here and its goal takes part. */
  private @Nullable PeerContext openIfIncluded(Visit visit) {
    return peerWithPrimary(visit.call().peer(), context.node()) instanceof Peer peer
            && hints.settings().includes(peer)
            && context.open(peer, visit.today()) instanceof PeerContext at
            && Exports.isOpenToAll(at, visit.call().goal())
        ? at
        : null;
  }

  /** A candidate would wait in vain for one that is not. */
  private boolean isReachable(Call callee) {
    return context.directory().peer(callee.peer()) instanceof Peer peer
        && context.canSendTo(peer.primary());
  }

  /** Logs the visits so far, if that is due by this time. */
  private void logIfDue(long millis) {
    if (logAt <= millis) {
      unlogged.forEach(
          (each, visits) ->
              context.record(
                  new Disclosures.Disclosure(
                      0, each.peer, 0, each.caller, each.caller, ASKER, each.relation, visits, 0)));
      unlogged.clear();
      logAt = Long.MAX_VALUE;
    }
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

  private void send(int node, Message.Mapping steps) {
    if (context.canSendTo(node)) {
      context.send(node, steps);
      hints.counter(Hints.Event.FRAMES).increment();
    }
  }
}
