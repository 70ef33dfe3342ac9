package org.peerlog.http.load;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.evaluation.LocalQueries;
import org.peerlog.feed.SectionOptions;
import org.peerlog.language.Program;
import org.peerlog.memory.Fuel;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.RowCursor;
import org.peerlog.store.load.Section;
import org.peerlog.store.load.StagedRow;
import org.peerlog.value.Date;
import org.peerlog.value.Value;

/** One attempt at a write, as the checks see it: the peer as it is, and as it would be. */
final class Proposal implements AutoCloseable {
  private static final long PAIR_BYTES = 256;

  final LoadRequest request;
  final Comparison staged;
  final Date today = Date.of(LocalDate.now(ZoneOffset.UTC));
  final PeerState before;
  final PeerState after;
  private final LocalQueries queries;
  private final Map<Value, List<Value>> makersNumbers = new TreeMap<>();

  Proposal(LoadRequest request, Comparison staged, Program rules) {
    this.request = request;
    this.staged = staged;
    queries =
        new LocalQueries(
            request.directory(), request.call().peer(), today, request.call().exchange().memory());
    before = new PeerState(request, staged.snapshotBefore(), queries);
    after = new PeerState(request, staged.snapshotAfter(rules), queries);
    for (Section section : request.sections()) {
      String[] pairs =
          section.options().getOrDefault(SectionOptions.RENUMBERED, "").split("\t", -1);
      for (int i = 1; i < pairs.length; i += 2) {
        Fuel.spend(1, PAIR_BYTES + pairs[i - 1].length() + pairs[i].length());
        makersNumbers
            .computeIfAbsent(Value.of(pairs[i - 1]), _ -> new ArrayList<>())
            .add(Value.of(pairs[i]));
      }
    }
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

  /** A line that buys the part under another number, as the upload's table of parts has it. */
  @Nullable StagedRow renumberedPurchase(Value number) {
    for (Value other : makersNumbers.getOrDefault(number, List.of())) {
      if (after.find(
              StandardTables.BOM,
              1,
              other,
              line -> !line.row()[2].equals(request.self()) && !line.row()[0].equals(number))
          instanceof StagedRow line) {
        return line;
      }
    }
    return null;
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
