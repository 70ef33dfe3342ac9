package org.peerlog.cli.query;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.cli.input.NameValueOption;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Rows;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Proof;
import org.peerlog.client.Query;
import org.peerlog.client.Values;
import org.peerlog.client.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Asks the query first, so that a row can be picked by any of its columns, at known versions. */
@Command(
    name = "why",
    description = "Show the facts and rules that put a row in an answer.",
    abbreviateSynopsis = true,
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer =
        "  peerlog why --cluster DIR --at acme --row Part=AL-7075 '?- source(\"K-7731\", Part,"
            + " Maker).'")
public final class WhyCommand implements Callable<Integer> {
  private static final int MAX_PROOFS = 5;

  @Mixin QueryOptions options = new QueryOptions();
  @Mixin Target target = new Target();

  @Option(
      names = "--row",
      paramLabel = "COLUMN=VALUE",
      parameterConsumer = NameValueOption.class,
      order = 1,
      description = "Pick the row with this value. Repeat it for more columns.")
  Map<String, String> wanted = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    Source source = options.source(peer);
    Query query = options.query(source.text());
    if (options.form instanceof Form form && form.hasTotals()) {
      // A total has no proof, but each line that goes into it has.
      Query lines = Query.ofForm(query.form() + ".query").with(query.parameters());
      lines =
          lines.within(query.deadline()).asOf(query.versions(), query.epochs()).on(query.today());
      return prove(peer, lines, Verdicts.await(peer, lines), wanted);
    }
    return prove(peer, query, source.send(_ -> Verdicts.await(peer, query)), wanted);
  }

  /** Prints a proof for the first few rows that match. */
  static int prove(PeerClient peer, Query query, Answer answer, Map<String, String> wanted)
      throws IOException {
    Verdict verdict = Verdicts.require(answer.outcome());
    List<List<Object>> rows = matching(answer, wanted);
    if (rows.isEmpty() && !verdict.isComplete()) {
      Screen.note("No such row was found, but the answer is not whole.");
      return Verdicts.report(verdict);
    }
    if (rows.isEmpty()) {
      throw new Failure(Exit.FAILED, "the answer is complete, and has no such row");
    }
    for (List<Object> row : rows.subList(0, Math.min(rows.size(), MAX_PROOFS))) {
      Proof proof = peer.why(query.repeating(verdict), row);
      Screen.say(row.isEmpty() ? "true" : heading(answer.columns(), row));
      ProofTree.print(Screen.OUT, proof);
    }
    if (rows.size() > MAX_PROOFS) {
      Screen.note(
          "That is %d of %d rows. Name more columns to pick one."
              .formatted(MAX_PROOFS, rows.size()));
    }
    return verdict.isComplete() ? Exit.OK : Verdicts.report(verdict);
  }

  private static List<List<Object>> matching(Answer answer, Map<String, String> wanted) {
    Stream<List<Object>> rows = Rows.inOrder(answer).stream();
    for (var condition : wanted.entrySet()) {
      int column = answer.columns().indexOf(condition.getKey());
      if (column < 0) {
        throw Failure.badInput(
            "the answer has no column %s; it has %s"
                .formatted(condition.getKey(), String.join(", ", answer.columns())));
      }
      rows = rows.filter(row -> Values.format(row.get(column)).equals(condition.getValue()));
    }
    return rows.toList();
  }

  private static String heading(List<String> columns, List<Object> row) {
    return IntStream.range(0, row.size())
        .mapToObj(i -> columns.get(i) + " = " + Rows.constant(row.get(i)))
        .collect(joining(", "));
  }
}
