package org.peerlog.acceptance.faults.load;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Write;
import org.peerlog.acceptance.faults.model.Change;
import org.peerlog.acceptance.faults.model.Graph;
import org.peerlog.acceptance.faults.model.Link;
import org.peerlog.acceptance.faults.model.PeerState;
import org.peerlog.acceptance.faults.model.Ring;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.PeerClient;

/** Writes to one peer, from any number of threads. */
final class Owner {
  private final String peer;
  private final Graph graph;
  private final Recorder recorder;
  private final AtomicLong writes = new AtomicLong();
  private final AtomicLong acknowledged = new AtomicLong();
  private final Set<Link> stamps = ConcurrentHashMap.newKeySet();

  Owner(String peer, Graph graph, Recorder recorder) {
    this.peer = peer;
    this.graph = graph;
    this.recorder = recorder;
  }

  /** Replaces whatever an earlier run left. */
  void setUp(History history, RandomGenerator random) throws IOException {
    PeerState state = graph.initial(peer, "w0", random);
    PeerClient client = recorder.primary(peer);
    client.installRules(state.rules().text(), InstallFlag.WIDEN);
    var changes =
        new Changes()
            .removeAll("link", rows(client, "?- link(P, C, S)."))
            .removeAll("approved", rows(client, "?- approved(P)."))
            .removeAll("journal", rows(client, "?- journal(Id)."))
            .addAll("link", state.links().stream().map(Link::row).toList());
    state.approved().forEach(part -> changes.add("approved", part));
    acknowledged.set(client.write(changes));
    history.starts.put(peer, new History.Start(acknowledged.get(), state, history.now()));
  }

  long acknowledged() {
    return acknowledged.get();
  }

  /** One write in ten replaces the rules, and three name the version that they expect. */
  boolean write(RandomGenerator random) {
    String id = graph.id(writes.incrementAndGet());
    int kind = random.nextInt(10);
    Set<Link> oldStamps = Set.copyOf(stamps);
    Change change =
        kind == 0 ? graph.rules(peer, id, random) : graph.facts(peer, id, oldStamps, random);
    OptionalLong ifVersion = kind >= 7 ? OptionalLong.of(acknowledged()) : OptionalLong.empty();
    if (!(recorder.write(peer, change, ifVersion) instanceof Write.Acknowledged(long version))) {
      return false;
    }
    acknowledged.accumulateAndGet(version, Math::max);
    if (change instanceof Change.Facts) {
      stamps.removeAll(oldStamps);
      stamps.add(Ring.stamp(peer, id));
    }
    return true;
  }

  private static List<List<Object>> rows(PeerClient client, String query) throws IOException {
    Answer answer = client.ask(query);
    answer.requireComplete();
    return answer.rows();
  }
}
