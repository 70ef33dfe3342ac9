package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.datalog.value.SizeLimits;

/** Each test stores more bytes than a node's heap holds, in a form that takes little disk. */
@Timeout(300)
class LargeFactsIT {
  private static final String RULES = ".decl note(key: int, text: text). .decl key(key: int).";

  @Test
  void theLongestFactsAreNotKeptInMemory(@TempDir Path scratch) throws Exception {
    try (LocalCluster cluster = start(scratch)) {
      PeerClient owner = cluster.owner("a");
      String text = "y".repeat(SizeLimits.TEXT_BYTES);
      for (int first = 0; first < 18_000; first += 60) {
        var changes = new Changes();
        IntStream.range(first, first + 60).forEach(key -> changes.add("note", key, text));
        owner.write(changes);
      }
      assertThat(owner.ask("?- note(299, T).").rows()).containsExactly(List.of(text));
    }
  }

  @Test
  void factsThatCompressWellGetAHashIndex(@TempDir Path scratch) throws Exception {
    try (LocalCluster cluster = start(scratch)) {
      PeerClient owner = cluster.owner("a");
      String text = "y".repeat(1900);
      for (int first = 0; first < 80_000; first += 500) {
        var changes = new Changes();
        IntStream.range(first, first + 500).forEach(key -> changes.add("note", key, text));
        owner.write(changes.add("key", first));
      }
      // A restart moves the facts out of the write buffers, where they are not compressed.
      cluster.nodes().forEach(LocalNode::kill);
      cluster.up();

      PeerClient primary = owner.eachCopy().getFirst();
      for (int round = 0; !cluster.primaryOf("a").log().contains("HashIndexes: wrote"); round++) {
        String query = "?- key(F), K = F + %d, note(K, _).".formatted(round % 500);
        assertThat(primary.ask(query).rows()).hasSize(160);
      }
      assertThat(primary.ask("?- note(79999, T).").rows()).containsExactly(List.of(text));
    }
  }

  private static LocalCluster start(Path scratch) throws Exception {
    LocalCluster cluster = LocalCluster.init(scratch, List.of("a"), 2);
    cluster.nodes().forEach(node -> node.useJavaOptions("-Xmx128m"));
    cluster.up();
    cluster.owner("a").installRules(RULES);
    return cluster;
  }
}
