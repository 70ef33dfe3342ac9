package org.peerlog.acceptance.faults.load;

import static org.peerlog.acceptance.faults.model.Ring.any;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Read;
import org.peerlog.acceptance.faults.model.Graph;
import org.peerlog.acceptance.faults.model.Question;
import org.peerlog.client.Cluster;

/** Clients that ask, write and watch at every node of a cluster, wherever it runs. */
public final class Load {
  private static final Duration AFTER_A_REFUSAL = Duration.ofMillis(100);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
  private static final Duration BETWEEN_READINGS = Duration.ofMillis(500);

  private record Asker(Cluster.Node node, AtomicLong verdicts) {}

  private final Cluster cluster;
  private final History history;
  private final Pace pace;
  private final Random random;
  private final Graph graph;
  private final Recorder recorder;
  private final Map<String, Owner> owners = new LinkedHashMap<>();
  private final List<Asker> askers = new ArrayList<>();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  /** For each origin, an earlier answer to ask for again. */
  private final Map<String, Read> repeatable = new ConcurrentHashMap<>();

  private volatile boolean stopping;

  public Load(
      Cluster cluster, Function<List<String>, Graph> shape, History history, Pace pace, long seed) {
    this.cluster = cluster;
    this.history = history;
    this.pace = pace;
    random = new Random(seed);
    graph = shape.apply(cluster.peers().stream().map(Cluster.Peer::name).toList());
    recorder = new Recorder(cluster, history);
    graph.peers().forEach(peer -> owners.put(peer, new Owner(peer, graph, recorder)));
  }

  /** Sets up the data, and starts the clients. */
  public void start() {
    awaitServing();
    long seed = random.nextLong();
    Patience.forAll(
        graph.peers(), peer -> owner(peer).setUp(history, new Random(seed ^ peer.hashCode())));
    for (Cluster.Node node : cluster.nodes()) {
      List<String> primaries =
          peersOn(node).stream().filter(peer -> cluster.peer(peer).primary().equals(node)).toList();
      for (int i = 0; i < pace.askersPerNode(); i++) {
        var asker = new Asker(node, new AtomicLong());
        askers.add(asker);
        repeat(dice -> ask(asker, dice));
      }
      for (int i = 0; i < pace.writersPerNode() && !primaries.isEmpty(); i++) {
        repeat(dice -> rest(owner(any(primaries, dice)).write(dice)));
      }
      repeat(dice -> look(any(peersOn(node), dice), node));
    }
  }

