package org.peerlog.datalog.engine.path;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.path.MappingStep.Probe;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Finds long loops before any query meets them. See journal/probes.md.
 *
 * <p>A <i>probe</i> starts at one of a peer's own keys, and follows tail calls from peer to peer.
 * It has no reply, and leaves nothing behind. Most soon reach the leaves, or a part with too many
 * calls. One that gets deep has the {@link Mapper} begin there.
 *
 * <p>Invariant: a probe that a frame brings sends on only what a call of that subgoal would. A
 * peer's own keys set out only by its node's setting and its own writes, never because of a frame,
 * and only if {@link StartKeys} allows.
 */
final class Prober {
  private static final int SLICE_FUEL = 1024;

  /** What a probe's step costs, besides its evaluation. Passing a key of a round costs one. */
  private static final int STEP_FUEL = 8;

  private static final long LOOK_MILLIS = 1000;

  /**
   * A step with one call earns a credit, and each further call costs one. Most probes begin with
   * none, and so keep to chains that seldom fork. A wide one can afford three calls at every step.
   */
  private static final int WIDE_CREDIT_PER_STEP = 2;

  private static final int WIDE_ONE_IN = 16;

  /** A probe gains nothing by haste, so its frames are few and large. */
  private static final long LONGEST_WAIT_MILLIS = 4000;

  private static final long HOLD_MILLIS = 8000;

  /** Each visit of a long walk makes it night for so long. One such walk barely does. */
  private static final long NIGHT_MILLIS_PER_VISIT = 200;

  private static final long LONGEST_NIGHT_MILLIS = 30_000;

  /** At night there is one slice, and so one frame, in so long. */
  private static final long NIGHT_PAUSE_MILLIS = 500;

  private static final int PROBE_BYTES = 1024;

  private final Hints hints;
  private final ProbeStarts starts;
  private final MappingContext context;
  private final CallReader reader;
  private final Mapper mapper;
  private final Pace pace;
  private final MappingOutbox outbox;
  private final ProbeQueue waiting;
  private final int deep;
  private final Map<Integer, ProbeRounds> rounds = new HashMap<>();

  /** The peers whose rounds have work, which take turns. */
  private final ArrayDeque<Integer> due = new ArrayDeque<>();

  private Iterator<Link> toRenew = Collections.emptyIterator();
  private int renewedIn;
  private long lookAt;
  private long nightEndsAt = Long.MIN_VALUE;
  private long pausesUntil = Long.MIN_VALUE;
  private long now;
  private long chance;
  private int fuel;

  /** The latest round that this slice has taken a key of. */
  private int roundOfSlice;

  Prober(
      Hints hints,
      ProbeStarts starts,
      MappingContext context,
      CallReader reader,
      Mapper mapper,
      Pace pace) {
    this.pace = pace;
    this.hints = hints;
    this.starts = starts;
    this.context = context;
    this.reader = reader;
    this.mapper = mapper;
    outbox = new MappingOutbox(hints, context, LONGEST_WAIT_MILLIS, HOLD_MILLIS);
    waiting =
        new ProbeQueue(Math.clamp(hints.settings().memoryBytes() / PROBE_BYTES, 1024, 1 << 17));
    deep = hints.settings().deep();
    renewedIn = hints.period();
    lookAt = hints.settings().startsProbes() ? context.nowMillis() : Long.MAX_VALUE;
  }

  void receive(int sender, Probe probe) {
    if (probe.depth() > 0
        && probe.depth() <= deep
        && probe.credit() <= WIDE_CREDIT_PER_STEP * deep + probe.depth()
        && context.directory().peer(probe.caller()) instanceof Peer caller
        && caller.livesOn(sender)
        && !waiting.add(probe)) {
      hints.counter(Hints.Event.DROPPED).increment();
    }
  }

  long wakesAt() {
    boolean hasWork = !waiting.isEmpty() || !due.isEmpty() || toRenew.hasNext();
    long workAt = hasWork ? Math.max(pace.probesAt(), mapper.mayBeginAt()) : Long.MAX_VALUE;
    return Math.max(pausesUntil, Math.min(Math.min(outbox.dueAt(), lookAt), workAt));
  }

  /** Works for one slice. If that throws, only the step in hand is lost. */
  void work() {
    now = context.nowMillis();
    if (now < pausesUntil) {
      return;
    }
    nightEndsAt = Math.max(nightEndsAt, now) + NIGHT_MILLIS_PER_VISIT * hints.takeLongVisits();
    nightEndsAt = Math.min(nightEndsAt, now + LONGEST_NIGHT_MILLIS);
    pausesUntil = Math.min(nightEndsAt, now + NIGHT_PAUSE_MILLIS);
    outbox.sendIfDue(now);
    if (lookAt <= now) {
      look();
    }
    if (now < pace.probesAt()) {
      return;
    }
    long began = context.workMillis();
    try {
      fuel = SLICE_FUEL;
      roundOfSlice = 0;
      while (fuel > 0
          && context.workMillis() - began < Pace.SLICE_MILLIS
          && mapper.mayBeginAt() <= now
          && takeStep()) {
        fuel -= 1 + reader.takeFuel();
      }
    } finally {
      pace.probed(now, context.workMillis() - began, roundOfSlice);
    }
  }

  /** See {@link MappingOutbox#sendAlong}. */
  void sendAlong(int node) {
    if (nightEndsAt <= now) {
      outbox.sendAlong(node);
    }
  }

