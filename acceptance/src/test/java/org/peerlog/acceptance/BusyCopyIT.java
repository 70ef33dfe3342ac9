package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;

/**
 * Clients keep one copy of a peer busy. It coordinates all their queries itself, so no answer
 * depends on the other copy, which is paused and then killed.
 */
class BusyCopyIT {
  private static final int SIDE = 200;
  private static final int CLIENTS = 3;
  private static final String RULES = ".decl n(x: int). .export pair. pair(X, Y) :- n(X), n(Y).";

  @Test
  void answersAreWholeThoughThePartnerIsPausedAndKilledInTheMiddleOfThem(@TempDir Path scratch)
      throws Exception {
    try (var cluster = LocalCluster.init(scratch, LocalCluster.peers(1), 2);
        ExecutorService threads = Executors.newFixedThreadPool(CLIENTS)) {
      for (LocalNode node : cluster.nodes()) {
        node.useJavaOptions(Launcher.QUICK_START + " -XX:ActiveProcessorCount=1");
      }
      cluster.up();
      cluster.owner("p0").installRules(RULES);
      var facts = new Changes();
      for (int x = 0; x < SIDE; x++) {
        facts.add("n", x);
      }
      cluster.owner("p0").write(facts);
      PeerClient primary = cluster.auditor("p0").eachCopy().getFirst();
      URI atPrimary = cluster.description().peer("p0").primary().url().resolve("/metrics");
      URI atReplica = cluster.description().peer("p0").replica().url().resolve("/metrics");
      LocalNode partner = cluster.replicaOf("p0");

      var isOver = new AtomicBoolean();
      List<Future<Boolean>> clients = new ArrayList<>();
      for (int i = 0; i < CLIENTS; i++) {
        clients.add(threads.submit(() -> askUntil(isOver, primary)));
      }
      try {
        await("the primary has queries", clients, () -> isCoordinating(atPrimary));
        for (int look = 0; look < 100; look++) {
          assertThat(isCoordinating(atReplica)).as("the replica coordinates a query").isFalse();
          Thread.sleep(20);
        }
        partner.pause();
        Thread.sleep(1500);
        partner.resume();
        await("the primary has queries", clients, () -> isCoordinating(atPrimary));
        partner.kill();
      } finally {
        isOver.set(true);
      }
      for (Future<Boolean> client : clients) {
        assertThat(client.get()).as("a client was answered").isTrue();
      }
    }
  }

  private static boolean askUntil(AtomicBoolean isOver, PeerClient copy) throws IOException {
    boolean wasAnswered = false;
    while (!isOver.get()) {
      Answer answer =
          copy.ask(
              Query.of("?- pair(X, Y), X >= $least.")
                  .with("least", 0)
                  .within(Duration.ofMinutes(2)));
      if (answer.outcome() instanceof Outcome.Busy) {
        continue;
      }
      assertThat(answer.requireComplete().stats().attempts()).isEqualTo(1);
      assertThat(answer.rows().size()).isEqualTo(SIDE * SIDE);
      assertThat(new HashSet<>(answer.rows()).size()).isEqualTo(SIDE * SIDE);
      wasAnswered = true;
    }
    return wasAnswered;
  }

  private static boolean isCoordinating(URI metrics) throws IOException {
    try (var in = metrics.toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .anyMatch(line -> line.matches("peerlog_query_running [1-9].*"));
    }
  }

  private static void await(String what, List<Future<Boolean>> clients, Callable<Boolean> condition)
      throws Exception {
    Instant limit = Instant.now().plus(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(Instant.now()).as(what).isBefore(limit);
      for (Future<Boolean> client : clients) {
        if (client.isDone()) {
          client.get(); // It has failed, and this says why.
        }
      }
      Thread.sleep(20);
    }
  }
}
