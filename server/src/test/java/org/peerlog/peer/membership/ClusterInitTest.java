package org.peerlog.peer.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.trust.Claims;

class ClusterInitTest {
  @TempDir Path folder;

  @Test
  void peersAndPortsAreLaidOutAsTheInterfaceSays() throws Exception {
    List<String> hosts = List.of("127.0.0.1", "a.example", "a.example", "2001:db8::1");
    new ClusterInit(folder, List.of("a", "b", "c", "d", "e"), hosts, 7400).run();

    JsonNode cluster = new ObjectMapper().readTree(folder.resolve("cluster.json").toFile());
    assertThat(cluster.get("nodes").findValuesAsText("url"))
        .containsExactly(
            "http://127.0.0.1:7400",
            "https://a.example:7400",
            "https://a.example:7402",
            "https://[2001:db8::1]:7400");
    assertThat(cluster.get("peers").findValuesAsText("primary"))
        .containsExactly("n0", "n1", "n2", "n3", "n0");
    assertThat(cluster.get("peers").findValuesAsText("replica"))
        .containsExactly("n1", "n2", "n3", "n0", "n1");

    assertThat(NodeFolder.open(folder.resolve("nodes/n0")).listenHost()).isEqualTo("127.0.0.1");
    NodeFolder remote = NodeFolder.open(folder.resolve("nodes/n1"));
    assertThat(remote.id()).isOne();
    assertThat(remote.listenHost()).isEqualTo("0.0.0.0");
    assertThat(remote.credentials().certificate().getSubjectAlternativeNames())
        .contains(List.of(2, "a.example"));
    assertThat(Claims.of(remote.credentials().certificate()).peers())
        .containsExactly("a", "b", "e");
    for (String secret : List.of("cluster.json", "authority/authority.key", "nodes/n0/node.key")) {
      assertThat(Files.getPosixFilePermissions(folder.resolve(secret)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void twinsHoldEachOthersReplicas() throws Exception {
    List<String> peers = List.of("a", "b", "c", "d", "e", "f");
    List<String> five = ClusterInit.loopback(5);
    for (List<Integer> bad : List.of(List.of(0), List.of(0, 5), List.of(0, 1, 1, 2))) {
      assertRefused(new ClusterInit(folder, peers, five, 7400, 2, bad), "pairs of nodes");
    }
    assertRefused(new ClusterInit(folder, peers, five, 7400, 3, List.of(0, 1)), "can't have 3");
    assertRefused(
        new ClusterInit(folder, peers, five, 7400, 2, List.of(0, 3, 2, 1)), "node 4 alone");
    new ClusterInit(folder, peers, five, 7400, 2, List.of(0, 3)).run();

    JsonNode cluster = new ObjectMapper().readTree(folder.resolve("cluster.json").toFile());
    assertThat(cluster.get("peers").findValuesAsText("primary"))
        .containsExactly("n0", "n1", "n2", "n3", "n4", "n0");
    assertThat(cluster.get("peers").findValuesAsText("replica"))
        .containsExactly("n3", "n2", "n4", "n0", "n1", "n3");
  }

  @Test
  void badInputIsExplainedAndWritesNothing() {
    List<String> two = ClusterInit.loopback(2);
    assertRefused(new ClusterInit(folder, List.of("a"), ClusterInit.loopback(1), 7400), "2 nodes");
    assertRefused(new ClusterInit(folder, List.of("Acme"), two, 7400), "cannot name a peer");
    assertRefused(new ClusterInit(folder, List.of("a"), two, 65_533), "port 65536");
    assertRefused(new ClusterInit(folder, List.of("a"), List.of("h", "h:80"), 7400), "\"h:80\"");
    assertThat(folder).isEmptyDirectory();

    var good = new ClusterInit(folder, List.of("a"), two, 7400);
    good.run();
    assertRefused(good, "exists already");
  }

  @Test
  void aRepeatedPeerIsPointedAt() throws Exception {
    Path file = Files.writeString(folder.resolve("peers.txt"), "acme\n\nsmelt\nacme\n");
    assertThatThrownBy(() -> ClusterInit.readPeers(file))
        .hasMessageContaining("peers.txt:4: acme is on line 1 too");
  }

  private static void assertRefused(ClusterInit init, String words) {
    assertThatThrownBy(init::run).isInstanceOf(ConfigException.class).hasMessageContaining(words);
  }
}
