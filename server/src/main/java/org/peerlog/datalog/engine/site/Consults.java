package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.RemoteCall;
import org.peerlog.datalog.engine.exchange.Waits;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Calls that are answered whole or not at all, and so need no table at either end. A peer makes one
 * when a subgoal rests on a third peer's word. If {@link ConsultedPeers} declines it, the caller
 * uses its tables. These are a site's, and a visit's are {@link VisitConsults}.
 *
 * <p>Invariant: answers count only from the node that was asked. Every waiter is told in the end:
 * the attempt can't settle while one waits, and a release declines all that have had no reply.
 */
final class Consults {
  /** They are awaited, as the calls of a negation are. */
  private static final int LEVEL = 1;

  private static final int ASKED_BYTES = 80;

  private final SiteParts parts;
  private final ConsultedPeers peers;
  private final Agenda agenda;
  private final Waits waits;
  private final MemoryAccount memory;

  /** Each is a {@link RemoteCall}, tagged with its caller, and is made once. */
  private final RowSet calls;

  private final List<Asked> asked = new ArrayList<>(0);
  private final Set<Service> declined = new HashSet<>();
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

  /** One goal at one peer. */
  private record Service(int callee, Row goal) {}

  private static final class Asked {
    final int node;

    /** Null once they have been told. */
    @Nullable List<Waiter> waiters = new ArrayList<>(1);

    @Nullable Row answers;

    Asked(int node) {
      this.node = node;
    }
  }

  Consults(SiteParts parts, ConsultedPeers peers, TableContext tables) {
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
        || (!declined.isEmpty() && declined.contains(new Service(call.peer(), call.goal())))) {
      tell(number, null);
      return;
    }
    from.countTuple();
    from.countMessage(call.peer());
    if (node == parts.node()) {
      tell(number, peers.answer(call.goal(), from.peer(), call.peer(), call.binding()));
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
  void serve(int sender, long site, int number, Row goal, Peer caller, int callee, Row binding) {
    Row answers = peers.answer(goal, caller, callee, binding);
    parts.outbox().batchFor(sender, caller.id(), LEVEL).consulted(site, number, answers);
  }

  void receive(int sender, long site, int number, @Nullable Row answers) {
    if (site != parts.siteId() || number >= asked.size() || asked.get(number).node != sender) {
      throw new MalformedException("answers from a node that was not asked");
    }
    if (asked.get(number).waiters != null) {
      if (answers != null) {
        ConsultedPeers.check(answers, view.wrap(calls.row(number)).answerWidth());
      }
      end(number, answers);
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
      declined.add(new Service(view.wrap(call).peer(), new Row().wrap(view.goal())));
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
}
