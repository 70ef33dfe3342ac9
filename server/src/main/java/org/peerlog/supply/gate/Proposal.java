package org.peerlog.supply.gate;

import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.LocalQueries;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.bills.Edits;

/** One attempt at a write, as the checks see it: the peer as it is, and as it would be. */
final class Proposal implements AutoCloseable {
  final LoadRequest request;
  final Comparison staged;
  final Date today = Date.of(LocalDate.now(ZoneOffset.UTC));
  final PeerState before;
  final PeerState after;

  /** What the node writes beside it. The checks add to this, and do not see it. */
  final Edits history;

  final TouchedParts touched = new TouchedParts(this);
  final DerivedLines derivedLines;
  private final LocalQueries queries;

  Proposal(LoadRequest request, Comparison staged, Program rules, Edits history) {
    this.history = history;
    this.request = request;
    this.staged = staged;
    queries = new LocalQueries(request.directory(), request.peer(), today, request.memory());
    before = new PeerState(request, staged.snapshotBefore(), queries);
    after = new PeerState(request, staged.snapshotAfter(rules), queries);
    derivedLines = new DerivedLines(this);
  }

  boolean changesRules() {
    return !before.rules().equals(after.rules());
  }

  /** Where the write adds a row that starts with this value, in the first such relation. */
  @Nullable Origin originOf(Value first, String... relations) {
    for (String relation : relations) {
      if (staged.changes(relation)
          && after.find(relation, 0, first, _ -> true) instanceof StagedRow row
          && row.origin() != null) {
        return row.origin();
      }
    }
    return null;
  }

  /** None under earlier rules, where a relation of that name is the member's own. */
  RowCursor addedComingLines() {
    return after.hasRules("bill_changes")
        ? staged.added(StandardTables.COMING_LINE)
        : RowCursor.empty();
  }

  /** See {@link LoadRequest#quote}. */
  Object quote(Object stored) {
    return request.quote(stored, null);
  }

  Object quote(Object value, @Nullable Origin ofItsRow) {
    return request.quote(value, ofItsRow);
  }

  @Override
  public void close() {
    queries.close();
  }
}
