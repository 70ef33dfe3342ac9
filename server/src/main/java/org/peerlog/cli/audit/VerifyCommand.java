package org.peerlog.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = "Ask an audit record's query again at its versions, and compare.",
    abbreviateSynopsis = true,
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The record is complete, and the peers give exactly its rows.",
      "5:They don't, or the record does not match its digest.",
      "3:The record is incomplete, or the peers can't all answer now.",
      "4, 2, 1:As for `query`."
    })
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RECORD", description = "From `query --record`, or from the console.")
  Path file = Path.of("");

  @Option(names = "--deadline", paramLabel = "TIME", order = 1, description = "Default: 30s.")
  Duration deadline = Query.DEFAULT_DEADLINE;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    AuditRecord record = AuditRecord.read(file);
    PeerClient peer = target.connectTo(record.peer());
    Query query = Query.of(record.query()).asOf(record.versions()).within(deadline);
    Answer answer = new Source("query", record.query()).send(_ -> peer.ask(query));
    Verdict verdict = Verdicts.require(answer.outcome());
    if (!verdict.missing().isEmpty()) {
      Screen.say("NOT VERIFIED: the query can't be answered in full now.");
      return Verdicts.report(verdict);
    }
    if (!answer.columns().equals(record.columns())) {
      Screen.say(
          "DIFFERENT: the query's columns are " + answer.columns() + ", unlike the record's.");
      return Exit.DIFFERENT;
    }
    Difference difference = Difference.between(record.rows(), answer.rows());
    return record.isComplete()
        ? judgeComplete(record, difference, verdict)
        : judgeIncomplete(record, difference);
  }

  private static int judgeComplete(AuditRecord record, Difference difference, Verdict verdict) {
    if (!difference.isEmpty()) {
      Screen.say(
          "DIFFERENT: rows marked - are only in the record, and + only in the peers' answer.");
      difference.print(record.columns());
      return Exit.DIFFERENT;
    }
    Screen.say(
        "Verified: at the record's versions, the peers give exactly its %s.\n%s"
            .formatted(Screen.count(record.rows().size(), "row"), record.digest()));
    var unpinned = new TreeSet<>(verdict.versions().keySet());
    unpinned.removeAll(record.versions().keySet());
    if (!unpinned.isEmpty()) {
      Screen.note("The record has no version for " + unpinned + ", so their latest was used.");
    }
    return Exit.OK;
  }

  private static int judgeIncomplete(AuditRecord record, Difference difference) {
    if (!difference.removed().isEmpty()) {
      Screen.say(
          "DIFFERENT: the record is incomplete, and these of its rows are not in the full answer.");
      new Difference(difference.removed(), List.of()).print(record.columns());
      return Exit.DIFFERENT;
    }
    Screen.say(
        "INCOMPLETE: every row in the record is true, but it was not a full audit. The full answer has %d more."
            .formatted(difference.added().size()));
    return Exit.INCOMPLETE;
  }
}
