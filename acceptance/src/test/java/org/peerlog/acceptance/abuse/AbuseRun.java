package org.peerlog.acceptance.abuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Cluster;

/**
 * One run: the well-behaved client alone, and then among attackers. Afterwards every node must be
 * alive, must have logged no bug, must never have had 1.5 GiB resident (with a heap of 512 MiB),
 * and must hold no memory for requests.
 *
 * @param alone how long the client is timed by itself, after as long again to warm the nodes up
 * @param attackers how many volleys are under way at once
 * @param kinds see {@link Attacker#allAndLaterKinds}
 * @param nodeCores for each node, the cores that it may use; empty if they all share the machine
 */
record AbuseRun(
    long seed,
    Duration alone,
    Duration attack,
    int attackers,
    List<String> kinds,
    String javaOptions,
    List<String> nodeCores) {
  private static final Duration SETTLING = Duration.ofMinutes(1);

  private static final long MOST_RESIDENT_MEBIBYTES = 1536;

  private static final long MOST_LOG_BYTES_A_MINUTE = 8 << 20;

  record Result(Bystander.Times alone, Bystander.Times attacked, Findings findings) {
    double slowdown() {
      return attacked.millisAt(0.99) / alone.millisAt(0.99);
    }

    double addedMillis() {
      return attacked.millisAt(0.99) - alone.millisAt(0.99);
    }

    @Override
    public String toString() {
      return "%salone:    %s%nattacked: %s%np99 is %.0f ms over its own when alone, or %.1f times that%n"
          .formatted(findings, alone, attacked, addedMillis(), slowdown());
    }
  }

  Result run(Path scratch) throws IOException, InterruptedException, ExecutionException {
    var findings = new Findings();
    try (LocalCluster cluster = Target.start(scratch, javaOptions, nodeCores);
        var member = new HostileNode(cluster.nodes().getLast());
        var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      Cluster description = cluster.description();
      var bystander = new Bystander(description);
      var _ = bystander.runFor(alone, findings);
      Bystander.Times timesAlone = bystander.runFor(alone, findings);

      List<Future<?>> running = new ArrayList<>();
      Instant end = Instant.now().plus(attack);
      for (Attacker attacker : makeAttackers(description, findings)) {
        running.add(
            threads.submit(
                () -> {
                  attacker.runUntil(end);
                  return attacker;
                }));
      }
      List<String> frames = kinds.stream().filter(HostileNode::sends).toList();
      running.add(threads.submit(() -> member.runUntil(end, frames, seed, findings)));
      Bystander.Times timesAttacked = bystander.runFor(attack, findings);
      for (Future<?> attacker : running) {
        attacker.get();
      }
      Files.write(scratch.resolve("timeline.txt"), findings.timeline());
      for (int i = 0; i < cluster.nodes().size() - 1; i++) {
        inspect(cluster.node(i), description.nodes().get(i), findings);
      }
      return new Result(timesAlone, timesAttacked, findings);
    }
  }

  static String newToken(Cluster cluster, String peer, String name) throws IOException {
    return cluster
        .owner(peer)
        .createToken(name, "auditor", Duration.ofDays(7))
        .path("token")
        .asText();
  }

  private List<Attacker> makeAttackers(Cluster cluster, Findings findings) throws IOException {
    var seeds = new Random(seed);
    List<Attacker> all = new ArrayList<>();
    for (int i = 0; i < attackers; i++) {
      Cluster.Peer peer = cluster.peer(Target.HOSTILE.get(i % Target.HOSTILE.size()));
      List<String> tokens =
          List.of(peer.auditorToken(), newToken(cluster, peer.name(), "attacker " + i));
      all.add(new Attacker(peer, tokens, kinds, seeds.nextLong(), findings));
    }
    return all;
  }

  private void inspect(LocalNode process, Cluster.Node node, Findings findings)
      throws IOException, InterruptedException {
    try (var lines = Files.lines(process.folder().resolve("node.log"))) {
      lines
          .filter(
              line ->
                  line.contains(" ERROR ")
                      || line.contains("OutOfMemory")
                      || line.contains("StackOverflow"))
          .limit(3)
          .forEach(line -> findings.faultOfNode(node.name() + " logged: " + line));
    }
    long logged = Files.size(process.folder().resolve("node.log"));
    if (logged > MOST_LOG_BYTES_A_MINUTE * (attack.toMinutes() + 1)) {
      findings.faultOfNode("%s logged %d MiB".formatted(node.name(), logged >> 20));
    }
    if (!process.isRunning()) {
      findings.faultOfNode(node.name() + " died");
      return;
    }
    long resident = peakResidentMebibytes(process);
    findings.count("(peak resident memory)", "%s %d MiB".formatted(node.name(), resident));
    if (resident > MOST_RESIDENT_MEBIBYTES && javaOptions.contains("-Xmx512m")) {
      findings.faultOfNode("%s had %d MiB resident".formatted(node.name(), resident));
    }
    Instant limit = Instant.now().plus(SETTLING);
    for (double held = heldBytes(node); held > 0; held = heldBytes(node)) {
      if (Instant.now().isAfter(limit)) {
        findings.faultOfNode(
            "%s still holds %.0f bytes for requests that are over".formatted(node.name(), held));
        return;
      }
      Thread.sleep(200);
    }
  }

  /** As the kernel counts it, with mapped files. */
  private static long peakResidentMebibytes(LocalNode process) throws IOException {
    try (var lines = Files.lines(Path.of("/proc/" + process.pid() + "/status"))) {
      String line = lines.filter(each -> each.startsWith("VmHWM:")).findAny().orElseThrow();
      return Long.parseLong(line.replaceAll("\\D", "")) >> 10;
    }
  }

  private static double heldBytes(Cluster.Node node) throws IOException {
    try (InputStream metrics = node.url().resolve("/metrics").toURL().openStream()) {
      String line =
          new String(metrics.readAllBytes(), UTF_8)
              .lines()
              .filter(each -> each.startsWith("peerlog_request_memory_bytes"))
              .findAny()
              .orElseThrow();
      return Double.parseDouble(line.substring(line.lastIndexOf(' ')));
    }
  }
}
