package org.peerlog.engine.path;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Disclosures;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.path.WalkStep.Copy;
import org.peerlog.engine.path.WalkStep.Edge;
import org.peerlog.engine.path.WalkStep.Keep;
import org.peerlog.engine.path.WalkStep.Mapped;
import org.peerlog.engine.path.WalkStep.Named;
import org.peerlog.engine.path.WalkStep.Visit;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.value.ByteReader;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;

/**
 * Learns paths for the peers whose primaries are on this node, while no query has work here.
 *
 * <p>A <i>walk</i> follows all the tail calls below one subgoal, and leaves nothing behind. Nearly
 * all end within a few hops. One that goes deep becomes a {@link Mapping}, in which each subgoal
 * tells its caller and the mapper its id. The mapper then tells the links what lies beyond them.
 */
public final class Walker {
  /** The asker's name in the disclosure log. No token can have it. */
  public static final String ASKER = "(walk)";

  private static final int SLICE_FUEL = 512;

  /** What a step costs, besides its evaluation. */
  private static final int STEP_FUEL = 4;

  private static final int MOST_WAITING_BYTES = 8 << 20;
  private static final int MOST_CANDIDATES = 8192;
  private static final int MOST_MAPPINGS = 64;

  /** A subgoal that has been mapped begins no other mapping for this long. */
  private static final long REMAP_MILLIS = 60_000;

  private static final long LOG_MILLIS = 10_000;

  /** A walk from a subgoal with more calls than this would cover a whole airframe. */
  private static final int MOST_FIRST_CALLS = 6;

  private final Hints hints;
  private final WalkContext context;
  private final Sweeps sweeps;

  /** Walks are many and can wait. Mappings are few, and until one ends others may repeat it. */
  private final WalkOutbox forWalks = new WalkOutbox(1000, this::send);

  private final WalkOutbox forMappings = new WalkOutbox(10, this::send);
  private final ArrayDeque<Frame> waiting = new ArrayDeque<>();
  private final SequencedMap<SubgoalId, Candidate> candidates = new LinkedHashMap<>();
  private final Map<Long, Mapping> mappings = new LinkedHashMap<>();
  private final Map<Logged, Long> unlogged = new LinkedHashMap<>();
  private final RecentVisits recent = new RecentVisits();

  private long waitingBytes;
  private long mappingEndsAt = Long.MAX_VALUE;
  private long logAt = Long.MAX_VALUE;
  private long now;
  private int fuel;

  private record Frame(int sender, ByteReader steps, int bytes) {}

  /** A subgoal that a mapping has reached, and that may turn out to be a link. */
  private record Candidate(Link link, long mappedAt) {}

  private record Logged(Peer peer, Peer caller, String relation) {}

  public Walker(Hints hints, WalkContext context) {
    this.hints = hints;
    this.context = context;
    this.sweeps = new Sweeps(hints, context);
  }

  public void receive(int sender, Message.Walk walk) {
    int bytes = Message.ENTRY_BYTES + walk.steps().length;
    if (waitingBytes + bytes <= MOST_WAITING_BYTES) {
      waiting.add(new Frame(sender, new ByteReader(walk.steps()), bytes));
      waitingBytes += bytes;
    }
  }

  /** When it next has work, which may be in the past, or {@link Long#MAX_VALUE}. */
  public long wakesAt() {
    long sendAt = Math.min(forWalks.dueAt(), forMappings.dueAt());
    return waiting.isEmpty()
        ? Math.min(Math.min(sendAt, sweeps.dueAt()), Math.min(mappingEndsAt, logAt))
        : Long.MIN_VALUE;
  }

  /** Works for one slice. If that throws, only the step in hand is lost. */
  public void work() {
    now = context.nowMillis();
    forWalks.sendIfDue(now);
    forMappings.sendIfDue(now);
    logIfDue();
    fuel = SLICE_FUEL;
    while (fuel > 0 && waiting.peek() instanceof Frame frame) {
      fuel -= STEP_FUEL;
      if (nextStep(frame) instanceof WalkStep step) {
        take(frame.sender, step);
      }
    }
    if (fuel > 0 && mappingEndsAt <= now) {
      endMappings();
    }
    while (fuel > 0 && sweeps.next(now) instanceof Visit first) {
      fuel -= STEP_FUEL;
      visit(context.node(), first);
    }
  }

  private @Nullable WalkStep nextStep(Frame frame) {
    try {
      if (frame.steps.remaining() > 0) {
        return WalkStep.readFrom(frame.steps);
      }
    } catch (MalformedException _) {
      // The rest of the frame is dropped.
    }
    waitingBytes -= waiting.remove().bytes;
    return null;
  }

