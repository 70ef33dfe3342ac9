package org.peerlog.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a {@link Load} changed, or would change.
 *
 * @param version the new one; of a dry run, the one that the rows were compared with
 * @param installedRules whether the peer was new, and has been given the standard rules
 * @param warnings the first few
 */
public record LoadReport(
    long version,
    boolean dryRun,
    boolean installedRules,
    long rows,
    long added,
    long removed,
    Map<String, Relation> relations,
    List<Note> warnings,
    long moreWarnings) {

  /** The samples have a few rows of {@link Values}. */
  public record Relation(
      long rows,
      long added,
      long removed,
      List<List<Object>> sampleAdded,
      List<List<Object>> sampleRemoved) {}

  /**
   * @param source empty if it is about no one section
   * @param line 0 if it is about no one line
   */
  public record Note(String source, long line, String message) {}

  static LoadReport of(long version, JsonNode reply) {
    Map<String, Relation> relations = new LinkedHashMap<>();
    reply.path("relations").forEachEntry((name, each) -> relations.put(name, relation(each)));
    return new LoadReport(
        version,
        reply.path("dry_run").asBoolean(),
        reply.path("installed_rules").asBoolean(),
        reply.path("rows").asLong(),
        reply.path("added").asLong(),
        reply.path("removed").asLong(),
        relations,
        notes(reply.path("warnings")),
        reply.path("more_warnings").asLong());
  }

  private static Relation relation(JsonNode json) {
    return new Relation(
        json.path("rows").asLong(),
        json.path("added").asLong(),
        json.path("removed").asLong(),
        sample(json.path("sample_added")),
        sample(json.path("sample_removed")));
  }

  private static List<List<Object>> sample(JsonNode rows) {
    return rows.valueStream().map(row -> row.valueStream().map(Values::of).toList()).toList();
  }

  static List<Note> notes(JsonNode list) {
    return list.valueStream()
        .map(
            note ->
                new Note(
                    note.path("source").asText(),
                    note.path("line").asLong(),
                    note.path("message").asText()))
        .toList();
  }
}
