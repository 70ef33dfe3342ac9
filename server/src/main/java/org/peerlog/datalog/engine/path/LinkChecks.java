package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;

/**
 * Has the links of each hinted path checked, and opens their replies one after another.
 *
 * <p>Invariant: a reply is opened only if a chain of replies leads to it from the link that a real
 * call reached, and each of those replies came from the node that this attempt uses for its peer.
 *
 * @param <C> the call that a hint is for
 */
final class LinkChecks<C> {
  /** Beyond so many checks, or so many links reached, the attempt goes on hop by hop. */
  private static final int MOST = 1 << 16;

  /** A chain's links have about one successor each, and may have so many more at its forks. */
  private static final int SPARE_SUCCESSORS = 32;

  private final ToIntFunction<SubgoalId> nodeOf;
  private final Function<C, Search> searchOf;
  private final MemoryAccount memory;
  private final Map<Visit.Check, State<C>> checks = new HashMap<>();
  private final Set<Reached> reached = new HashSet<>();
  private final ArrayDeque<Step<C>> ready = new ArrayDeque<>();
  private long successors;

  /**
   * A call's arrival at a link.
   *
   * @param isCalled whether the real call has reached it, so that it needs no other
   */
  record Step<C>(C call, Visit.Check check, Ticket ticket, boolean isCalled) {}

  interface Opener<C> {
    /** Returns the link's successors, or null if the step's ticket does not open the reply. */
    @Nullable List<Tickets.Successor> open(Step<C> step, long nonce, byte[] reply);
  }

  private record Reached(Search search, SubgoalId link) {}

  private static final class State<C> {
    final List<Step<C>> waiting = new ArrayList<>(0);
    byte @Nullable [] reply;
    long nonce;
  }

  LinkChecks(ToIntFunction<SubgoalId> nodeOf, Function<C, Search> searchOf, MemoryAccount memory) {
    this.nodeOf = nodeOf;
    this.searchOf = searchOf;
    this.memory = memory;
  }

  /**
   * @param hint see {@link LinkHost#hintFor}
   * @param send is given each new check, and its node
   */
  void hinted(C call, Row hint, ObjIntConsumer<Visit.Check> send) {
    if (isDense()) {
      return;
    }
    ByteReader in = hint.reader();
    int period = in.getInt();
    Ticket first = Ticket.readFrom(in);
    List<SubgoalId> path = SubgoalId.readAll(in);
    for (SubgoalId link : path) {
      var check = new Visit.Check(period, link);
      int node =
          checks.size() >= MOST || checks.containsKey(check)
              ? Route.NOWHERE
              : nodeOf.applyAsInt(link);
      if (node != Route.NOWHERE) {
        memory.reserve(3L * Message.ENTRY_BYTES);
        checks.put(check, new State<>());
        send.accept(check, node);
      }
    }
    if (!path.isEmpty()) {
      approach(new Step<>(call, new Visit.Check(period, path.getFirst()), first, true));
    }
  }

  void replied(int sender, Visit.Check check, long nonce, byte[] locked) {
    State<C> state = checks.get(check);
    if (state != null && state.reply == null && nodeOf.applyAsInt(check.link()) == sender) {
      memory.reserve(locked.length);
      state.reply = locked;
      state.nonce = nonce;
      ready.addAll(state.waiting);
      state.waiting.clear();
    }
  }

  boolean hasWork() {
    return !ready.isEmpty();
  }

  /** Opens one reply. A wrong ticket leaves the link for a right one to reach. */
  void followNext(Opener<C> opener) {
    Step<C> step = ready.remove();
    State<C> state = requireNonNull(checks.get(step.check));
    var name = new Reached(searchOf.apply(step.call), step.check.link());
    if (reached.size() < MOST
        && !reached.contains(name)
        && opener.open(step, state.nonce, requireNonNull(state.reply))
            instanceof List<Tickets.Successor> called) {
      reached.add(name);
      successors += called.size();
      for (Tickets.Successor next : called) {
        var check = new Visit.Check(step.check.period(), next.link());
        approach(new Step<>(step.call, check, next.ticket(), false));
      }
    }
  }

  /**
   * Such a graph takes few hops anyway, and to check a link costs several times as much as to call
   * it.
   */
  private boolean isDense() {
    return successors > 3L * reached.size() / 2 + SPARE_SUCCESSORS;
  }

  private void approach(Step<C> step) {
    State<C> state = checks.get(step.check);
    if (state != null) {
      memory.reserve(2L * Message.ENTRY_BYTES);
      (state.reply == null ? state.waiting : ready).add(step);
    }
  }
}
