package org.peerlog.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;
import org.peerlog.client.PeerClient;
import org.peerlog.peer.trust.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "disclosures",
    description = "Show who asked a peer for what, and how much left it.",
    abbreviateSynopsis = true,
    sortOptions = false)
public final class DisclosuresCommand implements Callable<Integer> {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "How many of the newest entries; 100 by default.")
  int limit = 100;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    var lines = new ArrayList<JsonNode>();
    // Each copy logs only what it answered itself, so one that is down fails the command.
    List<PeerClient> copies = target.connect().eachCopy();
    for (PeerClient copy : copies) {
      copy.get("/disclosures?limit=" + limit).path("disclosures").forEach(lines::add);
    }
    lines.sort(
        Comparator.comparing((JsonNode line) -> Instant.parse(line.path("time").asText()))
            .reversed());
    Table.print(
        Screen.OUT,
        List.of(
            "Time",
            "Caller",
            "Origin",
            "Asker",
            "Relation",
            "Version",
            "Bindings",
            "Tuples",
            "Query",
            "Confirmed"),
        lines.stream().limit(limit).map(DisclosuresCommand::row).toList());
    String placement = copies.getFirst().get("/placement").path("placement").asText();
    if (copies.size() < Placement.read(placement).hosts().size()) {
      Screen.note(
          "That is only what %s answered. For all of it, give --url every copy's address."
              .formatted(copies.size() == 1 ? "this copy" : "these copies"));
    }
    return Exit.OK;
  }

  private static List<Object> row(JsonNode line) {
    return List.of(
        line.path("time").asText(),
        line.path("caller").asText("(entries were lost here)"),
        line.path("origin").asText(),
        line.path("asker").asText(),
        line.path("relation").asText(),
        line.path("version").asText(),
        line.path("bindings").asLong(),
        line.path("tuples").asLong(),
        line.path("query").asText(),
        line.path("confirmed").asText());
  }
}
