package org.peerlog.cli.query;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;

/**
 * One of a node's saved queries, with a value for each of its parameters. The console reads the
 * same definitions; docs/console.md describes their fields.
 */
record Form(JsonNode saved, Map<String, String> values) {
  private static final Pattern STRING_COMMENT_OR_PARAMETER =
      Pattern.compile("\"(?:[^\"\\\\]|\\\\.)*+\"|%.*|\\$(\\w+)");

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

  /** Each value becomes a constant, so nothing that is typed can change the query's shape. */
  String query(PeerClient peer) throws IOException {
    String template = saved.path("query").asText();
    Map<String, String> constants = new HashMap<>();
    if (template.contains("$members")) {
      constants.put(
          "members",
          peer.members().stream()
              .map(name -> "is_member(" + TextNode.valueOf(name) + ").")
              .collect(joining(" ")));
    }
    for (JsonNode parameter : saved.path("parameters")) {
      constants.put(parameter.path("name").asText(), constant(parameter));
    }
    return STRING_COMMENT_OR_PARAMETER
        .matcher(template)
        .replaceAll(
            found ->
                Matcher.quoteReplacement(constants.getOrDefault(found.group(1), found.group())));
  }

  /** The part whose needs are to be added up, if this form's rows are lines of bills. */
  @Nullable String totalsRoot() {
    return values.get(saved.path("totals").path("root").asText());
  }

  /** A sentence on the rows that need attention, or on there being no rows; null if neither. */
  @Nullable String findings(Answer answer, boolean isComplete) {
    JsonNode flag = saved.path("flag");
    int column = answer.columns().indexOf(flag.path("column").asText());
    long flagged =
        column < 0 ? 0 : answer.rows().stream().filter(row -> flags(flag, row.get(column))).count();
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

  private String constant(JsonNode parameter) {
    String name = parameter.path("name").asText();
    String value = values.getOrDefault(name, "");
    if (!parameter.path("type").asText().equals("int")) {
      return TextNode.valueOf(value).toString();
    }
    if (!value.matches("-?[0-9]+")) {
      throw Failure.badInput("%s must be a whole number, not '%s'".formatted(name, value));
    }
    return value;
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
