package org.peerlog.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last line of an answer.
 *
 * @param versions of every peer that took part; see {@link Query#repeating}
 * @param json the line as it came, for the fields that this record leaves out
 */
public record Verdict(
    List<Missing> missing, Map<String, Long> versions, Stats stats, JsonNode json) {
  /** A peer that was called and could not answer. */
  public record Missing(String peer, String reason, String detail) {}

  /** The work of all peers for one query. */
  public record Stats(
      long rows,
      long peers,
      long messages,
      long bytes,
      long factsRead,
      long tuplesShipped,
      long hops,
      long attempts,
      long elapsedMillis) {}

  /** Whether the rows are the whole answer. */
  public boolean isComplete() {
    return missing.isEmpty() && !json.path("status").asText().equals("incomplete");
  }

  /**
   * By peer, a mark that differs between two states with one version, as after both of a peer's
   * machines went back in time. Empty if the node gave none, as one of 0.3.0 does not.
   */
  public Map<String, String> epochs() {
    var epochs = new TreeMap<String, String>();
    json.path("epochs").forEachEntry((peer, epoch) -> epochs.put(peer, epoch.asText()));
    return Collections.unmodifiableMap(epochs);
  }

  /**
   * For a form: names the members among which it was judged, and rises when one joins. Null from a
   * node of 0.4.0.
   */
  public @Nullable Long admitted() {
    return json.has("admitted") ? json.path("admitted").asLong() : null;
  }

  /** The value that {@code today} had at every peer. Null from a node that predates dates. */
  public @Nullable LocalDate today() {
    return json.has("today") ? LocalDate.parse(json.path("today").asText()) : null;
  }

  /**
   * Whether the rows came in an order that the query asked for. Otherwise their order is chance.
   */
  public boolean isOrdered() {
    return json.path("ordered").asBoolean();
  }

  /** How many findings there are. Null unless a form judged the rows. */
  public @Nullable Long findings() {
    return json.has("findings") ? json.path("findings").asLong() : null;
  }

  /** How many findings a waiver or a buyer's word has closed. */
  public long accepted() {
    return json.path("accepted").asLong();
  }

  /**
   * For a form that looks ahead: how many parts are good today, but not for all of its period. Null
   * if the node gave no count, as one of 0.2.0 does not.
   */
  public @Nullable Long expiring() {
    return json.has("expiring") ? json.path("expiring").asLong() : null;
  }

  /** For a form: when each member wrote the version that was read, if its node says. */
  public Map<String, Instant> writtenAt() {
    var times = new TreeMap<String, Instant>();
    json.path("written_at")
        .forEachEntry((peer, time) -> times.put(peer, Instant.parse(time.asText())));
    return Collections.unmodifiableMap(times);
  }

  /** For a screen: by declared value, how many parts have it. Otherwise empty. */
  public Map<String, Long> values() {
    Map<String, Long> values = new TreeMap<>();
    json.path("values").forEachEntry((value, count) -> values.put(value, count.asLong()));
    return values;
  }

  /** The members whose products a form looked through. Empty for any other answer. */
  public List<String> covers() {
    return json.path("covers").valueStream().map(JsonNode::asText).toList();
  }

  static Outcome outcomeOf(JsonNode line) throws IOException {
    Verdict verdict = from(line);
    String status = line.path("status").asText();
    if (status.equals("complete") && verdict.isComplete()) {
      return new Outcome.Complete(verdict);
    }
    if (status.equals("incomplete")) {
      return new Outcome.Incomplete(verdict);
    }
    throw new IOException("a verdict that makes no sense: " + line);
  }

  private static Verdict from(JsonNode line) {
    var missing = new ArrayList<Missing>();
    for (JsonNode entry : line.path("missing")) {
      missing.add(
          new Missing(
              entry.path("peer").asText(),
              entry.path("reason").asText(),
              entry.path("detail").asText()));
    }
    var versions = new TreeMap<String, Long>();
    line.path("versions").forEachEntry((peer, version) -> versions.put(peer, version.asLong()));
    JsonNode stats = line.path("stats");
    return new Verdict(
        List.copyOf(missing),
        Collections.unmodifiableMap(versions),
        new Stats(
            stats.path("rows").asLong(),
            stats.path("peers").asLong(),
            stats.path("messages").asLong(),
            stats.path("bytes").asLong(),
            stats.path("facts_read").asLong(),
            stats.path("tuples_shipped").asLong(),
            stats.path("hops").asLong(),
            stats.path("attempts").asLong(),
            stats.path("elapsed_ms").asLong()),
        line);
  }
}
