package org.peerlog.keelworks;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.keelworks.graph.Scale;

class OwnSourcesTest {
  private static final Scale SCALE = new Scale(30, 50_000);

  @Test
  void theVariantKeepsTheMainJobsFactsAndMarksOnlyBoughtParts() throws IOException {
    var usual = new Keelworks(7, SCALE);
    var own = new Keelworks(7, SCALE, Rules.BENCHMARK_WITH_OWN_SOURCES);
    for (Relation relation : List.of(Relation.PART, Relation.BOM, Relation.CERTIFICATE)) {
      assertThat(rows(own, relation)).isEqualTo(rows(usual, relation));
    }
    var bought = new HashSet<String>();
    for (Relation links : List.of(Relation.BOM, Relation.SUBSTITUTE)) {
      rows(own, links).stream()
          .filter(row -> !row.getFirst().equals(row.getLast()))
          .forEach(row -> bought.add(row.getFirst() + row.get(2)));
    }
    for (Relation marks : List.of(Relation.SEALED, Relation.KIT)) {
      assertThat(rows(usual, marks)).isEmpty();
      assertThat(rows(own, marks))
          .isNotEmpty()
          .doesNotHaveDuplicates()
          .allMatch(row -> bought.contains(row.getFirst() + row.getLast()));
    }
  }

  @Test
  void aConsumableIsRawAndAPackIsItsSuppliersPart() throws IOException {
    var world = new Keelworks(7, SCALE, Rules.STANDARD_WITH_OWN_SOURCES);
    var raw = new HashSet<>(rows(world, Relation.RAW));
    var parts = new HashSet<>(rows(world, Relation.PART));

    assertThat(rows(world, Relation.CONSUMABLE))
        .isNotEmpty()
        .allMatch(row -> raw.contains(List.of(row.get(3), row.get(2))));
    assertThat(rows(world, Relation.PACK))
        .anyMatch(row -> row.getFirst().equals(row.getLast()))
        .anyMatch(row -> !row.getFirst().equals(row.getLast()))
        .allMatch(row -> parts.contains(List.of(row.get(3), row.get(2))));
  }

  /** Each after the name of the peer that holds it. */
  private static List<List<String>> rows(Keelworks world, Relation relation) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    for (int peer = 0; peer < SCALE.peers(); peer++) {
      if (Facts.relations(world, peer).contains(relation)) {
        var out = new ByteArrayOutputStream();
        Facts.write(world, peer, relation, out);
        String name = world.peers().get(peer);
        out.toString(US_ASCII)
            .lines()
            .skip(1)
            .forEach(line -> rows.add(List.of((name + "," + line).split(",", -1))));
      }
    }
    return rows;
  }
}