  /** Lets the requests under way end. */
  public void stop() throws InterruptedException {
    stopping = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  /** Once the clients have stopped: reads back all that both copies of each peer hold. */
  public void audit() {
    awaitServing();
    awaitWrites();
    Patience.forAll(cluster.peers(), new Audit(recorder, history)::read);
  }

  public void awaitServing() {
    Patience.forAll(
        cluster.nodes(),
        node -> {
          for (String peer : peersOn(node)) {
            Patience.until(
                peer + " serves on " + node.name(), () -> recorder.look(peer, node).isServing());
          }
        });
  }

  /** Until the node replies, whatever it says. */
  public void awaitListening(Cluster.Node node) {
    Patience.until(
        node.name() + " listens",
        () -> !recorder.look(peersOn(node).getFirst(), node).state().isEmpty());
  }

  /** Until every peer has acknowledged a new write. */
  public void awaitWrites() {
    Patience.forAll(
        graph.peers(),
        peer -> Patience.until(peer + " takes a write", () -> owner(peer).write(random)));
  }

  /** Until every asker at the other nodes has had the verdict that it waits for, and two more. */
  public void awaitAnswers(Set<String> exceptAt) {
    Patience.forAll(
        askers.stream().filter(asker -> !exceptAt.contains(asker.node.name())).toList(),
        asker -> {
          long goal = asker.verdicts.get() + 3;
          Patience.until(asker.node.name() + " answers", () -> asker.verdicts.get() >= goal);
        });
  }

  /** Asks one question of each kind at each of these nodes, and waits for what comes. */
  public void askAround(List<Cluster.Node> nodes, Duration deadline) {
    Patience.forAll(
        nodes,
        node ->
            Patience.forAll(
                graph.kinds(),
                kind ->
                    Patience.until(
                        node.name() + " admits a query",
                        () ->
                            recorder
                                    .ask(question(kind, node, random), node, Map.of(), deadline)
                                    .ending()
                                != Read.Ending.BUSY)));
  }

  /** Adds askers that take no rest, and leave when the time is up. */
  public void crowd(List<Cluster.Node> nodes, int size, Duration time) {
    crowd(nodes, size, time, List.of(pace.deadline()));
  }

  /** The askers share out these deadlines. */
  public void crowd(List<Cluster.Node> nodes, int size, Duration time, List<Duration> deadlines) {
    Duration end = history.now().plus(time);
    for (int i = 0; i < size; i++) {
      Cluster.Node node = nodes.get(i % nodes.size());
      Duration deadline = deadlines.get(i / nodes.size() % deadlines.size());
      var dice = new Random(random.nextLong());
      threads.add(
          Thread.startVirtualThread(
              () -> {
                while (history.now().compareTo(end) < 0) {
                  Question question = question(any(graph.kinds(), dice), node, dice);
                  if (!recorder.ask(question, node, Map.of(), deadline).hasVerdict()) {
                    Patience.pause(AFTER_A_REFUSAL);
                  }
                }
              }));
    }
  }

  /**
   * Adds askers that take no rest and never leave, at whichever nodes are supplied. Some give an
   * {@code as_of} that leaves out the origin.
   */
  public void press(Supplier<List<Cluster.Node>> nodes, int size, List<Duration> deadlines) {
    List<Question.Kind> kinds = List.of(Question.Kind.values());
    for (int i = 0; i < size; i++) {
      repeat(
          dice -> {
            Cluster.Node node = any(nodes.get(), dice);
            Question.Kind kind = dice.nextBoolean() ? Question.Kind.TENFOLD : any(kinds, dice);
            Question question = question(kind, node, dice);
            var asOf = new HashMap<String, Long>();
            if (dice.nextInt(5) == 0
                && repeatable.get(question.origin()) instanceof Read earlier
                && isAcknowledged(earlier.versions())) {
              asOf.putAll(earlier.versions());
              asOf.remove(question.origin());
            }
            if (!recorder.ask(question, node, asOf, any(deadlines, dice)).hasVerdict()) {
              Patience.pause(AFTER_A_REFUSAL);
            }
          });
    }
  }

  /** Adds writes that come at random moments, whether or not the last have been answered. */
  public void stream(int perSecond) {
    var dice = new Random(random.nextLong());
    Runnable arrivals =
        () -> {
          try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Duration due = history.now(); !stopping; ) {
              due = due.plusNanos((long) (dice.nextExponential() * 1e9 / perSecond));
              Patience.pause(due.minus(history.now()));
              var own = new Random(dice.nextLong());
              writers.execute(() -> reporting(() -> owner(any(graph.peers(), own)).write(own)));
            }
          }
        };
    threads.add(Thread.startVirtualThread(arrivals));
  }

  /** Adds a reader of each node's metrics. */
  public void meter() {
    for (Cluster.Node node : cluster.nodes()) {
      var meter = new Meter(node, history);
      repeat(
          _ -> {
            meter.read();
            Patience.pause(BETWEEN_READINGS);
          });
    }
  }

  private void ask(Asker asker, RandomGenerator dice) {
    Question question = question(any(graph.kinds(), dice), asker.node, dice);
    Read earlier = dice.nextInt(5) == 0 ? repeatable.get(question.origin()) : null;
    Read read =
        earlier != null && isAcknowledged(earlier.versions())
            ? recorder.ask(earlier.question(), asker.node, earlier.versions(), pace.deadline())
            : recorder.ask(question, asker.node, Map.of(), pace.deadline());
    if (read.hasVerdict()) {
      asker.verdicts.incrementAndGet();
    }
    if (read.ending() == Read.Ending.COMPLETE && dice.nextInt(8) == 0) {
      repeatable.put(question.origin(), read);
    }
    rest(read.hasVerdict());
  }

  /** A primary that is alone can't vouch for a version that it never heard its replica confirm. */
  private boolean isAcknowledged(Map<String, Long> versions) {
    return versions.entrySet().stream()
        .allMatch(each -> each.getValue() <= owner(each.getKey()).acknowledged());
  }

  private void look(String peer, Cluster.Node node) {
    try {
      recorder.look(peer, node);
    } catch (IOException _) {
      // A node that is down claims nothing.
    }
    Patience.pause(BETWEEN_LOOKS);
  }

  private void rest(boolean succeeded) {
    Patience.pause(succeeded ? pace.rest() : pace.rest().plus(AFTER_A_REFUSAL));
  }

  private Question question(Question.Kind kind, Cluster.Node node, RandomGenerator dice) {
    return new Question(kind, any(peersOn(node), dice), any(graph.peers(), dice));
  }

  private List<String> peersOn(Cluster.Node node) {
    return cluster.peers().stream()
        .filter(peer -> peer.copies().contains(node))
        .map(Cluster.Peer::name)
        .toList();
  }

  private Owner owner(String peer) {
    return Objects.requireNonNull(owners.get(peer));
  }

  private void repeat(Consumer<RandomGenerator> step) {
    var dice = new Random(random.nextLong());
    threads.add(
        Thread.startVirtualThread(
            () ->
                reporting(
                    () -> {
                      while (!stopping) {
                        step.accept(dice);
                      }
                    })));
  }

  private void reporting(Runnable client) {
    try {
      client.run();
    } catch (RuntimeException e) {
      history.stalls.add("a client stopped: " + e);
    }
  }
}
