package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.wire.Batch;
import org.peerlog.engine.wire.BatchReader;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.Route;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Callee;
import org.peerlog.plan.Continuation;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Target;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Value;

/**
 * Carries calls to subgoal tables and replies to inboxes, on this node or by way of the outbox.
 * Every call between peers passes here, and is checked against the callee's {@link Exports}.
 */
final class CallRouter {
  private final Site site;
  private final List<Inbox> inboxes = new ArrayList<>();
  private final long firstInbox;
  private final BatchReader reader;
  private final Batch local = new Delivery(-1);
  private @Nullable Subquery lastForwarded;

  // An answer and a call often go to the same peer, one after the other.
  private @Nullable Value lastName;
  private @Nullable Peer lastNamed;

  CallRouter(Site site, long siteId) {
    this.site = site;
    this.firstInbox = siteId & ~ReturnAddress.MAX_INBOX;
    this.reader = new BatchReader(site.headers);
  }

  long register(Inbox inbox) {
    if (inboxes.size() > ReturnAddress.MAX_INBOX) {
      throw site.tooBig();
    }
    inboxes.add(inbox);
    return firstInbox + inboxes.size() - 1;
  }

  /** Makes a tail call. Equal subqueries in a row are one object, which is cheap to compare. */
  void forward(Subgoal.Forwarding subgoal, Target target, Value[] frame) {
    Goal goal = target.callee().goal();
    LongList negated = subgoal.table.negated;
    if (lastForwarded == null
        || !lastForwarded.address().equals(subgoal.address)
        || !lastForwarded.goal().equals(goal)
        || !lastForwarded.negated().equals(negated)) {
      lastForwarded = new Subquery(goal, subgoal.address, negated, true);
    }
    subgoal.postpone();
    call(subgoal.table, target.callee(), lastForwarded, subgoal.tag, target.arguments().in(frame));
  }

  /**
   * @param arguments the binding, and after it the name of the peer to ask
   */
  void call(SubgoalTable caller, Callee callee, Subquery subquery, long tag, Value[] arguments) {
    int level = subquery.address().level();
    Peer from = caller.visit.peer;
    Value name = arguments[arguments.length - 1];
    Peer to = named(name);
    if (to != null && to.id() == from.id()) {
      if (Exports.ownPlan(caller, callee) instanceof Plan plan) {
        SubgoalTable table = caller.visit.table(plan, subquery.negated());
        if (caller.plan.source().isQueryText() && table.discloses(subquery.address())) {
          table.bindingsFromOthers++;
        }
        table.request(
            Exports.admitted(subquery, caller.visit, plan, /* isEntry= */ !subquery.forwarded()),
            tag,
            arguments);
      } else {
        Exports.refuse(level, caller.visit, callee.goal(), Exports.outsider(caller));
      }
      return;
    }
    int node = to == null ? Route.NOWHERE : site.terms.route().nodeOf(to);
    if (to == null) {
      site.outbox.fail(
          level,
          new Missing(
              name.toString(),
              Missing.Reason.UNKNOWN_PEER,
              "a call at " + from.name() + " names it, but it is not in the directory"));
    } else if (node == Route.NOWHERE) {
      site.outbox.fail(level, Missing.unreachable(to));
    } else {
      tupleFor(node, caller.visit, to.id(), level, arguments, 0, arguments.length - 1)
          .call(subquery, from.id(), to.id(), tag, arguments);
    }
  }

  /**
   * Sends one answer towards its return address: by way of the peer that its continuation names, if
   * that can be reached.
   */
  void answer(
      PeerContext from, ReturnAddress address, long tag, Value[] cells, int offset, int width) {
    Continuation continuation = address.continuation();
    if (continuation != null) {
      Value[] answer =
          cells.length == width ? cells : Arrays.copyOfRange(cells, offset, offset + width);
      Peer to = named(continuation.peerIn(answer));
      if (to != null && to.id() == from.id) {
        offer(from, address, continuation, tag, answer);
        return;
      }
      int node = to == null ? Route.NOWHERE : site.terms.route().nodeOf(to);
      if (to != null && node != Route.NOWHERE) {
        tupleFor(node, from, to.id(), address.level(), answer, 0, width)
            .offer(address, to.id(), tag, answer);
        return;
      }
    }
    answer(from, address, address.inbox(), tag, cells, offset, width);
  }

  /** Sends one answer straight to an inbox at its return address. */
  void answer(
      PeerContext from,
      ReturnAddress address,
      long inbox,
      long tag,
      Value[] cells,
      int offset,
      int width) {
    Batch batch =
        isOwn(from, address)
            ? local
            : tupleFor(address.node(), from, address.peer(), address.level(), cells, offset, width);
    batch.answer(inbox, tag, cells, offset, width);
  }

