package org.peerlog.cli.audit;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Screen;
import org.peerlog.supply.form.Findings;
import org.peerlog.supply.form.Result;

/** What a record comes to. Only a complete audit with no findings is a pass. */
record Conclusion(Kind kind, String sentence) {
  private static final Set<String> AUDITS =
      Set.of("upstream", "portfolio", "products", "recalls", "screen");

  enum Kind {
    PASSED,
    FINDINGS,
    INCOMPLETE,
    UNJUDGED
  }

  static Conclusion of(AuditRecord record) {
    if (isJudged(record) && !record.isComplete()) {
      String found = RecordCounts.findingsSoFar(record.columns(), record.rows());
      return new Conclusion(
          Kind.INCOMPLETE, "INCOMPLETE, so there is no result. It has " + found + ".");
    }
    return of(record, RecordCounts.of(record));
  }

  /** It counts findings that are in doubt too, as the first two layouts of a report do. */
  static Conclusion of(AuditRecord record, RecordCounts counted) {
    String counts = isJudged(record) ? words(counted) : Screen.count(record.rows().size(), "row");
    if (!record.isComplete()) {
      return new Conclusion(
          Kind.INCOMPLETE, "INCOMPLETE, so there is no result. It has " + counts + " so far.");
    }
    if (counted.findings() > 0 || counted.expiring() > 0) {
      return new Conclusion(Kind.FINDINGS, "NOT PASSED: it has " + counts + ".");
    }
    return isJudged(record) && AUDITS.contains(record.form())
        ? new Conclusion(Kind.PASSED, "Passed: it is complete, with " + counts + ".")
        : new Conclusion(
            Kind.UNJUDGED,
            "Complete, with " + counts + ". It is not an audit, and passes nothing.");
  }

  /** Whose products a recall has looked through. Null for any other answer. */
  static @Nullable String cover(AuditRecord record) {
    int column = record.columns().indexOf(Findings.COVERS);
    if (column < 0 || !isJudged(record)) {
      return "where-used".equals(record.form())
          ? "only the products of %s, and of members that share theirs with it"
              .formatted(record.peer())
          : null;
    }
    String members =
        record.rows().stream().map(row -> row.get(column).toString()).collect(joining());
    return "only the products of " + (members.isEmpty() ? "nobody" : members);
  }

  private static String words(RecordCounts counts) {
    String findings =
        counts.findings() == 0 ? "no findings" : Screen.count(counts.findings(), "finding");
    if (counts.expiring() > 0) {
      return (counts.findings() == 0 ? "" : findings + ", and ")
          + "%,d expiring".formatted(counts.expiring());
    }
    return findings
        + (counts.accepted() == 0 ? "" : ", and %,d accepted".formatted(counts.accepted()));
  }

  /**
   * Any query may call a column {@code Result}, but only in a form is that the node's judgement.
   */
  static boolean isJudged(AuditRecord record) {
    return record.form() != null && record.columns().contains("Result");
  }

  static List<List<Object>> rowsWith(AuditRecord record, String result) {
    int column = record.columns().indexOf("Result");
    return isJudged(record)
        ? record.rows().stream()
            .filter(row -> Result.countOf(row.get(column)).equals(result))
            .toList()
        : List.of();
  }
}
