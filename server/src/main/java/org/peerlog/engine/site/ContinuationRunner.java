package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.DedupSet;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Continuation;
import org.peerlog.plan.Plan;
import org.peerlog.plan.PrefetchHint;
import org.peerlog.store.Lookahead;
import org.peerlog.store.Page;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Value;

/**
 * Takes a query's {@link Continuation} at the peer that it is for. This is only ever an offer:
 * unless the relation is public and its answers will be this peer's own, the first answer goes on
 * to the origin as it would have, and every refusal is met there in the ordinary way.
 */
final class ContinuationRunner {
  private final Site site;
  private final PeerContext visit;
  private final ReturnAddress address;
  private final Continuation continuation;
  private final int kind;

  /** Null if every offer is declined. */
  private final @Nullable SubgoalTable table;

  private @Nullable Relay relay;

  ContinuationRunner(PeerContext visit, ReturnAddress address, Continuation continuation) {
    this.site = visit.site;
    this.visit = visit;
    this.address = address;
    this.continuation = continuation;
    this.kind = site.nextKind();
    Plan plan = visit.planForOutsider(continuation.goal());
    // A goal that forwards is best called from one place, or each caller would walk its recursion
    // anew.
    this.table =
        plan != null && !plan.forwards() && visit.isPublic(plan)
            ? visit.table(plan, LongList.of())
            : null;
  }

  boolean serves(ReturnAddress other) {
    return address.equals(other);
  }

  void offer(long tag, Value[] first) {
    site.agenda.add(new Offer(tag, first));
  }

  private final class Offer extends Task {
    private final long tag;
    private final Value[] first;

    Offer(long tag, Value[] first) {
      super(0);
      this.tag = tag;
      this.first = first;
    }

    @Override
    boolean identify(DedupSet dedupSet) {
      dedupSet.put(kind, tag, first, first.length);
      return true;
    }

    @Override
    void announce(Lookahead lookahead) {
      if (table != null) {
        for (PrefetchHint lead : table.plan.leads()) {
          lookahead.expect(
              visit.snapshot, lead.index(), continuation.arguments().at(lead.column(), first));
        }
      }
    }

    @Override
    void run() {
      take(tag, first);
    }
  }

  private void take(long tag, Value[] first) {
    Page second =
        table != null && table.plan.isSelfContained()
            ? site.spot.answers(
                visit,
                table.plan,
                table.plan.newFrame(
                    visit.name, site.terms.today(), continuation.arguments(), first))
            : null;
    if (table == null || (second == null && continuation.negated())) {
      site.router.answer(visit, address, address.inbox(), tag, first, 0, first.length);
      return;
    }
    table.bindingsFromOthers += table.discloses(address) ? 1 : 0;
    if (second == null) {
      if (relay == null) {
        relay = new Relay(table);
      }
      relay.call(tag, first, continuation.arguments().in(first));
    } else if (!continuation.negated()) {
      for (int row = 0; row < second.rows(); row++) {
        send(table, tag, first, second.cells(), row * table.plan.answerWidth());
      }
    } else if (second.rows() == 0) {
      send(table, tag, first, Value.NONE, 0);
    }
  }

  private void send(SubgoalTable from, long tag, Value[] first, Value[] cells, int offset) {
    var both = new Value[first.length + from.plan.answerWidth()];
    for (int i = 0; i < both.length; i++) {
      both[i] = i < first.length ? first[i] : cells[offset + i - first.length];
    }
    from.tuplesToOthers += from.discloses(address) ? 1 : 0;
    site.router.answer(visit, address, address.continuationInbox(), tag, both, 0, both.length);
  }

  /** For answers that come later, as when this peer has to ask a certifier. */
  private final class Relay implements Inbox {
    private final SubgoalTable callee;
    private final Subquery subquery;
    private final List<Value[]> firsts = new ArrayList<>();
    private final LongList tags = new LongArrayList();

    Relay(SubgoalTable callee) {
      this.callee = callee;
      var here =
          new ReturnAddress(site.node, visit.id, site.router.register(this), 0, false, false, null);
      this.subquery = new Subquery(continuation.goal(), here, LongList.of(), false);
    }

    void call(long tag, Value[] first, Value[] binding) {
      firsts.add(first);
      tags.add(tag);
      callee.request(subquery, firsts.size() - 1, binding);
    }

    @Override
    public int width() {
      return continuation.goal().answerWidth();
    }

    @Override
    public void answer(long call, Value[] cells, int from) {
      if (call < 0 || call >= firsts.size()) {
        throw new MalformedException("an answer to a binding that was never sent");
      }
      send(callee, tags.getLong((int) call), firsts.get((int) call), cells, from);
    }
  }
}
