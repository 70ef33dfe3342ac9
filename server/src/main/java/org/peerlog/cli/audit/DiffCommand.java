package org.peerlog.cli.audit;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.peer.trust.TrustException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "diff",
    description = "Show what has changed between two audit records.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The rows are the same.",
      "5:They differ, or a record has been changed since it was signed.",
      "3:A record is incomplete, so the comparison may mislead.",
      "2:The files are not records, or have different columns."
    })
public final class DiffCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "OLD", description = "The earlier record.")
  Path oldFile = Path.of("");

  @Parameters(index = "1", paramLabel = "NEW", description = "The later record.")
  Path newFile = Path.of("");

  @Override
  public Integer call() {
    AuditRecord before = AuditRecord.read(oldFile);
    AuditRecord after = AuditRecord.read(newFile);
    if (!isAsSigned(oldFile, before) || !isAsSigned(newFile, after)) {
      return Exit.DIFFERENT;
    }
    List<List<Object>> later = before.comparable(after.columns(), after.rows());
    if (later == null) {
      throw Failure.badInput(
          "the records have different columns: %s and %s"
              .formatted(before.columns(), after.columns()));
    }
    Difference difference = Difference.between(before.rows(), later);
    if (!difference.isEmpty()) {
      difference.print(before.columns());
    }
    Screen.note(
        "%s added, %,d removed.%s"
            .formatted(
                Screen.count(difference.added().size(), "row"),
                difference.removed().size(),
                changedPeers(before, after)));
    Map<String, Long> earlierValues = before.declaredValues();
    Map<String, Long> laterValues = after.declaredValues();
    if (!earlierValues.equals(laterValues)) {
      Screen.note("The declared values have changed.");
      Screen.note(Screen.harmless(oldFile + ":") + Verdicts.values(earlierValues));
      Screen.note(Screen.harmless(newFile + ":") + Verdicts.values(laterValues));
    }
    if (!before.today().equals(after.today())) {
      Screen.note("`today` was %s, and then %s.".formatted(before.today(), after.today()));
    }
    if (!before.question().equals(after.question())
        || !before.parameters().equals(after.parameters())
        || !before.peer().equals(after.peer())) {
      Screen.note("Note: the records are of different queries, or were asked at different peers.");
    }
    if (!before.isComplete() || !after.isComplete()) {
      Screen.note(
          "INCOMPLETE: %s is not a full answer, so a row that it lacks may still have been true."
              .formatted(before.isComplete() ? newFile : oldFile));
      return Exit.INCOMPLETE;
    }
    return difference.isEmpty() ? Exit.OK : Exit.DIFFERENT;
  }

  private static boolean isAsSigned(Path file, AuditRecord record) {
    if (record.signature() == null) {
      Screen.note("Note: %s is not signed, so it could have been changed.".formatted(file));
      return true;
    }
    try {
      var _ = record.checkSignature();
      return true;
    } catch (TrustException e) {
      Screen.note(Screen.harmless("NOT VERIFIED: %s: %s.".formatted(file, e.getMessage())));
      return false;
    }
  }

  private static String changedPeers(AuditRecord before, AuditRecord after) {
    List<String> changed =
        after.versions().entrySet().stream()
            .filter(
                now ->
                    !now.getValue()
                        .equals(before.versions().getOrDefault(now.getKey(), now.getValue())))
            .map(now -> now.getKey())
            .toList();
    return changed.isEmpty()
        ? ""
        : " Peers with writes in between: " + String.join(", ", changed) + ".";
  }
}
