package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.Outcome;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;

/** The failures that show only between processes: loops, hubs and crashes. 40 peers on 3 nodes. */
class FirstAuditIT {
  private static final SupplyRing RING = new SupplyRing(LocalCluster.peers(40));

  @SuppressWarnings("NullAway.Init") // JUnit sets it, before any test.
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path scratch) throws Exception {
    cluster = LocalCluster.start(scratch, RING.peers(), 3);
    RING.install(cluster);
  }

  @BeforeEach
  void heal() throws Exception {
    cluster.up();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aLoopThroughFortyPeersEndsWithTheExactAnswer() throws IOException {
    assertTheLoopIsExact();
  }

  private static void assertTheLoopIsExact() throws IOException {
    Answer answer = cluster.auditor("p0").ask(SupplyRing.audit("p0"));

    assertThat(answer.requireComplete().versions()).containsOnlyKeys(RING.peers());
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(RING.answer());
  }

  @Test
  void aHubCostsMessagesByPeersAndHopsNotByBindings() throws IOException {
    // 10,000 assemblies at p1 to p10 each use one fastener from p11, made of wire from p12.
    var expected = new ArrayList<List<Object>>();
    var airframe = new Changes();
    for (int maker = 1; maker <= 10; maker++) {
      var assemblies = new Changes();
      for (int i = 0; i < 1000; i++) {
        String assembly = "assembly-" + maker + "-" + i;
        airframe.add("bom", "airframe", assembly, "p" + maker);
        assemblies.add("bom", assembly, "fastener", "p11");
        expected.add(List.of(assembly, "p" + maker));
      }
      cluster.owner("p" + maker).write(assemblies);
    }
    cluster.owner("p0").write(airframe);
    cluster.owner("p11").write(new Changes().add("bom", "fastener", "wire", "p12"));
    expected.addAll(List.of(List.of("fastener", "p11"), List.of("wire", "p12")));

    Answer answer = cluster.auditor("p0").ask("?- source(airframe, Part, Maker).");

    Verdict.Stats stats = answer.requireComplete().stats();
    assertThat(answer.rows()).hasSameSizeAs(expected);
    assertThat(Set.copyOf(answer.rows())).isEqualTo(Set.copyOf(expected));
    System.out.println("A hub of 10,000 assemblies: " + stats);
    int peers = 13;
    int hops = 3;
    assertThat(stats.tuplesShipped()).isGreaterThanOrEqualTo(10_000);
    assertThat(stats.messages()).isBetween((long) peers, 8L * peers * hops);
  }

  @Test
  void acknowledgedFactsSurviveTheKillingOfEveryNode() throws Exception {
    List<String> writers = RING.peers().subList(0, 3);
    Set<List<Object>> acknowledged = ConcurrentHashMap.newKeySet();
    var underWay = new CountDownLatch(writers.size());
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      writers.forEach(
          peer -> threads.execute(() -> writeUntilKilled(peer, acknowledged, underWay)));
      boolean allWrote = underWay.await(2, TimeUnit.MINUTES);
      cluster.nodes().parallelStream().forEach(LocalNode::kill);
      assertThat(allWrote).isTrue();
    }
    cluster.up();

    for (String name : writers) {
      Cluster.Peer peer = cluster.description().peer(name);
      for (Cluster.Node copy : peer.copies()) {
        Answer notes =
            cluster
                .description()
                .client(name, peer.ownerToken(), List.of(copy))
                .ask("?- Peer = self, note(Text).");
        notes.requireComplete();
        assertThat(notes.rows())
            .containsAll(acknowledged.stream().filter(row -> row.contains(name)).toList());
      }
    }
    assertTheLoopIsExact();
  }

  @Test
  void aPeerWithBothCopiesDownIsNamedAtTheDeadline() throws Exception {
    cluster.primaryOf("p1").kill();
    cluster.replicaOf("p1").kill();
    Duration deadline = Duration.ofSeconds(3);

    long startNanos = System.nanoTime();
    Answer answer = cluster.auditor("p0").ask(Query.of(SupplyRing.audit("p0")).within(deadline));

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(deadline);
    assertThat(assertInstanceOf(Outcome.Incomplete.class, answer.outcome()).verdict().missing())
        .extracting(Verdict.Missing::peer, Verdict.Missing::reason)
        .containsExactly(tuple("p1", "unreachable"));
    assertThat(answer.rows()).isSubsetOf(RING.answer());
  }

  @Test
  void theCommandLineSaysWhichPeerItIsWaitingFor() throws Exception {
    cluster.primaryOf("p1").kill();
    cluster.replicaOf("p1").kill();

    assertThat(
            Launcher.run(
                    "query",
                    "--cluster",
                    cluster.folder(),
                    "--at",
                    "p0",
                    "--deadline",
                    "3s",
                    SupplyRing.audit("p0"))
                .expect(3)
                .err())
        .containsSubsequence("Waiting for", "p1 (unreachable)", "INCOMPLETE");
  }

  @Test
  void theCommandLineMovesToTheReplicaAndExitsByTheVerdict() throws Exception {
    cluster.primaryOf("p0").kill();

    Launcher.Result complete = query(SupplyRing.audit("p0")).expect(0);
    assertThat(complete.out().lines()).startsWith("Part,Maker", "part-p0,p0").hasSize(1 + 80);
    assertThat(query("?- source@nobody(a, X, M).").expect(3).err())
        .contains("INCOMPLETE", "nobody: unknown_peer");
    assertThat(query("?- source(a, X M).").expect(2).err()).contains("query:1:16", "^");
  }

  private static Launcher.Result query(String text) throws Exception {
    return Launcher.run("query", "--cluster", cluster.folder(), "--at", "p0", text);
  }

  private static void writeUntilKilled(
      String peer, Set<List<Object>> acknowledged, CountDownLatch underWay) {
    try {
      for (int i = 1; ; i++) {
        cluster.owner(peer).write(new Changes().add("note", "note-" + i));
        acknowledged.add(List.of(peer, "note-" + i));
        if (i == 30) {
          underWay.countDown();
        }
      }
    } catch (IOException _) {
      // The nodes are gone, and this last write may or may not have been saved.
    }
  }
}
