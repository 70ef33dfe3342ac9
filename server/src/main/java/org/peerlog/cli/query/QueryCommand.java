package org.peerlog.cli.query;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.audit.AuditRecord;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Format;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints nothing until the verdict has come, so a pipe never gets the rows of a failed query. */
@Command(
    name = "query",
    description = "Ask a peer a question.",
    abbreviateSynopsis = true,
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The answer is complete. It may have findings: only `peerlog audit` fails on those.",
      "3:It is incomplete: its rows are true, but some may be missing.",
      "6:It is complete, but `quantities` has no total for some part.",
      "4:The consortium is busy. Ask again.",
      "2:The query or the arguments are not valid.",
      "1:Anything else."
    },
    footerHeading = "%nExample:%n",
    footer =
        "  peerlog query --cluster demo-cluster --at acme '?- source(\"K-7731\", Part, Maker).'")
public final class QueryCommand implements Callable<Integer> {
  /** A query that asks each part's maker for its status is easily mistaken for the audit. */
  private static final Pattern MAKERS_STATUS = Pattern.compile("\\bstatus\\s*@\\s*[A-Z_]");

  @Mixin QueryOptions options = new QueryOptions();
  @Mixin Target target = new Target();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      order = 1,
      description = "One of ${COMPLETION-CANDIDATES}. Default: table on a terminal, csv in a pipe.")
  Format format = Format.suitable();

  @Option(
      names = "--record",
      paramLabel = "FILE",
      order = 2,
      description = "Also save a signed record, for `peerlog verify` and `peerlog report`.")
  @Nullable Path record;

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    Source source = options.source(peer);
    Query plain = options.query(source.text());
    Query query = record == null ? plain : plain.signed();
    Answer answer = source.send(_ -> Verdicts.await(peer, query));
    Verdict verdict = Verdicts.require(answer.outcome());
    if (record != null) {
      AuditRecord.of(peer.peer(), query, answer).write(record);
    }
    Form form = options.form;
    format.print(Screen.OUT, answer.columns(), Rows.inOrder(answer), verdict);
    int code = Verdicts.report(verdict);
    if (form != null && form.findings(answer, verdict.isComplete()) instanceof String findings) {
      Screen.note(Screen.harmless(findings));
      return verdict.isComplete() && form.lackingTotals(answer) > 0 ? Exit.FINDINGS : code;
    }
    if (form == null && MAKERS_STATUS.matcher(source.text()).find()) {
      Screen.note(
          "This is not an audit: `status` is each maker's own word, and parts may lack a row. Use"
              + " `peerlog audit PART`, or --form upstream PART.");
    }
    return code;
  }
}
