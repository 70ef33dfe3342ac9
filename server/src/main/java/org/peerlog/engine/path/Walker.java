package org.peerlog.engine.path;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Disclosures;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.path.WalkStep.Beyond;
import org.peerlog.engine.path.WalkStep.Copy;
import org.peerlog.engine.path.WalkStep.Visit;
import org.peerlog.engine.wire.Message;
import org.peerlog.language.FormRelations;
import org.peerlog.value.ByteReader;
import org.peerlog.value.MalformedException;

/**
 * Learns paths for the peers whose primaries are on this node, while no query has work here.
 *
 * <p>A <i>walk</i> follows all the tail calls below one subgoal, and leaves nothing behind. Nearly
 * all end within a few hops. One that goes deep becomes a <i>mapping</i>, which follows the same
 * calls, but makes each subgoal that calls another peer a {@link Candidate}, which replies to its
 * callers.
 */
public final class Walker {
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

  /** About as long as a mapping takes while all nodes are learning. */
  private static final long RETRY_MILLIS = 40_000;

  private static final int RETRIES = 2;

  /** A candidate becomes a link once it has heard nothing for this long. */
  private static final long SETTLE_MILLIS = 500;

  private static final long LOG_MILLIS = 10_000;

  /** Each further call halves the chance that a walk sets out, since wide trees cost the most. */
  private static final int FEW_CALLS = 2;

  private final Hints hints;
  private final WalkContext context;
  private final Sweeps sweeps;
  private final long mostCandidates;

  /** A walk has a dozen hops, and keeps nothing. A mapping has hundreds, and keeps candidates. */
  private final WalkOutbox forWalks = new WalkOutbox(4000, this::send);

  private final WalkOutbox forMappings = new WalkOutbox(500, this::send);
  private final ArrayDeque<Frame> walks = new ArrayDeque<>();
  private final ArrayDeque<Frame> mappings = new ArrayDeque<>();
  private final SequencedMap<Long, Candidate> candidates = new LinkedHashMap<>();
  private final SequencedMap<Candidate, Long> settlesAt = new LinkedHashMap<>();
  private final Set<Candidate> withNews = new LinkedHashSet<>();
  private final Queue<Retry> retries = new ArrayDeque<>();
  private final Map<Logged, Long> unlogged = new LinkedHashMap<>();
  private final RecentVisits recent = new RecentVisits();

  private long waitingBytes;
  private long logAt = Long.MAX_VALUE;
  private long now;
  private int fuel;

  private record Frame(int sender, ByteReader steps, int bytes) {}

  private record Retry(long at, Visit visit, Peer caller, int left) {}

  private record Logged(Peer peer, Peer caller, String relation) {}

  public Walker(Hints hints, WalkContext context) {
    this.hints = hints;
    this.context = context;
    this.mostCandidates = Math.max(1024, hints.settings().memoryBytes() / CANDIDATE_BYTES);
    this.sweeps = new Sweeps(hints, context);
  }

  /** A mapping that loses a step must be repeated, so walks may take only half of the room. */
  public void receive(int sender, Message.Walk walk) {
    int bytes = Message.ENTRY_BYTES + walk.steps().length;
    boolean isWalk = WalkStep.beginsWithWalk(walk.steps());
    if (waitingBytes + bytes <= (isWalk ? MOST_WAITING_BYTES / 2 : MOST_WAITING_BYTES)) {
      (isWalk ? walks : mappings).add(new Frame(sender, new ByteReader(walk.steps()), bytes));
      waitingBytes += bytes;
    }
  }

  /** When it next has work, which may be in the past, or {@link Long#MAX_VALUE}. */
  public long wakesAt() {
    long at = Math.min(Math.min(forWalks.dueAt(), forMappings.dueAt()), sweeps.dueAt());
    at = Math.min(at, retries.isEmpty() ? Long.MAX_VALUE : retries.element().at);
    return waitingBytes > 0 ? Long.MIN_VALUE : Math.min(at, Math.min(nextSettlesAt(), logAt));
  }

  /** Works for one slice. If that throws, only the step in hand is lost. */
  public void work() {
    now = context.nowMillis();
    forWalks.sendIfDue(now);
    forMappings.sendIfDue(now);
    logIfDue(now);
    fuel = SLICE_FUEL;
    while (fuel > 0 && nextSettlesAt() <= now) {
      fuel -= STEP_FUEL;
      keep(settlesAt.pollFirstEntry().getKey().link(hints.settings().deep()));
    }
    takeSteps(mappings);
    if (mappings.isEmpty()) { // So the further behind it falls, the fewer replies it sends.
      withNews.forEach(each -> each.tellCallers((news, node) -> forMappings.add(node, news, now)));
      withNews.clear();
    }
    while (fuel > 0 && retries.peek() instanceof Retry due && due.at <= now) {
      fuel -= STEP_FUEL;
      retries.remove();
      // If its candidate has had to make room, more mappings are the last thing that is needed.
      if (candidates.get(hints.idOf(due.visit.call())) instanceof Candidate root
          && !root.isWhole()) {
        beginMapping(due.visit, due.caller, due.left);
      }
    }
    takeSteps(walks);
    while (fuel > 0 && sweeps.next(now) instanceof Visit first) {
      fuel -= STEP_FUEL;
      visit(context.node(), first);
    }
  }

