package org.peerlog.cli.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;

/** The replies of all of a peer's copies to {@code GET /health}, with each problem listed once. */
final class PeerHealth {
  /** By node. */
  final SequencedMap<String, ObjectNode> copies = new LinkedHashMap<>();

  final Set<JsonNode> problems = new LinkedHashSet<>();

  /** Worth knowing, though nothing is wrong. */
  final List<String> notes = new ArrayList<>();

  private final String path;

  private PeerHealth(String path) {
    this.path = path;
  }

  static PeerHealth of(PeerClient peer, String path) {
    var health = new PeerHealth(path);
    boolean allReplied = true;
    for (URI node : peer.nodes()) {
      try {
        health.ask(peer.at(node));
      } catch (IOException e) {
        health.problems.add(unanswered(node, e));
        allReplied = false;
      }
    }
    if (allReplied) {
      health.askUnnamedCopies(peer);
    }
    return health;
  }

  private void ask(PeerClient copy) throws IOException {
    ObjectNode reply = copy.getPromptly(path);
    String node = reply.path("node").asText();
    reply.path("problems").forEach(problems::add);
    reply.remove("problems");
    if (copies.put(node, reply) == null
        && reply.path("disk_format").asInt() < reply.path("newest_disk_format").asInt()) {
      notes.add(
          node
              + " can still be taken back to the release before. When you are sure of this one, run"
              + " `peerlog upgrade FOLDER --confirm` there, and restart it.");
    }
  }

  /** Their ports may rightly be closed to this machine, so silence is no problem. */
  private void askUnnamedCopies(PeerClient peer) {
    for (JsonNode other : copies.firstEntry().getValue().path("copies")) {
      String node = other.path("node").asText();
      try {
        if (!copies.containsKey(node)) {
          ask(peer.at(URI.create(other.path("url").asText())));
        }
      } catch (IOException | IllegalArgumentException e) {
        notes.add("%s was not checked (%s).".formatted(node, e.getMessage()));
      }
    }
  }

  private static JsonNode unanswered(URI node, IOException failure) {
    int status = failure instanceof RefusedException refused ? refused.status() : 0;
    String action =
        switch (status) {
          case 401, 403 ->
              "Use a current token of the peer's owner. If it has expired, or was lost with the"
                  + " disks, `peerlog owner token` makes another.";
          case 404 ->
              "Check the peer's name and the address. A node before 0.2.0 must be upgraded.";
          default ->
              "Start that node, or mend the way to it. Its log says why it stopped. If the peer has"
                  + " moved off it, give the new address.";
        };
    return JsonNodeFactory.instance
        .objectNode()
        .put("code", status / 100 == 4 ? "refused" : "unreachable")
        .put("message", "the copy at " + node + " could not be asked: " + failure.getMessage())
        .put("action", action);
  }
}
