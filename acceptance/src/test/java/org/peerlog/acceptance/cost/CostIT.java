package org.peerlog.acceptance.cost;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;
import org.peerlog.client.Verdict;

/**
 * Fails if an audit, the upstream form or a write costs real nodes more than acceptance/costs.txt
 * says. It counts and never times, so it gives the same result on a busy machine. Each count is the
 * least of several operations, since what the nodes do in the background can only add to it.
 *
 * <p>When a change is worth its cost, or lowers it, {@code tools/record-costs} renews the file.
 */
class CostIT {
  private static final Path RECORD = Launcher.ROOT.resolve("acceptance/costs.txt");
  private static final List<String> TIERS = LocalCluster.peers(4);
  private static final int WARM_UP_ROUNDS = 2;
  private static final int ROUNDS = 7;
  private static final int SMALL_AUDIT_PARTS = 64;

  /** A write's frames include its notes for witnesses, which leave within a second. */
  private static final Duration WITNESSES_TOLD = Duration.ofSeconds(1);

  private interface Operation {
    /** Returns a query's own counts, or null for a write. */
    Verdict.@Nullable Stats run(int round) throws IOException;
  }

  private record Count(Measure measure, List<Long> rounds) {
    long least() {
      return Collections.min(rounds);
    }
  }

  private final SortedMap<String, Count> counts = new TreeMap<>();

  @Test
  void noOperationCostsMoreThanItsRecord(@TempDir Path scratch) throws Exception {
    try (var cluster = LocalCluster.init(scratch, TIERS, TIERS.size());
        var nodes = new NodeCounters(cluster, scratch)) {
      for (String peer : TIERS) {
        cluster.owner(peer).installRules(StandardRules.text());
      }
      for (int facts : List.of(1, 1000)) {
        count("write-" + facts + "-facts", nodes, round -> write(cluster, facts, round));
        assertThat(counts.get(Measure.SYNCS.key("write-" + facts + "-facts")))
            .as("a write is synced at both copies and in a note, so fewer syncs are no gain")
            .matches(syncs -> syncs.least() >= 3);
      }
      countQueries(cluster, nodes, 3);
      countQueries(cluster, nodes, 17);
    }
    counts.forEach((key, count) -> System.out.println(key + " " + count.rounds));
    if (Boolean.getBoolean("costs.record")) {
      writeRecord();
    }
    assertWithinRecord();
  }

  private static Verdict.@Nullable Stats write(LocalCluster cluster, int facts, int round)
      throws IOException {
    List<List<Object>> lines =
        IntStream.range(0, facts)
            .mapToObj(n -> List.<Object>of("W%d-%d-%d".formatted(facts, round, n), "bolt", "p1", 1))
            .toList();
    cluster.owner("p0").write(new Changes().addAll("bom", lines));
    return null;
  }

  /** Each round asks about a product of its own, so no cache has its parts until the last count. */
  private void countQueries(LocalCluster cluster, NodeCounters nodes, int width)
      throws IOException {
    int parts = width + width * width + width * width * width;
    for (int round = 0; round < WARM_UP_ROUNDS + ROUNDS; round++) {
      loadProduct(cluster, "A" + width + "-" + round, width);
      loadProduct(cluster, "F" + width + "-" + round, width);
    }
    Query audit = Query.of("?- source($product, Part, Maker), status@Maker(Part, Status).");
    count(
        "audit-" + parts + "-parts",
        nodes,
        round -> ask(cluster, audit.with("product", "A" + width + "-" + round), parts));
    Query form = Query.ofForm("upstream");
    count(
        "form-" + parts + "-parts",
        nodes,
        round -> ask(cluster, form.with("part", "F" + width + "-" + round), parts + 1));
    // On loopback, a large walk is sure to use kept tables throughout only if it has minutes.
    Query kept = parts > SMALL_AUDIT_PARTS ? form.within(Duration.ofMinutes(3)) : form;
    Operation again =
        round -> ask(cluster, kept.with("part", "F" + width + "-" + round), parts + 1);
    for (int round = 0; round < WARM_UP_ROUNDS + ROUNDS; round++) {
      var _ = again.run(round);
    }
    count("kept-form-" + parts + "-parts", nodes, again);
  }

