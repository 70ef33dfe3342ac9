package org.peerlog.cli.cluster;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;
import org.peerlog.keelworks.AddedRules;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Audits;
import org.peerlog.keelworks.Facts;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Paperwork;
import org.peerlog.keelworks.Practice;
import org.peerlog.keelworks.Relation;
import org.peerlog.keelworks.Rules;
import org.peerlog.keelworks.Writes;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.Scale;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.server.node.Node;

/**
 * A node's life in brief, for the JVM to learn from: a small consortium in this process starts, is
 * loaded, answers all kinds of question while its members write, loses a node and gets it back, and
 * meets a crowd. Nodes use only the classes that it loads, so no answer depends on it.
 */
final class TrainingRun {
  private static final int NODES = 4;
  private static final Scale SCALE = new Scale(40, 200_000);

  /**
   * So few nodes would otherwise never seal and relay a batch, which is most of a real one's work.
   */
  private static final String AS_IF_LARGE = "query.sort-above = 0\n";

  /** Each node would otherwise take the whole heap for its own. */
  private static final String SHARE_OF_MEMORY =
      "request.memory = 48MiB\nquery.cache = 16MiB\npaths.memory = 4MiB\nstore.memory = 48MiB\n";

  private static final int CLIENTS = 4;
  private static final int QUESTIONS = 200;
  private static final int QUESTIONS_PER_CYCLE = 20;
  private static final int QUESTIONS_PER_FAULT = 40;
  private static final int CROWD = 200;
  private static final Duration CROWD_DEADLINE = Duration.ofSeconds(1);
  private static final LocalDate TODAY = LocalDate.parse(Paperwork.iso(Practice.TODAY));

  /** Those that the standard rules can answer. */
  private static final List<Guard> GUARDS =
      List.of(Guard.COMMON, Guard.ONLY_IN_ONE, Guard.COUNTS, Guard.LEFT_RECURSIVE);

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Keelworks world;
  private final Cluster cluster;
  private final Writes writes;

  private TrainingRun(Keelworks world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.writes = new Writes(world);
  }

  static void run(Path folder) throws IOException, InterruptedException {
    var world = new Keelworks(0, SCALE, Rules.STANDARD_WITH_ADDITIONS);
    new ClusterInit(folder, world.peers(), ClusterInit.loopback(NODES), DemoConsortium.freePorts())
        .run();
    List<Node> nodes = new ArrayList<>();
    try (Cluster cluster = Cluster.read(folder).askingOnce()) {
      for (Cluster.Node node : cluster.nodes()) {
        Files.writeString(
            node.folder().resolve(NodeFolder.CONFIGURATION), AS_IF_LARGE + SHARE_OF_MEMORY);
        nodes.add(Node.start(node.folder(), null));
      }
      var rehearsal = new TrainingRun(world, cluster);
      awaitServing(cluster);
      together(CLIENTS, SCALE.peers(), rehearsal::load);
      together(CLIENTS, CLIENTS, rehearsal::askAndWrite);

      nodes.removeLast().close();
      together(CLIENTS, QUESTIONS_PER_FAULT, rehearsal::askInAHurry);
      nodes.add(Node.start(cluster.nodes().getLast().folder(), null));
      awaitServing(cluster);
      together(CROWD, CROWD, rehearsal::askInAHurry);
    } finally {
      nodes.forEach(Node::close);
    }
  }

  static void awaitServing(Cluster cluster) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (Cluster.Peer peer : cluster.peers()) {
      while (ClusterStatus.firstNotServing(cluster, peer).isPresent()) {
        if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw new Failure(Exit.FAILED, "the nodes did not come to serve " + peer.name());
        }
        Thread.sleep(50);
      }
    }
  }

  private void load(int peer) throws IOException {
    PeerClient owner = owner(peer);
    owner.installRules(StandardRules.text() + AddedRules.of(world, peer) + Practice.BOOKKEEPING);
    for (Relation relation : Facts.relations(world, peer)) {
      var csv = new ByteArrayOutputStream();
      Facts.write(world, peer, relation, csv);
      owner.load(relation.id(), () -> new ByteArrayInputStream(csv.toByteArray()));
    }
  }

  private void askAndWrite(int client) throws IOException {
    var audits = new Audits(world, Audits.Subjects.ZIPF, client);
    for (int n = client; n < QUESTIONS; n += CLIENTS) {
      ask(audits.next(), n);
      int writer = n % SCALE.peers();
      Writes.Write write = writes.write(writer, n / SCALE.peers());
      var changes = new Changes();
      write.remove().forEach(fact -> changes.remove(fact.relation().id(), fact.values().toArray()));
      write.add().forEach(fact -> changes.add(fact.relation().id(), fact.values().toArray()));
      owner(writer).write(changes);
    }
  }

  private void ask(Ask audit, int n) throws IOException {
    Guard guard = GUARDS.get(n / QUESTIONS_PER_CYCLE % GUARDS.size());
    Query query =
        switch (n % QUESTIONS_PER_CYCLE) {
          case 0 -> Query.of(guard.ask(world, Audits.LOWEST_TIER, n).text(world));
          case 1 -> form("expiring", audit).with("days", 90);
          case 2 -> form("quantities", audit);
          case 3, 4, 5, 6 -> Query.of(audit.text(world));
          default -> form("upstream", audit);
        };
    var _ = owner(audit.askedAt(world)).asAuditor().ask(query.on(TODAY));
  }

  private void askInAHurry(int stream) throws IOException {
    Ask audit = new Audits(world, Audits.Subjects.ZIPF, stream).next();
    Query query = form("upstream", audit).on(TODAY).within(CROWD_DEADLINE);
    var _ = owner(audit.askedAt(world)).asAuditor().ask(query);
  }

  private static Query form(String name, Ask audit) {
    return Query.ofForm(name).with("part", Parts.name(audit.subject()));
  }

  private PeerClient owner(int peer) {
    return cluster.owner(world.peers().get(peer));
  }

  private interface Part {
    void play(int number) throws IOException;
  }

  private static void together(int atOnce, int count, Part part)
      throws IOException, InterruptedException {
    List<Callable<Integer>> tasks = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int number = i;
      tasks.add(
          () -> {
            part.play(number);
            return number;
          });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
      for (Future<Integer> task : threads.invokeAll(tasks)) {
        task.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
  }
}
