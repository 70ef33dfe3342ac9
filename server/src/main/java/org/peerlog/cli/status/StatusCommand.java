package org.peerlog.cli.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;
import org.peerlog.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Say what is wrong with a peer and its nodes, and what to do.",
    abbreviateSynopsis = true,
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:All is well.", "1:Something needs you.", "2:The arguments are not valid."})
public final class StatusCommand implements Callable<Integer> {
  enum Form {
    TEXT,
    JSON
  }

  @Option(
      names = "--stale-after",
      paramLabel = "TIME",
      order = 0,
      description = "How long the peer may go without a load (default: 4d).")
  @Nullable Duration staleAfter;

  @Option(names = "--format", paramLabel = "FORMAT", order = 1, description = "text or json.")
  Form form = Form.TEXT;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    PeerClient peer = target.connect();
    String path =
        "/health" + (staleAfter == null ? "" : "?stale_after_ms=" + staleAfter.toMillis());
    PeerHealth health = PeerHealth.of(peer, path);
    switch (form) {
      case TEXT -> printText(peer.peer(), health);
      case JSON -> printJson(peer.peer(), health);
    }
    return health.problems.isEmpty() ? Exit.OK : Exit.FAILED;
  }

  private static void printText(String peer, PeerHealth health) {
    if (!health.copies.isEmpty()) {
      Table.print(
          Screen.OUT,
          List.of("node", "role", "state", "version", "release", "free disk"),
          health.copies.values().stream().map(StatusCommand::row).toList());
      Screen.say("");
    }
    for (JsonNode problem : health.problems) {
      Screen.say("Problem: " + Screen.harmless(problem.path("message").asText()));
      Screen.say("         " + Screen.harmless(problem.path("action").asText()));
    }
    health.notes.forEach(note -> Screen.say("Note: " + Screen.harmless(note)));
    Screen.say(
        health.problems.isEmpty()
            ? "All is well with " + peer + "."
            : peer + " has " + Screen.count(health.problems.size(), "problem") + ".");
  }

  private static List<Object> row(JsonNode copy) {
    return List.of(
        copy.path("node").asText(),
        copy.path("role").asText(),
        copy.path("state").asText(),
        copy.path("version").asLong(),
        copy.path("release").asText(),
        "%,.1f GiB".formatted(copy.path("disk_free_bytes").asDouble() / (1 << 30)));
  }

  private static void printJson(String peer, PeerHealth health) {
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("peer", peer);
    report.put("well", health.problems.isEmpty());
    report.putArray("problems").addAll(health.problems);
    health.notes.forEach(report.putArray("notes")::add);
    report
        .putArray("copies")
        .addAll(
            health.copies.values().stream().<JsonNode>map(copy -> copy.without("copies")).toList());
    Screen.say(report.toString());
  }
}
