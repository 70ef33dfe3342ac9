package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.RecordFinder;
import org.peerlog.datalog.engine.evaluation.RemoteCall;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.evaluation.Taken;
import org.peerlog.datalog.engine.exchange.Waits;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;

/**
 * Calls that are answered whole or not at all, and so need no table at either end. A peer makes one
 * when a subgoal rests on a third peer's word. The callee declines unless everybody may call the
 * relation, and it can work out all the answers by itself. The caller then uses its tables.
 *
 * <p>Invariant: answers count only from the node that was asked. Every waiter is told in the end:
 * the attempt can't settle while one waits, and a release declines all that have had no reply.
 */
final class Consults {
  /** They are awaited, as the calls of a negation are. */
  private static final int LEVEL = 1;

  private static final int MOST_ANSWER_BYTES = 1024;
  private static final int ASKED_BYTES = 80;
  private static final int ANSWERER_BYTES = 320;

  private final SiteParts parts;
  private final LocalPeers peers;
  private final Agenda agenda;
  private final Waits waits;
  private final MemoryAccount memory;

  /** Each is a {@link RemoteCall}, tagged with its caller, and is made once. */
  private final RowSet calls;

  private final List<Asked> asked = new ArrayList<>(0);
  private final Set<Service> declined = new HashSet<>();
  private final Map<Service, Optional<Answerer>> answerers = new HashMap<>();
  private final RemoteCall view = new RemoteCall();
  private int unanswered;

  /** No call before this one is unanswered. It also names the present wait. */
  private int firstUnanswered;

  interface Waiter {
    /**
     * Must only queue work. Both rows stay valid.
     *
     * @param answers a run of rows; null if the call was declined
     */
    void hear(Row call, @Nullable Row answers);
  }

  /** One peer's calls of one goal at another. */
  private record Service(int caller, int callee, Row goal) {}

  private record Answerer(PeerContext peer, RecordFinder records, Taken taken) {}

  private static final class Asked {
    final int node;

    /** Null once they have been told. */
    @Nullable List<Waiter> waiters = new ArrayList<>(1);

    @Nullable Row answers;

    Asked(int node) {
      this.node = node;
    }
  }

  Consults(SiteParts parts, LocalPeers peers, TableContext tables) {
    this.parts = parts;
    this.peers = peers;
    agenda = tables.agenda();
    waits = tables.waits();
    memory = tables.memory();
    calls = new RowSet(memory);
  }

  /**
   * @param call a {@link RemoteCall}
   * @param waiter whose memory the caller has reserved
   */
  void ask(PeerContext from, Row call, Waiter waiter) {
    int number = RowSet.numberOf(calls.add(from.id(), call));
    if (number == asked.size()) {
      send(from, number);
    }
    Asked state = asked.get(number);
    if (state.waiters == null) {
      waiter.hear(calls.row(number), state.answers);
    } else {
      state.waiters.add(waiter);
    }
  }

  private void send(PeerContext from, int number) {
    RemoteCall call = view.wrap(calls.row(number));
    int node =
        parts.directory().peer(call.peer()) instanceof Peer callee
            ? parts.route().nodeOf(callee)
            : Route.NOWHERE;
    memory.reserve(ASKED_BYTES);
    asked.add(new Asked(node));
    if (node == Route.NOWHERE
        || (!declined.isEmpty() && declined.contains(new Service(0, call.peer(), call.goal())))) {
      tell(number, null);
      return;
    }
    from.countTuple();
    from.countMessage(call.peer());
    if (node == parts.node()) {
      tell(number, answer(call.goal(), from.id(), call.peer(), call.binding()));
      return;
    }
    if (unanswered++ == 0) {
      firstUnanswered = number;
      waits.add(LEVEL - 1, this::release, number);
    }
    parts
        .outbox()
        .batchFor(node, call.peer(), LEVEL)
        .consult(parts.siteId(), number, call.goal(), from.id(), call.peer(), call.binding());
  }

  /** Answers another node, whose right to speak for the caller has been checked. */
  void serve(int sender, long site, int number, Row goal, int caller, int callee, Row binding) {
    Row answers = answer(goal, caller, callee, binding);
    parts.outbox().batchFor(sender, caller, LEVEL).consulted(site, number, answers);
  }

  void receive(int sender, long site, int number, @Nullable Row answers) {
    if (site != parts.siteId() || number >= asked.size() || asked.get(number).node != sender) {
      throw new MalformedException("answers from a node that was not asked");
    }
    if (asked.get(number).waiters != null) {
      if (answers != null) {
        check(answers, view.wrap(calls.row(number)).answerWidth());
      }
      end(number, answers);
    }
  }

  private static void check(Row answers, int width) {
    if (answers.length() > MOST_ANSWER_BYTES) {
      throw new MalformedException("too many answers to a call that is answered whole");
    }
    var row = new Row();
    for (ByteReader in = answers.reader(); in.remaining() > 0; ) {
      in.getRow(row).checkWidth(width);
    }
  }

  private void release(int wait) {
    for (int number = wait; wait == firstUnanswered && unanswered > 0; number++) {
      if (asked.get(number).waiters != null) {
        end(number, null);
      }
    }
  }

  private void end(int number, @Nullable Row answers) {
    if (--unanswered == 0) {
      waits.decided(LEVEL - 1);
    }
    tell(number, answers);
  }

  private void tell(int number, @Nullable Row answers) {
    Asked state = asked.get(number);
    Row call = calls.row(number);
    if (answers == null) {
      declined.add(new Service(0, view.wrap(call).peer(), new Row().wrap(view.goal())));
    } else {
      memory.reserve(answers.length());
      state.answers = answers.copy();
    }
    for (Waiter waiter : requireNonNull(state.waiters)) {
      agenda.spend(1);
      waiter.hear(call, state.answers);
    }
    state.waiters = null;
  }

  private @Nullable Row answer(Row goal, int caller, int callee, Row binding) {
    if (!(peers.open(callee, 0) instanceof PeerTables at)) {
      return null;
    }
    Agenda.Share before = agenda.workFor(callee);
    Optional<Answerer> known = answerers.get(new Service(caller, callee, goal));
    if (known == null) {
      memory.reserve(ANSWERER_BYTES + goal.length());
      known = answerer(at.peer(), Goal.readFrom(goal.reader()), caller);
      answerers.put(new Service(caller, callee, goal.copy()), known);
    }
    Row answers = known.isPresent() ? answer(known.get(), binding) : null;
    agenda.workFor(before);
    return answers;
  }

  private static Optional<Answerer> answerer(PeerContext peer, Goal goal, int caller) {
    return goal.evidence() == Evidence.NONE
            && Exports.planIfPublicAndAffordable(peer, goal) instanceof Plan plan
        ? Optional.of(
            new Answerer(
                peer, new RecordFinder(peer, null, plan, null), peer.takenBy(caller, plan)))
        : Optional.empty();
  }

  private @Nullable Row answer(Answerer at, Row binding) {
    binding.checkWidth(at.taken.plan().bindingWidth());
    if (!SizeLimits.fits(binding)) {
      throw new MalformedException(SizeLimits.LONG_ROW);
    }
    SubgoalRecord record = at.records.find(WalkEntry.OFFER, binding, Row.EMPTY);
    agenda.spend(record.fuel());
    at.taken.addBinding();
    at.peer.countMessage(at.taken.caller());
    if (!(record.answers() instanceof Row answers && answers.length() <= MOST_ANSWER_BYTES)) {
      return null;
    }
    at.taken.addTuples(record.answerCount());
    at.taken.unpackAll(record);
    at.peer.countTuples(record.answerCount());
    return answers;
  }
}
