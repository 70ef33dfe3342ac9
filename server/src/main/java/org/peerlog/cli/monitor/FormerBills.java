package org.peerlog.cli.monitor;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;

/**
 * Asks makers which parts had a bill when earlier audits read them.
 *
 * @param versions by member, those that the audits read
 * @param day that of the last audit, since a maker's rules may end a bill by the date
 */
record FormerBills(Map<String, List<Long>> versions, @Nullable LocalDate day, Asker asker) {
  /** Even the longest names then fit in one query. */
  private static final int PARTS_PER_QUERY = 100;

  private static final Set<String> TEMPORARY_FAULTS = Set.of("unreachable", "deadline");

  interface Asker {
    Answer ask(Query query) throws IOException, InterruptedException;
  }

  /** The keys of the rows whose parts had one, or whose makers can no longer say. */
  Set<List<String>> among(List<PortfolioRow> rows) throws IOException, InterruptedException {
    Set<List<String>> found = new HashSet<>();
    for (var made : rows.stream().collect(groupingBy(PortfolioRow::maker)).entrySet()) {
      for (List<PortfolioRow> some :
          made.getValue().stream().gather(Gatherers.windowFixed(PARTS_PER_QUERY)).toList()) {
        for (long version : versions.getOrDefault(made.getKey(), List.of())) {
          withBills(some, made.getKey(), version).forEach(row -> found.add(row.key()));
        }
      }
    }
    return found;
  }

  private List<PortfolioRow> withBills(List<PortfolioRow> rows, String maker, long version)
      throws IOException, InterruptedException {
    var text = new StringBuilder();
    Map<String, Object> parameters = new HashMap<>(Map.of("maker", maker));
    for (int i = 0; i < rows.size(); i++) {
      text.append("monitored_part($part").append(i).append(").\n");
      parameters.put("part" + i, rows.get(i).part());
    }
    text.append("?- monitored_part(Part), Maker = $maker, component@Maker(Part, _, _, _, _).");
    Answer answer =
        asker.ask(Query.of(text.toString()).with(parameters).asOf(Map.of(maker, version)).on(day));
    Verdict verdict = Verdicts.require(answer.outcome());
    if (verdict.missing().stream().anyMatch(each -> TEMPORARY_FAULTS.contains(each.reason()))) {
      throw new IOException(maker + " could not be asked about its earlier bills");
    }
    List<Object> parts = answer.rows().stream().map(List::getFirst).toList();
    return rows.stream()
        .filter(row -> !verdict.isComplete() || parts.contains(row.part()))
        .toList();
  }
}
