package org.peerlog.keelworks;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.keelworks.demo.Demo;
import org.peerlog.keelworks.graph.Scale;

/** What peers generate separately fits together. */
class FactsTest {
  @ParameterizedTest
  @CsvSource({"2, 200", "10, 5000", "60, 100000"})
  void everyEdgeCanBeFoundFromBothEnds(int peers, long facts) {
    var graph = new Keelworks(7, new Scale(peers, facts, 1)).graph();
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

  @Test
  void makersKnowExactlyWhoBuysEachPart() throws IOException {
    var world = new Keelworks(7, new Scale(60, 100_000));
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
    assertThat(total).isBetween(85_000, 120_000);
  }

  @Test
  void unrelatedFactsOnlyAdd() throws IOException {
    Set<String> few = facts(new Keelworks(7, new Scale(10, 5_000)), 0);
    Set<String> many = facts(new Keelworks(7, new Scale(10, 5_000, 100)), 0);
    assertThat(many.containsAll(few)).isTrue();
    assertThat(many.size()).isGreaterThan(70 * few.size());
  }

  @Test
  void everyWriteRemovesFactsThatAreThereAndAddsFactsThatAreNot() throws IOException {
    var world = new Keelworks(7, new Scale(10, 5_000));
    var writes = new Writes(world);
    for (int peer = 0; peer < 10; peer++) {
      Set<String> stored = facts(world, peer);
      for (int k = 0; k < 1_200; k++) {
        Writes.Write write = writes.write(peer, k);
        assertThat(write.add()).isNotEmpty();
        write.remove().forEach(fact -> assertThat(stored.remove(line(fact))).isTrue());
        write.add().forEach(fact -> assertThat(stored.add(line(fact))).isTrue());
      }
    }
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
