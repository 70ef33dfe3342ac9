package org.peerlog.bench.peerlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Parallel;
import org.peerlog.bench.drive.Reply;
import org.peerlog.bench.drive.Target;
import org.peerlog.bench.report.Json;
import org.peerlog.bench.report.Outcome;
import org.peerlog.bench.report.Work;
import org.peerlog.client.Cluster;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Paperwork;
import org.peerlog.keelworks.Practice;
import org.peerlog.keelworks.Writes;
import org.peerlog.keelworks.graph.Parts;

/**
 * A loaded cluster. A question goes to its origin's primary; if that gives no verdict, to the
 * replica, with the time that is left. A refusal is a miss. Only a portfolio, for which nobody
 * waits, is then asked again.
 */
public final class PeerlogTarget implements Target {
  /** The interface allows a verdict one second after the deadline; this adds room for the wire. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration MOST_PAUSE = Duration.ofSeconds(10);

  private static final Reply BAD_REQUEST = new Reply.Miss(Outcome.FAILED, "HTTP 400");

  private final Keelworks world;
  private final Cluster cluster;
  private final Connections connections;
  private final Versions versions;
  private final List<Cluster.Peer> peers;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final Loads[] loads;

  /** The nodes of builds that keep no tables, and refuse the field {@code fresh}. */
  private final Set<String> refusingFresh = ConcurrentHashMap.newKeySet();

  private volatile boolean usesKeptTables;

  public PeerlogTarget(Keelworks world, Path folder) throws IOException {
    this.world = world;
    cluster = Cluster.read(folder);
    connections = new Connections(tls(cluster, folder));
    versions = new Versions(connections);
    peers = world.peers().stream().map(cluster::peer).toList();
    world.peers().forEach(name -> numbers.put(name, numbers.size()));
    loads = new Loads[peers.size()];
    Parallel.sum(
        IntStream.range(0, peers.size()).boxed().toList(),
        16,
        peer -> {
          loads[peer] = versions.loaded(peers.get(peer));
          if (loads[peer].syncs() < 0) {
            throw new IOException(peers.get(peer).name() + " is not loaded; run `bench load`");
          }
          return 1;
        });
  }

