package org.peerlog.acceptance.faults.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Write;
import org.peerlog.client.Answer;
import org.peerlog.client.Cluster;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;

/** Reads what each copy holds at the end, and which writes made the versions that none claims. */
record Audit(Recorder recorder, History history) {
  private static final Query APPLIED = Query.of("?- applied(Id).");

  void read(Cluster.Peer peer) throws IOException {
    String name = peer.name();
    long newest = 0;
    for (Cluster.Node node : peer.copies()) {
      PeerClient copy = recorder.owner(name, node);
      long version = requireNonNull(admitted(copy, APPLIED).requireComplete().versions().get(name));
      history.holdings.add(
          new History.Holdings(
              name,
              node.name(),
              version,
              rows(copy, APPLIED, version),
              rows(copy, Query.of("?- link(P, C, S)."), version),
              rows(copy, Query.of("?- approved(P)."), version)));
      newest = Math.max(newest, version);
    }
    var claimed = new HashSet<Long>();
    for (Write write : history.writes) {
      if (write.peer().equals(name) && write.result() instanceof Write.Acknowledged(long version)) {
        claimed.add(version);
      }
    }
    long first = requireNonNull(history.starts.get(name)).version() + 1;
    for (long version = first; version <= newest; version++) {
      if (!claimed.contains(version)) {
        Set<String> ids = rows(recorder.primary(name), APPLIED, version);
        ids.removeAll(rows(recorder.primary(name), APPLIED, version - 1));
        history.unclaimed.put(new History.Version(name, version), ids);
      }
    }
  }

  private static Set<String> rows(PeerClient copy, Query query, long version) throws IOException {
    Answer answer = admitted(copy, query.asOf(Map.of(copy.peer(), version)));
    answer.requireComplete();
    return answer.rows().stream().map(Recorder::text).collect(toCollection(HashSet::new));
  }

  private static Answer admitted(PeerClient copy, Query query) throws IOException {
    Answer answer = copy.ask(query);
    for (int tries = 0; tries < 100 && answer.outcome() instanceof Outcome.Busy busy; tries++) {
      Patience.pause(busy.retryAfter());
      answer = copy.ask(query);
    }
    return answer;
  }
}