  private void take(int sender, WalkStep step) {
    switch (step) {
      case Visit visit -> visit(sender, visit);
      case Named(SubgoalId caller, Call call, long id) -> {
        if (peerWithPrimary(call.peer(), sender) != null
            && candidates.get(caller) instanceof Candidate(Link link, long _)
            && link.successors().size() < TailCalls.MOST) {
          link.successors().put(call, id);
        }
      }
      case Edge(long walk, SubgoalId caller, SubgoalId callee) -> {
        if (mappings.get(walk) instanceof Mapping mapping) {
          mapping.add(caller, callee, now);
        }
      }
      case Keep keep -> keep(keep);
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
    Call call = visit.call();
    if (!(peerWithPrimary(call.peer(), context.node()) instanceof Peer peer
        && hints.settings().includes(peer)
        && context.directory().peer(visit.caller()) instanceof Peer caller
        && caller.livesOn(sender)
        && context.open(peer, visit.today()) instanceof PeerContext at)) {
      return;
    }
    boolean isOwn = caller.id() == peer.id();
    // A walk stops at a link. A query asks for a mapping only if its copy lacks the link.
    boolean isNews =
        visit.mapped() != null
            || (isOwn && visit.depth() > 0)
            || (hints.find(call) == null && recent.admits(visit));
    if (!isNews || !(TailCalls.of(at, call) instanceof TailCalls calls)) {
      return;
    }
    fuel -= calls.fuel();
    hints.counter(Hints.Event.VISITS).increment();
    unlogged.merge(new Logged(peer, caller, call.goal().relation()), 1L, Long::sum);
    logAt = Math.min(logAt, now + LOG_MILLIS);
    sweeps.request(at, call.goal(), visit.today(), now);
    Set<Call> leaving = calls.leaving();
    if (leaving.isEmpty()) {
      return;
    }
    if (visit.mapped() instanceof Mapped mapped) {
      SubgoalId name = map(visit, mapped.mapper(), leaving);
      var from = new SubgoalId(caller.id(), mapped.callerId());
      forMappings.add(sender, new Named(from, call, name.id()), now);
      forMappings.add(mapped.mapper(), new Edge(visit.walk(), from, name), now);
    } else if (visit.depth() >= hints.settings().deep()) {
      beginMapping(visit, leaving);
    } else if (visit.depth() > 0 || leaving.size() <= MOST_FIRST_CALLS) {
      forward(visit, leaving, null);
    }
  }

  private void beginMapping(Visit visit, Set<Call> leaving) {
    var name = new SubgoalId(visit.call().peer(), hints.idOf(visit.call()));
    if (mappings.size() < MOST_MAPPINGS
        && !(candidates.get(name) instanceof Candidate known
            && now < known.mappedAt + REMAP_MILLIS)) {
      var first =
          new Visit(name.peer(), visit.call(), visit.today(), 0, context.randomLong(), null);
      var mapping = new Mapping(map(first, context.node(), leaving), now);
      mappings.put(first.walk(), mapping);
      mappingEndsAt = Math.min(mappingEndsAt, mapping.endsAt());
      hints.counter(Hints.Event.MAPPINGS).increment();
    }
  }

  /** Makes the visited subgoal a candidate, and returns its name. */
  private SubgoalId map(Visit visit, int mapper, Set<Call> leaving) {
    Call call = visit.call();
    var link = new Link(hints.idOf(call), call, new LinkedHashMap<>(2), Row.EMPTY);
    if (recent.admits(visit)) {
      if (candidates.get(link.name()) instanceof Candidate known) {
        link.successors().putAll(known.link.successors());
        link.successors().keySet().retainAll(leaving);
      }
      candidates.putLast(link.name(), new Candidate(link, now));
      if (candidates.size() > MOST_CANDIDATES) {
        candidates.pollFirstEntry();
      }
      if (visit.depth() < Mapping.MOST_DEPTH) {
        forward(visit, leaving, new Mapped(mapper, link.id()));
      }
    }
    return link.name();
  }

  private void forward(Visit from, Set<Call> leaving, @Nullable Mapped mapped) {
    for (Call call : leaving) {
      var next =
          new Visit(from.call().peer(), call, from.today(), from.depth() + 1, from.walk(), mapped);
      toPrimary(mapped == null ? forWalks : forMappings, call.peer(), next);
    }
  }

  /** Ends at most one, since that may take a millisecond. */
  private void endMappings() {
    if (mappings.values().stream().filter(each -> each.endsAt() <= now).findFirst().orElse(null)
        instanceof Mapping ended) {
      mappings.values().remove(ended);
      int few = Math.ceilDiv(hints.settings().deep(), 3);
      ended.links(few).forEach(keep -> toPrimary(forMappings, keep.link().peer(), keep));
    }
    mappingEndsAt =
        mappings.values().stream().mapToLong(Mapping::endsAt).min().orElse(Long.MAX_VALUE);
  }

  private void keep(Keep keep) {
    if (candidates.get(keep.link()) instanceof Candidate(Link found, long _)
        && keep.beyond().size() < Mapping.LONGEST_PATH
        && peerWithPrimary(keep.link().peer(), context.node()) instanceof Peer peer) {
      Row old = hints.find(found.subgoal()) instanceof Link known ? known.path() : Row.EMPTY;
      var link =
          new Link(found.id(), found.subgoal(), new LinkedHashMap<>(found.successors()), old);
      Link kept = keep.beyond().isEmpty() ? link : link.withPath(keep.beyond());
      hints.keep(kept);
      forWalks.add(peer.replica(), new Copy(kept), now);
    }
  }

  private void logIfDue() {
    if (logAt <= now) {
      unlogged.forEach(
          (each, visits) ->
              context.record(
                  new Disclosures.Disclosure(
                      0, each.peer, each.caller, each.caller, ASKER, each.relation, visits, 0)));
      unlogged.clear();
      logAt = Long.MAX_VALUE;
    }
  }

  private @Nullable Peer peerWithPrimary(int peerId, int node) {
    return context.directory().peer(peerId) instanceof Peer peer && peer.primary() == node
        ? peer
        : null;
  }

  private void toPrimary(WalkOutbox outbox, int peerId, WalkStep step) {
    if (context.directory().peer(peerId) instanceof Peer peer) {
      outbox.add(peer.primary(), step, now);
    }
  }

  private void send(int node, Message.Walk walk) {
    if (context.send(node, walk)) {
      hints.counter(Hints.Event.FRAMES).increment();
    }
  }
}