  void edge(PeerContext from, ReturnAddress address, long parent, long child) {
    Batch batch =
        isOwn(from, address)
            ? local
            : tupleFor(address.node(), from, address.peer(), address.level(), Value.NONE, 0, 0);
    batch.edge(address.inbox(), parent, child);
  }

  void complete(PeerContext from, ReturnAddress address, long tag) {
    Batch batch =
        isOwn(from, address)
            ? local
            : batchFor(address.node(), from.id, address.peer(), address.level());
    batch.complete(address.inbox(), tag);
  }

  void receive(int node, byte[] batch) {
    reader.read(batch, new Delivery(node));
  }

  private @Nullable Peer named(Value name) {
    if (!name.equals(lastName)) {
      lastName = name;
      lastNamed = site.directory.peer(name);
    }
    return lastNamed;
  }

  private boolean isOwn(PeerContext from, ReturnAddress address) {
    return address.peer() == from.id && address.node() == site.node;
  }

  /**
   * The batch for one tuple between two peers, which is counted whether or not it leaves this node.
   */
  private Batch tupleFor(
      int node, PeerContext from, int toPeer, int level, Value[] cells, int offset, int width) {
    from.countTuple();
    if (node == site.node) {
      site.outbox.countBytes(cells, offset, width);
    }
    return batchFor(node, from.id, toPeer, level);
  }

  private void offer(
      PeerContext visit,
      ReturnAddress address,
      Continuation continuation,
      long tag,
      Value[] answer) {
    visit.shortcut(address, continuation).offer(tag, answer);
  }

  private Batch batchFor(int node, int fromPeer, int toPeer, int level) {
    site.outbox.countMessage(fromPeer, toPeer);
    return node == site.node ? local : site.outbox.batchFor(node, toPeer, level);
  }

  /** Takes in what one node sent, or what one peer here has for another. */
  private final class Delivery implements Batch {
    private final int sender;
    private final boolean isLocal;

    /**
     * @param sender negative for this node's own traffic
     */
    Delivery(int sender) {
      this.sender = sender;
      this.isLocal = sender < 0;
    }

    @Override
    public void call(Subquery subquery, int callerId, int calleeId, long tag, Value[] binding) {
      Peer caller = site.directory.peer(callerId);
      if (caller == null || callerId == calleeId || !(isLocal || caller.livesOn(sender))) {
        throw new MalformedException("a node spoke for a peer that is not its own");
      }
      int level = subquery.address().level();

      Goal goal = subquery.goal();
      if (goal.evidence() == Evidence.DIRECT
          && (callerId != site.origin.id() || subquery.address().peer() != callerId)) {
        goal = new Goal(goal.relation(), goal.adornment(), Evidence.RELAYED);
      }
      PeerContext visit = site.visit(calleeId, level);
      if (visit == null) {
        return;
      }
      if (Exports.plan(visit, goal, caller) instanceof Plan plan) {
        SubgoalTable table = visit.table(plan, subquery.negated());
        table.bindingsFromOthers++;
        table.request(Exports.admitted(subquery, visit, plan, /* isEntry= */ true), tag, binding);
      } else {
        Exports.refuse(level, visit, goal, caller);
      }
    }

    @Override
    public void offer(ReturnAddress address, int callee, long tag, Value[] answer) {
      if (address.node() != site.originNode()
          || address.peer() != site.origin.id()
          || address.level() != 0) {
        throw new MalformedException("only the origin's own query has a sequel");
      }
      if (site.visit(callee, address.level()) instanceof PeerContext visit) {
        CallRouter.this.offer(visit, address, requireNonNull(address.continuation()), tag, answer);
      }
    }

    @Override
    public void answer(long inbox, long tag, Value[] cells, int from, int width) {
      Inbox target = inbox(inbox);
      if (width != target.width()) {
        throw new MalformedException("an answer of the wrong width");
      }
      site.agenda.spend(1);
      target.answer(tag, cells, from);
    }

    @Override
    public void edge(long inbox, long parent, long child) {
      inbox(inbox).edge(parent, child);
    }

    @Override
    public void complete(long inbox, long tag) {
      inbox(inbox).complete(tag);
    }

    private Inbox inbox(long inbox) {
      long number = inbox - firstInbox;
      if (number < 0 || number >= inboxes.size()) {
        throw new MalformedException("a reply to a call that was never made");
      }
      return inboxes.get((int) number);
    }
  }
}
