package org.peerlog.keelworks;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.keelworks.demo.Demo;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.Scale;
import org.peerlog.keelworks.graph.SupplyGraph;

/** What peers generate separately fits together. */
class FactsTest {
  @ParameterizedTest
  @CsvSource({
    "2, 200, false",
    "10, 5000, false",
    "60, 100000, false",
    "2, 200, true",
    "60, 100000, true"
  })
  void everyEdgeCanBeFoundFromBothEnds(int peers, long facts, boolean manyLoops) {
    var graph = new Keelworks(7, new Scale(peers, facts, 1, manyLoops)).graph();
    var down = new HashSet<List<Long>>();
    var up = new HashSet<List<Long>>();
    var bill = new LongArrayList();
    for (int i = 0; i < 2 * peers; i++) {
      graph.parts(
          i / 2,
          i % 2,
          part -> {
            graph.components(part, bill);
            bill.forEach(component -> down.add(List.of(part, component)));
            graph.users(part).forEach(user -> up.add(List.of(user, part)));
          });
    }
    assertThat(up.equals(down)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void makersKnowExactlyWhoBuysEachPart(boolean manyLoops) throws IOException {
    var world = new Keelworks(7, new Scale(60, 100_000, 0, manyLoops));
    var bought = new HashSet<String>();
    var sold = new HashSet<String>();
    int total = 0;
    for (int peer = 0; peer < 60; peer++) {
      String name = world.peers().get(peer);
      for (String fact : facts(world, peer)) {
        total++;
        List<String> row = List.of(fact.split(",", -1));
        if (row.getFirst().matches("bom|substitute") && !row.get(3).equals(name)) {
          bought.add(row.get(2) + row.get(3) + name);
        } else if (row.getFirst().equals("sold")) {
          sold.add(row.get(1) + name + row.get(2));
        }
      }
    }
    assertThat(sold.equals(bought)).isTrue();
    // The variant's loops come on top of the facts asked for.
    assertThat(total).isBetween(85_000, manyLoops ? 130_000 : 120_000);
  }

  @Test
  void unrelatedFactsOnlyAdd() throws IOException {
    Set<String> few = facts(new Keelworks(7, new Scale(10, 5_000)), 0);
    Set<String> many = facts(new Keelworks(7, new Scale(10, 5_000, 100)), 0);
    assertThat(many.containsAll(few)).isTrue();
    assertThat(many.size()).isGreaterThan(70 * few.size());
  }

  @ParameterizedTest
  @CsvSource({
    "false, BENCHMARK",
    "true, BENCHMARK",
    "true, STANDARD",
    "true, STANDARD_WITH_ADDITIONS",
    "false, BENCHMARK_WITH_OWN_SOURCES",
    "false, STANDARD_WITH_OWN_SOURCES"
  })
  void everyWriteRemovesFactsThatAreThereAndAddsFactsThatAreNot(boolean manyLoops, Rules rules)
      throws IOException {
    var world = new Keelworks(7, new Scale(10, 5_000, 0, manyLoops), rules);
    var writes = new Writes(world);
    for (int peer = 0; peer < 10; peer++) {
      Set<String> stored = facts(world, peer);
      for (int k = 0; k < 1_200; k++) {
        Writes.Write write = writes.write(peer, k);
        assertThat(write.add().size() + write.remove().size()).isPositive();
        write.remove().forEach(fact -> assertThat(stored.remove(line(fact))).isTrue());
        write.add().forEach(fact -> assertThat(stored.add(line(fact))).isTrue());
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Rules.class)
  void aSyncChangesAThousandthOfTheCertificatesAndLines(Rules rules) throws IOException {
    var world = new Keelworks(7, new Scale(10, 1_000_000), rules);
    var writes = new Writes(world);
    Map<Boolean, Double> stored = new HashMap<>();
    Map<Boolean, Double> changed = new HashMap<>();
    for (int peer = 0; peer < 10; peer++) {
      Set<String> facts = facts(world, peer);
      facts.forEach(fact -> count(fact, 1, stored));
      for (Writes.Write sync : List.of(writes.sync(peer, 1), writes.sync(peer, 2))) {
        sync.remove().forEach(fact -> assertThat(facts.remove(line(fact))).isTrue());
        sync.add().forEach(fact -> assertThat(facts.add(line(fact))).isTrue());
        Stream.concat(sync.remove().stream(), sync.add().stream())
            .forEach(fact -> count(line(fact), 0.5, changed));
      }
    }

    assertThat(changed).hasSize(2);
    // A certificate that changes is removed and added. So small a graph is a fifth guards' parts.
    changed.forEach(
        (isLine, facts) ->
            assertThat(facts / (isLine ? 1 : 2) / stored.getOrDefault(isLine, 0.0))
                .isBetween(0.0007, 0.0013));
  }

  private static void count(String fact, double weight, Map<Boolean, Double> byIsLine) {
    if (fact.matches("(bom|routing|certificate|approval),.*")) {
      byIsLine.merge(fact.matches("(bom|routing),.*"), weight, Double::sum);
    }
  }

  /** Old commits are compared on this data, so it must never change. */
  @ParameterizedTest
  @CsvSource({
    "60, 100000, 1, BENCHMARK, 2656734285",
    "12, 6000, 0, STANDARD, 1495170648",
    "400, 2000000, 0, BENCHMARK, 3488691515"
  })
  void theMainJobsFactsWritesAndAuditsAreWhatTheyAlwaysWere(
      int peers, long facts, int unrelated, Rules rules, long checksum) throws IOException {
    var world = new Keelworks(1, new Scale(peers, facts, unrelated), rules);
    var writes = new Writes(world);
    var audits = new Audits(world, Audits.Subjects.ZIPF, 0);
    var all = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32());
    for (int peer = 0; peer < peers; peer++) {
      for (Relation relation : Facts.relations(world, peer)) {
        if (relation == Relation.RAW) {
          all.write(rawApartFromScrap(world, peer));
        } else {
          Facts.write(world, peer, relation, all);
        }
      }
      for (int k = 0; k < 600; k++) {
        all.write(writes.write(peer, k).toString().getBytes(US_ASCII));
      }
      all.write(audits.next().text(world).getBytes(US_ASCII));
    }
    assertThat(all.getChecksum().getValue()).isEqualTo(checksum);
  }

  /**
   * Scrap was listed later. It has a bill too, so an old commit's audit takes no notice of that.
   */
  private static byte[] rawApartFromScrap(Keelworks world, int peer) throws IOException {
    var out = new ByteArrayOutputStream();
    Facts.write(world, peer, Relation.RAW, out);
    return out.toString(US_ASCII)
        .lines()
        .filter(line -> line.equals("part") || !SupplyGraph.isScrap(Parts.named(line)))
        .collect(Collectors.joining("\n", "", "\n"))
        .getBytes(US_ASCII);
  }

  @Test
  void theDemoHasADozenMembersAndHundredsOfParts() {
    List<Demo.Member> members = Demo.members(LocalDate.of(2027, 1, 4));
    assertThat(members).hasSize(12);
    assertThat(members.stream().mapToLong(m -> m.facts().getOrDefault("part", "").lines().count()))
        .allMatch(lines -> lines > 1);
    assertThat(members.getFirst().facts().get("bom")).contains("FRAME-24,B-220,rivet-co,120\n");
  }

  private static String line(Writes.Fact fact) {
    return fact.values().stream()
        .map(Object::toString)
        .collect(joining(",", fact.relation().id() + ",", ""));
  }

  private static Set<String> facts(Keelworks world, int peer) throws IOException {
    var facts = new HashSet<String>();
    for (Relation relation : Facts.relations(world, peer)) {
      var csv = new ByteArrayOutputStream();
      Facts.write(world, peer, relation, csv);
      for (String row : csv.toString(US_ASCII).lines().skip(1).toList()) {
        assertThat(facts.add(relation.id() + "," + row)).as("%s is not repeated", row).isTrue();
      }
    }
    return facts;
  }
}