  @Override
  public Reply ask(Ask ask, Duration deadline) {
    long end = System.nanoTime() + deadline.toNanos();
    Reply reply = askEitherCopy(ask, deadline);
    while (ask.form() == Ask.Form.PORTFOLIO
        && reply instanceof Reply.Miss miss
        && miss.outcome() == Outcome.BUSY
        && end - System.nanoTime() > 2 * MOST_PAUSE.toNanos()) {
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MOST_PAUSE.toNanos()));
      reply = askEitherCopy(ask, Duration.ofNanos(end - System.nanoTime()));
    }
    return reply;
  }

  private Reply askEitherCopy(Ask ask, Duration deadline) {
    Cluster.Peer origin = peers.get(ask.askedAt(world));
    long end = System.nanoTime() + deadline.toNanos();
    Reply reply = askAt(origin.primary(), ask, deadline);
    Duration left = Duration.ofNanos(end - System.nanoTime());
    return reply instanceof Reply.Miss miss
            && miss.outcome() == Outcome.FAILED
            && left.toMillis() > 0
        ? askAt(origin.replica(), ask, left)
        : reply;
  }

  @Override
  public void useKeptTables() {
    usesKeptTables = true;
  }

  @Override
  public void connectFor(List<Ask> asks) throws IOException {
    var counts =
        asks.stream()
            .collect(groupingBy(ask -> peers.get(ask.askedAt(world)).primary(), counting()));
    Parallel.sum(
        List.copyOf(counts.entrySet()),
        16,
        each -> {
          connections.open(each.getKey().url(), each.getValue());
          return each.getValue();
        });
  }

  @Override
  public double counter(String name) throws IOException {
    double sum = 0;
    for (Cluster.Node node : peers.stream().map(Cluster.Peer::primary).distinct().toList()) {
      var text = new StringBuilder();
      var get = new Connections.Request(HttpMethod.GET, node.url(), "/metrics", "", new byte[0]);
      connections.send(get, WRITE_TIMEOUT, bytes -> text.append(bytes.toString(UTF_8)));
      sum +=
          text.toString()
              .lines()
              .filter(line -> line.startsWith(name + " "))
              .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
              .sum();
    }
    return sum;
  }

  @Override
  public int writesTaken(int peer) throws IOException {
    Cluster.Peer at = peers.get(peer);
    int taken = loads[peer].takenAt(versions.latest(at));
    if (taken < 0) {
      throw new IOException(at.name() + " is still catching up");
    }
    return taken;
  }

  @Override
  public void write(int peer, int k, Writes.Write write) throws IOException {
    write(peer, loads[peer].versionAfter(k), write, Map.of(), WRITE_TIMEOUT);
  }

  /** Another driver may be doing the same, and the check of the version lets only one succeed. */
  @Override
  public long sync(int peer, int count, Writes writes) throws IOException {
    Cluster.Peer at = peers.get(peer);
    long giveUpAt = System.nanoTime() + SYNC_TIMEOUT.toNanos();
    long facts = 0;
    while (loads[peer].syncs() < count) {
      try {
        long version = versions.latest(at);
        loads[peer] = versions.loaded(at);
        if (loads[peer].syncs() < count) {
          Writes.Write sync = writes.sync(peer, loads[peer].syncs() + 1);
          write(peer, version, sync, Map.of("loaded", List.of(List.of(version + 1))), SYNC_TIMEOUT);
          facts += sync.add().size() + sync.remove().size();
        }
      } catch (IOException e) {
        if (System.nanoTime() - giveUpAt > 0) {
          throw new IOException(at.name() + " did not take its sync: " + e.getMessage(), e);
        }
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      }
    }
    return facts;
  }

  private void write(
      int peer,
      long ifVersion,
      Writes.Write write,
      Map<String, List<List<Object>>> alsoAdded,
      Duration timeout)
      throws IOException {
    Cluster.Peer at = peers.get(peer);
    var added = new HashMap<>(byRelation(write.add()));
    added.putAll(alsoAdded);
    var body = Map.of("remove", byRelation(write.remove()), "add", added, "if_version", ifVersion);
    int status =
        connections.send(post(at.primary(), at, "/facts", at.ownerToken(), body), timeout, _ -> {});
    if (status != 200) {
      throw new IOException("HTTP " + status);
    }
  }

  @Override
  public String nodeOf(int peer) {
    return peers.get(peer).primary().name();
  }

  @Override
  public void close() {
    connections.close();
    cluster.close();
  }

  private Reply askAt(Cluster.Node node, Ask ask, Duration deadline) {
    boolean isFresh = !usesKeptTables && !refusingFresh.contains(node.name());
    Reply reply = askAt(node, ask, deadline, isFresh);
    if (isFresh && reply.equals(BAD_REQUEST)) {
      reply = askAt(node, ask, deadline, /* isFresh= */ false);
      if (reply instanceof Reply.Complete) {
        refusingFresh.add(node.name());
      }
    }
    return reply;
  }

  private Reply askAt(Cluster.Node node, Ask ask, Duration deadline, boolean isFresh) {
    Cluster.Peer origin = peers.get(ask.askedAt(world));
    String token = ask.form().needsOwner() ? origin.ownerToken() : origin.auditorToken();
    var body =
        new HashMap<String, Object>(
            Map.of("query", ask.text(world), "deadline_ms", deadline.toMillis()));
    if (ask.isUpstreamForm(world)) {
      body.remove("query");
      body.put("form", "upstream");
      body.put("parameters", Map.of("part", Parts.name(ask.subject())));
    } else if (ask.form() == Ask.Form.PORTFOLIO) {
      body.put("form", body.remove("query"));
    }
    if (world.hasStandardRules()) {
      body.put("today", Paperwork.iso(Practice.TODAY));
    }
    if (isFresh) {
      body.put("fresh", true);
    }
    var answer = ask.form() == Ask.Form.PORTFOLIO ? new PortfolioReader() : new AnswerReader();
    try {
      int status =
          connections.send(post(node, origin, "/query", token, body), deadline.plus(GRACE), answer);
      return switch (status) {
        case 200 -> reply(answer);
        case 400 -> BAD_REQUEST;
        case 429 -> new Reply.Miss(Outcome.BUSY, "busy");
        default -> new Reply.Miss(Outcome.FAILED, "HTTP " + status);
      };
    } catch (IOException e) {
      return new Reply.Miss(Outcome.FAILED, String.valueOf(e.getMessage()));
    }
  }

  private Reply reply(AnswerReader answer) throws IOException {
    JsonNode verdict = answer.verdict();
    if (!verdict.path("status").asText().equals("complete")) {
      List<String> reasons = verdict.path("missing").findValuesAsText("reason");
      String why = String.join(", ", reasons.stream().distinct().sorted().toList());
      if (reasons.contains("unreachable")) {
        why += " " + verdict.path("missing").findValuesAsText("peer");
      }
      return new Reply.Miss(Outcome.INCOMPLETE, why);
    }
    int[] taken = new int[peers.size()];
    Arrays.fill(taken, Reply.Complete.UNLISTED);
    for (var version : verdict.path("versions").properties()) {
      Integer peer = numbers.get(version.getKey());
      if (peer == null || loads[peer].takenAt(version.getValue().asLong()) < 0) {
        return new Reply.Miss(Outcome.WRONG, "a version from before the load: " + version);
      }
      taken[peer] = loads[peer].takenAt(version.getValue().asLong());
    }
    JsonNode stats = verdict.path("stats");
    var work =
        new Work(
            stats.path("messages").asLong(),
            stats.path("bytes").asLong(),
            stats.path("facts_read").asLong(),
            stats.path("tuples_shipped").asLong(),
            stats.path("confirmed").asLong());
    return new Reply.Complete(answer.digest(), taken, work);
  }

  private static Connections.Request post(
      Cluster.Node node, Cluster.Peer peer, String path, String token, Map<String, ?> body)
      throws IOException {
    return new Connections.Request(
        HttpMethod.POST,
        node.url(),
        "/v1/peers/" + peer.name() + path,
        token,
        Json.MAPPER.writeValueAsBytes(body));
  }

  private static Map<String, List<List<Object>>> byRelation(List<Writes.Fact> facts) {
    return facts.stream()
        .collect(groupingBy(fact -> fact.relation().id(), mapping(Writes.Fact::values, toList())));
  }

  static @Nullable SslContext tls(Cluster cluster, Path folder) throws IOException {
    if (cluster.nodes().stream().noneMatch(node -> "https".equals(node.url().getScheme()))) {
      return null;
    }
    String authority =
        Json.MAPPER.readTree(folder.resolve("cluster.json").toFile()).path("ca").asText();
    return SslContextBuilder.forClient().trustManager(folder.resolve(authority).toFile()).build();
  }
}
