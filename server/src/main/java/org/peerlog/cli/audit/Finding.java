package org.peerlog.cli.audit;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Verdict;

/**
 * What asking a record's query again has shown. It is a success only if both the record and the new
 * answer are complete and have the same rows.
 */
record Finding(int exitCode, String message, Difference difference) {
  /** As much as a wrong time zone can put between the asker's clock and this one. */
  private static final Duration MOST_CLOCK_ERROR = Duration.ofDays(1);

  /** The word itself, and not a relation of that name. */
  private static final Pattern LIMIT =
      Pattern.compile("(?<![A-Za-z_])limit(?:(?!\\s*[\\w(@])|\\s+\\d)");

  private Finding(int exitCode, String message) {
    this(exitCode, message, new Difference(List.of(), List.of()));
  }

  static Finding of(AuditRecord record, Answer again) {
    Verdict verdict = Verdicts.require(again.outcome());
    if (!verdict.isComplete()) {
      return new Finding(
          Exit.INCOMPLETE,
          "NOT VERIFIED: the query can't be answered in full now.\n" + Verdicts.describe(verdict));
    }
    if (!again.columns().equals(record.columns())) {
      return new Finding(Exit.DIFFERENT, "DIFFERENT: the record's columns are not its query's.");
    }
    Difference difference = Difference.between(record.rows(), again.rows());
    boolean mayBeCutShort = verdict.isOrdered() && LIMIT.matcher(record.query()).find();
    if (!record.isComplete() && (record.form() != null || mayBeCutShort)) {
      // Such rows need not be in the full answer. In a form, evidence that did not come is a
      // finding. Under a limit, rows that did not come may be the first.
      return new Finding(
          Exit.INCOMPLETE,
          "INCOMPLETE: the record was not a full audit. Rows marked - are only in it, and + only in"
              + " the full one.",
          difference);
    }
    return record.isComplete() ? ofComplete(record, difference, verdict) : ofIncomplete(difference);
  }

  /**
   * This success, unless the record's versions had been replaced by its date, and with them its
   * rows. Only rows count, so that a clock which is a little off discredits no honest record.
   */
  Finding checkDate(AuditRecord record, Answer atItsDate, Instant now) {
    if (record.date().isAfter(now.plus(MOST_CLOCK_ERROR))) {
      return new Finding(
          Exit.DIFFERENT,
          "DIFFERENT: the record is dated %s, which by this machine's clock is yet to come."
              .formatted(Screen.harmless(record.askedAt())));
    }
    Verdict verdict = Verdicts.require(atItsDate.outcome());
    if (!verdict.isComplete()) {
      return new Finding(
          Exit.INCOMPLETE,
          "NOT VERIFIED: the record's date can't be checked now.\n" + Verdicts.describe(verdict));
    }
    Difference since = Difference.between(record.rows(), atItsDate.rows());
    return since.isEmpty()
        ? this
        : new Finding(
            Exit.DIFFERENT,
            ("DIFFERENT: the record is dated %s, but by the peers' clocks its versions had been"
                    + " replaced by then. Rows marked - are only in the record, and + only in the"
                    + " answer at its date.")
                .formatted(Screen.harmless(record.askedAt())),
            since);
  }

  private static Finding ofComplete(AuditRecord record, Difference difference, Verdict verdict) {
    if (!difference.isEmpty()) {
      return new Finding(
          Exit.DIFFERENT,
          "DIFFERENT: rows marked - are only in the record, and + only in the peers' answer.",
          difference);
    }
    var unpinned = new TreeSet<>(verdict.versions().keySet());
    unpinned.removeAll(record.versions().keySet());
    return new Finding(
        Exit.OK,
        "Verified: at the record's versions, the peers give exactly its %s.\n%s%s"
            .formatted(
                Screen.count(record.rows().size(), "row"),
                record.digest(),
                unpinned.isEmpty()
                    ? ""
                    : "\nIt has no version for " + unpinned + ", so their latest was used."));
  }

  private static Finding ofIncomplete(Difference difference) {
    if (!difference.removed().isEmpty()) {
      return new Finding(
          Exit.DIFFERENT,
          "DIFFERENT: the record is incomplete, and these of its rows are not in the full answer.",
          new Difference(difference.removed(), List.of()));
    }
    return new Finding(
        Exit.INCOMPLETE,
        "INCOMPLETE: the record's rows are true, but it was not a full audit. The full answer has %d more."
            .formatted(difference.added().size()));
  }
}