  /** Every part has so many components, which the next tier makes. All are certified. */
  private static void loadProduct(LocalCluster cluster, String product, int width)
      throws IOException {
    List<String> parts = List.of(product);
    for (int tier = 0; tier < TIERS.size(); tier++) {
      boolean isLast = tier == TIERS.size() - 1;
      var facts = new Changes();
      var components = new ArrayList<String>();
      for (String part : parts) {
        facts = facts.add("part", part).add("certificate", part, "AS9100", "2999-01-01");
        if (isLast) {
          facts = facts.add("raw", part);
        }
        for (int n = 0; n < width && !isLast; n++) {
          components.add(part + "." + n);
          facts = facts.add("bom", part, components.getLast(), TIERS.get(tier + 1), 1);
        }
      }
      cluster.owner(TIERS.get(tier)).write(facts);
      parts = components;
    }
  }

  private static Verdict.Stats ask(LocalCluster cluster, Query query, int rows) throws IOException {
    Answer answer = cluster.auditor("p0").eachCopy().getFirst().ask(query);
    Verdict verdict = answer.requireComplete();
    assertThat(answer.rows()).hasSize(rows).allMatch(row -> row.contains("certified"));
    return verdict.stats();
  }

  private void count(String name, NodeCounters nodes, Operation operation) throws IOException {
    var samples = new EnumMap<Measure, List<Long>>(Measure.class);
    for (int round = 0; round < WARM_UP_ROUNDS + ROUNDS; round++) {
      Map<Measure, Long> once = countOnce(nodes, operation, round);
      if (round >= WARM_UP_ROUNDS) {
        once.forEach(
            (measure, n) -> samples.computeIfAbsent(measure, _ -> new ArrayList<>()).add(n));
      }
    }
    samples.forEach((measure, rounds) -> counts.put(measure.key(name), new Count(measure, rounds)));
  }

  /** Allocation is read innermost, since reading the metrics allocates too. */
  private static Map<Measure, Long> countOnce(NodeCounters nodes, Operation operation, int round)
      throws IOException {
    long frames = nodes.frames();
    long syncs = nodes.syncs();
    long allocated = nodes.allocatedBytes();
    Verdict.Stats stats = operation.run(round);
    var once = new EnumMap<Measure, Long>(Measure.class);
    once.put(Measure.ALLOCATED_KIB, (nodes.allocatedBytes() - allocated) / 1024);
    once.put(Measure.SYNCS, nodes.syncs() - syncs);
    if (stats == null) {
      LockSupport.parkNanos(WITNESSES_TOLD.toNanos());
    }
    once.put(Measure.FRAMES, nodes.frames() - frames);
    if (stats != null) {
      once.put(Measure.TUPLES, stats.tuplesShipped());
      once.put(Measure.FACTS_READ, stats.factsRead());
    }
    return once;
  }

  private void writeRecord() throws IOException {
    var lines = new ArrayList<String>();
    lines.add(
        "# What one operation costs four nodes. CostIT reads it, and tools/record-costs writes"
            + " it.");
    counts.forEach((key, count) -> lines.add(key + " = " + count.least()));
    Files.write(RECORD, lines);
  }

  private void assertWithinRecord() throws IOException {
    var record = new Properties();
    try (Reader in = Files.newBufferedReader(RECORD)) {
      record.load(in);
    }
    assertThat(counts.keySet()).containsExactlyInAnyOrderElementsOf(record.stringPropertyNames());
    var excesses = new ArrayList<String>();
    counts.forEach(
        (key, count) -> {
          long recorded = Long.parseLong(record.getProperty(key));
          String change = "%s is %d, and was %d".formatted(key, count.least(), recorded);
          if (count.least() > count.measure.limitFor(recorded)) {
            excesses.add(change);
          } else if (count.measure.limitFor(count.least()) < recorded) {
            System.out.println("ATTENTION: " + change + "; keep the gain with tools/record-costs");
          }
        });
    assertThat(excesses).as("costs that have grown; see tools/record-costs").isEmpty();
  }
}
