package org.peerlog.cli.query;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.audit.RecordCounts;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;
import org.peerlog.supply.form.Findings;

/** One of a node's forms, with a value for each of its parameters. The node works out its rows. */
record Form(JsonNode saved, Map<String, String> values) {
  /**
   * @param words the form's id, and then the values in the order of its parameters
   */
  static Form fill(PeerClient peer, List<String> words) throws IOException {
    List<JsonNode> all = peer.get("/saved-queries").path("queries").valueStream().toList();
    for (JsonNode saved : all) {
      JsonNode parameters = saved.path("parameters");
      if (saved.path("id").asText().equals(words.getFirst())) {
        long needed =
            parameters.valueStream().filter(each -> !each.path("optional").asBoolean()).count();
        if (words.size() - 1 < needed || words.size() - 1 > parameters.size()) {
          throw Failure.badInput("this form is asked as:" + usage(saved));
        }
        Map<String, String> values = new HashMap<>();
        for (int i = 0; i < words.size() - 1; i++) {
          values.put(parameters.get(i).path("name").asText(), words.get(i + 1));
        }
        return new Form(saved, values);
      }
    }
    throw Failure.badInput(
        "there is no form '%s' at %s. It has:%s"
            .formatted(
                words.getFirst(), peer.peer(), all.stream().map(Form::usage).collect(joining())));
  }

  Query query() {
    return Query.ofForm(saved.path("id").asText()).with(values);
  }

  /** Whether its rows end in totals. A text in place of one says why there is none. */
  boolean hasTotals() {
    return saved.has("totals");
  }

  long lackingTotals(Answer answer) {
    return hasTotals()
        ? answer.rows().stream().filter(row -> row.getLast() instanceof String).count()
        : 0;
  }

  /** A sentence on the rows that need attention, or on there being no rows; null if neither. */
  @Nullable String findings(Answer answer, boolean isComplete) {
    Verdict verdict = Verdicts.require(answer.outcome());
    if (hasTotals()) {
      long lacking = lackingTotals(answer);
      if (lacking > 0 || !isComplete) {
        return isComplete
            ? "NO TOTAL for " + Screen.count(lacking, "part") + ". Their rows say why."
            : "No totals are shown, since a missing line could change any of them.";
      }
    }
    JsonNode flag = saved.path("flag");
    long rows = verdict.findings() instanceof Long judged ? judged : flagged(flag, answer);
    long findings =
        isComplete || verdict.findings() == null
            ? rows
            : RecordCounts.settledFindings(answer.columns(), answer.rows());
    String atLeast = isComplete ? "" : "at least ";
    var words = new StringJoiner(" ");
    if (findings > 0 && saved.has("recall")) {
      words.add(
          "FINDINGS: %s%,d%s the part itself and %s affected. This covers the products of %s."
              .formatted(
                  atLeast,
                  findings,
                  findings == rows ? "," : ", of %,d so far:".formatted(rows),
                  Screen.count(rows - 1, "row"),
                  verdict.covers().isEmpty() ? "nobody" : String.join(", ", verdict.covers())));
    } else if (findings > 0) {
      String label = flag.path("label").asText(flag.path("equals").asText("flagged"));
      words.add("FINDINGS: %s%s %s.".formatted(atLeast, Screen.count(findings, "row"), label));
    }
    long expiring = expiring(verdict, answer, rows);
    if (expiring > 0) {
      words.add("EXPIRING: %s%s, good today.".formatted(atLeast, Screen.count(expiring, "row")));
    }
    if (words.length() > 0) {
      return words.toString();
    }
    return isComplete && answer.rows().isEmpty() && !answer.columns().isEmpty()
        ? "No rows: " + saved.path("empty").asText("check what you typed") + "."
        : null;
  }

  /** A node of 0.2.0 gives no count. Each of its rows that looks ahead is a finding, or expires. */
  private static long expiring(Verdict verdict, Answer answer, long findings) {
    if (verdict.expiring() instanceof Long counted) {
      return counted;
    }
    return verdict.findings() != null && answer.columns().contains(Findings.DAYS_LEFT)
        ? answer.rows().size() - findings
        : 0;
  }

  /** For an operator's own form, whose rows the node does not judge. */
  private static long flagged(JsonNode flag, Answer answer) {
    int column = answer.columns().indexOf(flag.path("column").asText());
    return column < 0
        ? 0
        : answer.rows().stream().filter(row -> flags(flag, row.get(column))).count();
  }

  private static boolean flags(JsonNode flag, Object value) {
    String text = value.toString();
    return flag.has("equals")
        ? text.equals(flag.get("equals").asText())
        : !flag.has("except") || !text.equals(flag.get("except").asText());
  }

  private static String usage(JsonNode saved) {
    String parameters =
        saved
            .path("parameters")
            .valueStream()
            .map(
                parameter ->
                    (parameter.path("optional").asBoolean() ? " [%s]" : " <%s>")
                        .formatted(parameter.path("name").asText()))
            .collect(joining());
    return "\n  --form %s%s\n      %s"
        .formatted(
            saved.path("id").asText(),
            parameters,
            saved.path("description").asText(saved.path("title").asText()));
  }
}