  private long nextSettlesAt() {
    return settlesAt.isEmpty() ? Long.MAX_VALUE : settlesAt.firstEntry().getValue();
  }

  private void takeSteps(ArrayDeque<Frame> waiting) {
    while (fuel > 0 && waiting.peek() instanceof Frame frame) {
      fuel -= STEP_FUEL;
      if (nextStep(frame) instanceof WalkStep step) {
        take(frame.sender, step);
      } else {
        waitingBytes -= waiting.remove().bytes;
      }
    }
  }

  private static @Nullable WalkStep nextStep(Frame frame) {
    try {
      if (frame.steps.remaining() > 0) {
        return WalkStep.readFrom(frame.steps);
      }
    } catch (MalformedException _) {
      // The rest of the frame is dropped.
    }
    return null;
  }

  private void take(int sender, WalkStep step) {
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
    } else if (visit.depth() == Visit.MAP_AT_ONCE) {
      beginMapping(visit, caller, 0);
    } else if (hints.find(visit.call()) == null) {
      walk(visit, caller);
    }
  }

  private void walk(Visit visit, Peer caller) {
    if (visit.depth() >= hints.settings().deep()) {
      beginMapping(visit, caller, RETRIES);
    } else {
      Set<Call> callees = calleesOf(visit, caller);
      int halvings = visit.depth() == 0 ? callees.size() - FEW_CALLS : 0;
      if (halvings <= 0 || Long.numberOfTrailingZeros(context.randomLong()) >= halvings) {
        callees.forEach(callee -> forward(forWalks, visit.next(callee, null)));
      }
    }
  }

  /** Unless it finds the chain whole it is repeated, since a step or a fact may be missing. */
  private void beginMapping(Visit at, Peer caller, int retriesLeft) {
    if (retriesLeft > 0 && retries.size() < mostCandidates) {
      retries.add(new Retry(now + RETRY_MILLIS, at, caller, retriesLeft - 1));
    }
    map(new Visit(caller.id(), at.call(), at.today(), 0, context.randomLong(), null), caller, null);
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
    long id = hints.idOf(visit.call());
    // The rules may have changed since it became a candidate.
    Candidate known = openIfIncluded(visit) == null ? null : candidates.get(id);
    if (known != null && from != null) { // It can't wait for its callees: one may be this caller.
      known.addCaller(from);
      forMappings.add(from.node(), known.replyTo(from, 0), now);
    }
    boolean goesOn = known == null || known.mappedAt + REMAP_MILLIS < now;
    Set<Call> callees =
        goesOn && visit.depth() < DEEPEST_MAPPING ? calleesOf(visit, caller) : Set.of();
    if (!callees.isEmpty()) {
      Candidate candidate =
          known != null ? known : new Candidate(id, visit.call(), hints.find(visit.call()));
      candidate.map(callees, now);
      candidates.putLast(id, candidate);
      callees.forEach(callee -> forward(forMappings, visit.next(callee, id)));
      if (from != null) {
        candidate.addCaller(from);
      } else {
        hints.counter(Hints.Event.MAPPINGS).increment();
      }
    } else if (known == null && from != null) {
      forMappings.add(from.node(), new Beyond(from.id(), visit.call(), List.of()), now);
    }
  }

  private void keep(Link link) {
    hints.keep(link);
    if (context.directory().peer(link.subgoal().peer()) instanceof Peer peer) {
      forMappings.add(peer.replica(), new Copy(link), now);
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
    String relation = FormRelations.writtenName(call.goal().relation());
    unlogged.merge(new Logged(at.peer(), caller, relation), 1L, Long::sum);
    logAt = Math.min(logAt, now + LOG_MILLIS);
    sweeps.request(at, call.goal(), visit.today(), now);
    calls.leaving().removeIf(callee -> !isReachable(callee));
    return calls.leaving();
  }

  /** The peer that a visit is for, or null unless it is served here and its goal takes part. */
  private @Nullable PeerContext openIfIncluded(Visit visit) {
    return peerWithPrimary(visit.call().peer(), context.node()) instanceof Peer peer
            && context.open(peer, visit.today()) instanceof PeerContext at
            && hints.settings().mayLink(at, visit.call().goal())
        ? at
        : null;
  }

  /** A candidate would wait in vain for one that is not. */
  private boolean isReachable(Call callee) {
    return context.directory().peer(callee.peer()) instanceof Peer peer
        && context.canSendTo(peer.primary());
  }

  /** Logs the visits so far, if that is due by this time. */
  public void logIfDue(long millis) {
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

  private void forward(WalkOutbox outbox, Visit visit) {
    if (context.directory().peer(visit.call().peer()) instanceof Peer peer) {
      outbox.add(peer.primary(), visit, now);
    }
  }

  private void send(int node, Message.Walk walk) {
    if (context.canSendTo(node)) {
      context.send(node, walk);
      hints.counter(Hints.Event.FRAMES).increment();
    }
  }
}