  private void look() {
    lookAt = now + LOOK_MILLIS;
    due.clear();
    Map<Integer, ProbeRounds> before = Map.copyOf(rounds);
    rounds.clear();
    for (Peer peer : context.directory().peers()) {
      if (reader.learnsFor(peer)) {
        ProbeRounds own =
            before.get(peer.id()) instanceof ProbeRounds known
                ? known
                : new ProbeRounds(peer.id(), hints, now);
        rounds.put(peer.id(), own);
        if (context.latest(peer) instanceof Snapshot latest
            && new StartKeys(starts, latest) instanceof StartKeys keys
            && keys.table() instanceof Index table) {
          own.look(latest, table, keys.roots(), now);
          if (own.hasWork()) {
            due.add(peer.id());
          }
        }
      }
    }
    if (renewedIn != hints.period() && !toRenew.hasNext()) {
      renewedIn = hints.period();
      toRenew = hints.iterator();
    }
  }

  /** Others' probes go first, so a node starts no more than it can keep up with. */
  private boolean takeStep() {
    if (waiting.poll() instanceof Probe probe) {
      if (context.directory().peer(probe.caller()) instanceof Peer caller) {
        follow(
            callOf(probe.peer(), probe.binding()),
            caller,
            probe.depth(),
            probe.credit(),
            /* isOfARound= */ false);
      }
    } else if (toRenew.hasNext()) {
      renewIfDue(toRenew.next());
    } else if (due.poll() instanceof Integer peer) {
      if (rounds.get(peer) instanceof ProbeRounds own && own.hasWork()) {
        due.add(peer);
        startNext(peer, own);
      }
    } else {
      return false;
    }
    return true;
  }

  private void startNext(int peer, ProbeRounds own) {
    int wide = WIDE_CREDIT_PER_STEP * deep;
    if (own.pollWritten() instanceof Value key) {
      start(peer, key, wide, /* isOfARound= */ false);
    } else {
      roundOfSlice = Math.max(roundOfSlice, own.roundsSinceLoad());
      own.advance(
          now,
          key -> {
            int credit = ++chance % WIDE_ONE_IN == 0 ? wide : 0;
            start(peer, key, credit, /* isOfARound= */ true);
          });
    }
  }

  /** A link is no secret either, since it became one by another peer's call. */
  private void start(int peer, Value key, int credit, boolean isOfARound) {
    Call call = callOf(peer, Row.of(key));
    if (!(reader.open(call, hints.today()) instanceof PeerContext at)) {
      return;
    }
    var keys = new StartKeys(starts, at.snapshot());
    if (!keys.hasRoots() || (hints.mayHave(peer, call.binding()) && hints.findId(call) != null)) {
      follow(call, null, 0, credit, isOfARound);
    } else if ((isOfARound ? (keys.isRoot(key) ? key : null) : keys.rootAbove(key))
        instanceof Value root) {
      follow(callOf(peer, Row.of(root)), null, 0, credit, /* isOfARound= */ false);
    }
  }

  /**
   * @param caller null at the start
   * @param isOfARound the peer's keys below it then have their own turns, and are not read again
   */
  private void follow(Call call, @Nullable Peer caller, int depth, int credit, boolean isOfARound) {
    fuel -= STEP_FUEL;
    Link link = hints.mayHave(call.peer(), call.binding()) ? hints.find(call) : null;
    Date today = hints.today();
    if ((link != null && link.isWhole() && depth > 0)
        || !call.isEligible()
        || !(reader.open(call, today) instanceof PeerContext at)) {
      return;
    }
    hints.counter(Hints.Event.PROBES).increment();
    Set<Call> callees =
        link == null
            ? reader.calleesOf(at, call, caller, credit + 2, /* descends= */ !isOfARound)
            : reader.calleesOf(at, call, caller, TailCalls.MOST, /* descends= */ true);
    if (callees.isEmpty()) {
      return;
    }
    boolean hasChanged = link != null && link.hasChanged(callees);
    if (hasChanged || depth == deep || (link != null && link.hasPath() && !link.isWhole())) {
      mapper.begin(at.peer(), call, today, /* isUrgent= */ hasChanged);
      return;
    }
    callees.removeIf(
        callee ->
            !callee.goal().equals(starts.goal())
                || (link != null && link.isWhole() && link.successors().containsKey(callee)));
    int left = callees.size() == 1 ? credit + 1 : credit - (callees.size() - 1);
    if (left >= 0) {
      for (Call callee : callees) {
        if (context.directory().peer(callee.peer()) instanceof Peer peer) {
          outbox.add(
              peer.primary(),
              new Probe(call.peer(), callee.peer(), callee.binding(), depth + 1, left),
              now);
        }
      }
    }
  }

  /** A link that a stranger's call has made is renewed only if its key is the peer's own. */
  private void renewIfDue(Link link) {
    Call call = link.subgoal();
    fuel -= STEP_FUEL;
    if (hints.needsRenewal(link)
        && call.goal().equals(starts.goal())
        && reader.open(call, hints.today()) instanceof PeerContext at
        && new StartKeys(starts, at.snapshot()).table() instanceof Index table
        && at.snapshot().read(table, call.binding().values()).rows() > 0) {
      mapper.begin(at.peer(), call, hints.today(), /* isUrgent= */ false);
    }
  }

  private Call callOf(int peer, Row binding) {
    return new Call(peer, starts.goal(), binding);
  }
}
