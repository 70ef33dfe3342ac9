package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Takes rows that stand for both an offer and a tail call to the same peer. In a crawl, the row
 * {@code (news, bob)} asks bob both for the title of that page and for its links. It is shipped and
 * checked for being a repeat once, which nearly halves the work for each page.
 */
public final class FusedSubquery implements Subquery {
  private final Subquery offer;
  private final QueuedSubquery call;
  private final Row ownName;
  private final int bindingWidth;
  private final Row view = new Row();

  public FusedSubquery(Subquery offer, QueuedSubquery call) {
    this.offer = offer;
    this.call = call;
    ownName = Row.of(call.evaluator.peer().name());
    bindingWidth = call.table.plan().bindingWidth();
  }

  /**
   * @param row the call's binding, and then this peer's name
   */
  @Override
  public void add(long tag, Row row) {
    if (!view.wrap(row).dropFirst(bindingWidth).equals(ownName)) {
      throw new MalformedException("an offer to a peer that its row does not name");
    }
    Row binding = view.wrap(row.bytes(), row.from(), view.from());
    if (!(offer instanceof ContinuedSubquery continued
        && call instanceof ForwardedSubquery
        && call.header.addressNumber() == continued.header.addressNumber())) {
      offer.add(tag, row);
      call.add(tag, binding);
      return;
    }
    int kept = call.keep(tag, binding, row);
    if (RowSet.isNew(kept)) {
      continued.enqueue(tag, kept);
      call.enqueue(tag, kept);
    } else if (call.context.keptRow(kept).length() == binding.length()) {
      offer.add(tag, row); // The binding came earlier by itself, as a loop's first subgoal does.
    }
  }

  @Override
  public void countRequest() {
    call.countRequest();
  }
}
