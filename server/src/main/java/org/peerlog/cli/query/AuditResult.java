package org.peerlog.cli.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.peerlog.cli.audit.RecordCounts;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Format;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Verdict;

/**
 * One audit's answer, as the command line shows it.
 *
 * @param rows findings first, then those that are accepted, and then those that pass
 */
public record AuditResult(
    String subject, List<String> columns, List<List<Object>> rows, Verdict verdict) {
  static final String RESULT_COLUMN = "Result";
  private static final List<Object> WORST_FIRST = List.of("finding", "accepted", "pass");

  /** Refuses an answer that judges nothing, which must not be taken for one with no findings. */
  public static AuditResult of(String subject, Answer answer) {
    Verdict verdict = Verdicts.require(answer.outcome());
    int result = answer.columns().indexOf(RESULT_COLUMN);
    if (result < 0 && answer.rows().isEmpty() && !verdict.isComplete()) {
      return new AuditResult(subject, answer.columns(), List.of(), verdict);
    }
    if (result < 0 || (verdict.findings() == null && verdict.isComplete())) {
      throw new Failure(
          Exit.FAILED,
          "this node's form does not judge its rows; see `judge` in its saved-queries.json");
    }
    List<List<Object>> rows =
        Rows.sorted(answer.rows()).stream()
            .sorted(Comparator.comparingInt(row -> WORST_FIRST.indexOf(row.get(result))))
            .toList();
    return new AuditResult(subject, answer.columns(), rows, verdict);
  }

  public long findings() {
    return Objects.requireNonNullElse(verdict.findings(), 0L);
  }

  public long accepted() {
    return verdict.accepted();
  }

  /**
   * The verdict, and then whether the subject passes.
   *
   * @param flaw what a finding's row is, such as "not certified"
   */
  public String describe(String flaw) {
    String outcome;
    if (!verdict.isComplete()) {
      outcome =
          "NO RESULT, since the audit is incomplete. It has "
              + RecordCounts.findingsSoFar(columns, rows);
    } else if (findings() > 0) {
      outcome = "FAILED. FINDINGS: " + Screen.count(findings(), "row") + " " + flaw;
    } else {
      outcome = "passed" + (accepted() > 0 ? ", with " + accepted() + " accepted" : "");
    }
    return "%s\n%s: %s.".formatted(Verdicts.describe(verdict), Screen.harmless(subject), outcome);
  }

  /** An incomplete audit outranks findings, since it may hide more of them. */
  static int exitCode(List<AuditResult> audits) {
    if (audits.stream().anyMatch(audit -> !audit.verdict.isComplete())) {
      return Exit.INCOMPLETE;
    }
    return audits.stream().anyMatch(audit -> audit.findings() > 0) ? Exit.FINDINGS : Exit.OK;
  }

  /**
   * Several audits get a first column that names the product. They make one table or one CSV file,
   * or one line of JSON each, since each has a verdict of its own.
   */
  static void print(List<AuditResult> audits, Format format) throws IOException {
    AuditResult first = audits.getFirst();
    if (audits.size() == 1) {
      format.print(Screen.OUT, first.columns, first.rows, first.verdict);
      return;
    }
    List<String> columns = prepend("Product", first.columns);
    var together = new ArrayList<List<Object>>();
    for (AuditResult audit : audits) {
      List<List<Object>> named =
          audit.rows.stream().map(row -> prepend(audit.subject, row)).toList();
      if (format == Format.JSON) {
        format.print(Screen.OUT, columns, named, audit.verdict);
      } else {
        together.addAll(named);
      }
    }
    if (format != Format.JSON) {
      format.print(Screen.OUT, columns, together, first.verdict);
    }
  }

  private static <T> List<T> prepend(T first, List<T> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }
}
