package org.peerlog.cli.query;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;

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
        if (parameters.size() != words.size() - 1) {
          throw Failure.badInput("this form is asked as:" + usage(saved));
        }
        Map<String, String> values = new HashMap<>();
        for (int i = 0; i < parameters.size(); i++) {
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

  /** A sentence on the rows that need attention, or on there being no rows; null if neither. */
  @Nullable String findings(Answer answer, boolean isComplete) {
    if (hasTotals()) {
      long lacking = answer.rows().stream().filter(row -> row.getLast() instanceof String).count();
      if (lacking > 0 || !isComplete) {
        return isComplete
            ? "NO TOTAL for " + Screen.count(lacking, "part") + ". Their rows say why."
            : "No totals are shown, since a missing line could change any of them.";
      }
    }
    if (saved.has("recall") && !answer.rows().isEmpty()) {
      // The first row is the part itself.
      List<String> covered = Verdicts.require(answer.outcome()).covers();
      return "FINDINGS: %s%s affected. This covers the products of %s."
          .formatted(
              isComplete ? "" : "at least ",
              Screen.count(answer.rows().size() - 1, "row"),
              covered.isEmpty() ? "nobody" : String.join(", ", covered));
    }
    JsonNode flag = saved.path("flag");
    int column = answer.columns().indexOf(flag.path("column").asText());
    long flagged =
        column < 0 ? 0 : answer.rows().stream().filter(row -> flags(flag, row.get(column))).count();
    boolean flagsAll = !flag.has("equals") && !flag.has("except");
    if (!flagsAll && Verdicts.require(answer.outcome()).findings() instanceof Long judged) {
      flagged = judged;
    }
    if (flagged > 0) {
      return "FINDINGS: %s%s %s."
          .formatted(
              isComplete ? "" : "at least ",
              Screen.count(flagged, "row"),
              flag.path("label").asText(flag.path("equals").asText("flagged")));
    }
    return isComplete && answer.rows().isEmpty() && !answer.columns().isEmpty()
        ? "No rows: " + saved.path("empty").asText("check what you typed") + "."
        : null;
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
            .map(parameter -> " <" + parameter.path("name").asText() + ">")
            .collect(joining());
    return "\n  --form %s%s\n      %s"
        .formatted(
            saved.path("id").asText(),
            parameters,
            saved.path("description").asText(saved.path("title").asText()));
  }
}
