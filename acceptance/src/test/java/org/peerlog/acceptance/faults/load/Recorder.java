package org.peerlog.acceptance.faults.load;

import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Read;
import org.peerlog.acceptance.faults.history.Read.Ending;
import org.peerlog.acceptance.faults.history.Write;
import org.peerlog.acceptance.faults.model.Change;
import org.peerlog.acceptance.faults.model.Question;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Verdict;

/** Sends each request once, to one node, so that no retry hides what that node did. */
final class Recorder {
  private final Cluster cluster;
  private final History history;

  Recorder(Cluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  PeerClient owner(String peer, Cluster.Node node) {
    return cluster.client(peer, cluster.peer(peer).ownerToken(), List.of(node));
  }

  PeerClient primary(String peer) {
    return owner(peer, cluster.peer(peer).primary());
  }

  Write.Result write(String peer, Change change, OptionalLong ifVersion) {
    Duration sent = history.now();
    Write.Result result;
    try {
      result =
          new Write.Acknowledged(
              switch (change) {
                case Change.Rules rules ->
                    primary(peer).installRules(rules.text(), InstallFlag.WIDEN);
                case Change.Facts facts -> primary(peer).write(changes(facts, ifVersion));
              });
    } catch (RefusedException e) {
      result =
          switch (e.status()) {
            case 409 -> new Write.Conflict();
            case 503 -> new Write.Unknown(String.valueOf(e.getMessage()));
            default -> new Write.Refused(e.status() + " " + e.getMessage());
          };
    } catch (IOException e) {
      result = new Write.Unknown(String.valueOf(e.getMessage()));
    }
    history.writes.add(new Write(peer, change, ifVersion, history.since(sent), result));
    return result;
  }

  Read ask(Question question, Cluster.Node node, Map<String, Long> asOf, Duration deadline) {
    String peer = question.origin();
    PeerClient auditor = cluster.client(peer, cluster.peer(peer).auditorToken(), List.of(node));
    var rows = new ArrayList<String>();
    Duration sent = history.now();
    Ending ending;
    Verdict verdict = null;
    String note = "";
    try {
      switch (auditor.stream(
          Query.of(question.text()).within(deadline).asOf(asOf),
          batch -> batch.forEach(row -> rows.add(text(row))))) {
        case Outcome.Complete complete -> {
          ending = Ending.COMPLETE;
          verdict = complete.verdict();
        }
        case Outcome.Incomplete incomplete -> {
          ending = Ending.INCOMPLETE;
          verdict = incomplete.verdict();
        }
        case Outcome.Busy _ -> ending = Ending.BUSY;
        case Outcome.Failed failed -> {
          ending = Ending.FAILED;
          note = failed.reason();
        }
      }
    } catch (IOException e) {
      ending = Ending.REFUSED;
      note = String.valueOf(e.getMessage());
    }
    var read =
        new Read(
            question,
            node.name(),
            asOf,
            deadline,
            history.since(sent),
            ending,
            List.copyOf(rows),
            verdict == null ? Map.of() : Map.copyOf(verdict.versions()),
            verdict == null ? List.of() : verdict.missing(),
            verdict == null ? 0 : verdict.stats().attempts(),
            verdict == null ? note : verdict.json().path("query_id").asText());
    history.reads.add(read);
    return read;
  }

  @CanIgnoreReturnValue
  PeerClient.Status look(String peer, Cluster.Node node) throws IOException {
    Duration sent = history.now();
    PeerClient.Status status = owner(peer, node).status();
    if (status.isServing()) {
      history.sightings.add(
          new History.Sighting(peer, node.name(), status.version(), history.since(sent)));
    }
    return status;
  }

  /** Interned, since a run holds millions of rows and few that differ. */
  static String text(List<Object> row) {
    return row.stream().map(String::valueOf).collect(joining(" ")).intern();
  }

  private static Changes changes(Change.Facts facts, OptionalLong ifVersion) {
    var changes = new Changes().add("journal", facts.id());
    facts.unlink().forEach(link -> changes.removeAll("link", List.of(link.row())));
    facts.link().forEach(link -> changes.addAll("link", List.of(link.row())));
    facts.withdraw().forEach(part -> changes.remove("approved", part));
    facts.approve().forEach(part -> changes.add("approved", part));
    ifVersion.ifPresent(changes::ifVersion);
    return changes;
  }
}
