package org.peerlog.datalog.engine.evaluation;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.plan.Plan;

/**
 * What an auditor's text reads from the peer that it was sent to, for the disclosure log. Such
 * reads cross no border between peers, and most pass through no table that could count them.
 */
public final class OwnReads {
  private final Map<String, Read> totals = new LinkedHashMap<>();
  private final LongSet inboxes = new LongOpenHashSet();

  public record Read(String relation, long bindings, long tuples) {
    private Read plus(Read other) {
      return new Read(relation, bindings + other.bindings, tuples + other.tuples);
    }
  }

  /** Notes the inbox of a call that this plan makes. */
  public void noteInbox(Plan caller, long inbox) {
    if (caller.source().isQueryText()) {
      inboxes.add(inbox);
    }
  }

  /** Whether this plan's answers are the peer's own, and that inbox is the auditor's text's. */
  public boolean covers(Plan answering, long inbox) {
    return !answering.source().isQueryText() && inboxes.contains(inbox);
  }

  /** One for each relation that was read without a table. */
  public Collection<Read> totals() {
    return totals.values();
  }

  /** Counts from zero again. The relations stay listed. */
  public void logged() {
    totals.replaceAll((relation, _) -> new Read(relation, 0, 0));
  }

  void add(List<Read> reads) {
    for (Read read : reads) {
      totals.merge(read.relation, read, Read::plus);
    }
  }
}
