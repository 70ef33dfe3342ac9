package org.peerlog.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.config.NodeFolder;
import org.peerlog.config.TextFiles;
import org.peerlog.trust.Keys;
import org.peerlog.trust.Pem;
import org.peerlog.trust.Placement;
import org.peerlog.trust.Register;

/** Starts from a cluster whose directory is as it was written before there were owners' keys. */
class ClusterUpgradeTest {
  @TempDir Path folder;
  private Register before;

  @BeforeEach
  void makeAnOldCluster() throws IOException {
    new ClusterInit(folder, List.of("gone", "acme", "bolt"), ClusterInit.loopback(3), 7400).run();
    var admin = AuthorityFolder.open(folder.resolve("authority"));
    admin.removePeer("gone"); // So that the peers' numbers do not follow from their order.
    before = admin.directory().register();
    String body =
        admin
            .directory()
            .text()
            .replace("peerlog-directory 2", "peerlog-directory 1")
            .replaceAll("(?m)^(peer \\d+ \\S+ \\d+ \\d+) .*$", "$1")
            .replaceAll("(?m)^signature .*\n", "");
    var key = TextFiles.parse(folder.resolve("authority/authority.key"), Pem::keys).getPrivate();
    String signature = Base64.getEncoder().encodeToString(Keys.sign(key, body.getBytes(UTF_8)));
    for (String home : List.of("authority", "nodes/n0", "nodes/n1", "nodes/n2")) {
      Files.writeString(
          folder.resolve(home).resolve("directory.txt"), body + "signature " + signature + "\n");
    }
    Files.move(folder.resolve("owners"), folder.resolve("elsewhere"));
  }

  @Test
  void aNodeNamesTheCommandAndThenStartsWithEveryNumberAndKeyUnchanged() {
    assertThatThrownBy(() -> NodeFolder.open(folder.resolve("nodes/n1")))
        .hasMessageContaining("peerlog cluster upgrade");

    for (int times = 0; times < 2; times++) {
      assertThat(new ClusterUpgrade(folder).run()).isEmpty();
      for (String node : List.of("n0", "n1", "n2")) {
        Register after =
            NodeFolder.open(folder.resolve("nodes").resolve(node)).signedDirectory().register();
        assertThat(after.nodes()).isEqualTo(before.nodes());
        assertThat(after.peers()).isEqualTo(before.peers());
        assertThat(after.nextPeer()).isEqualTo(before.nextPeer());
        assertThat(after.serial()).isEqualTo(before.serial() + 1);
        assertThat(after.placement("acme"))
            .isEqualTo(new OwnerFolder(folder.resolve("owners/acme")).placement());
      }
    }
  }

  @Test
  void theAdministratorNeedsEveryOwnersPlacementAndCanMoveNoCopy() {
    Path authority = folder.resolve("authority");
    Placement acme = before.placement("acme");
    Placement bolt = before.placement("bolt");
    Placement swapped =
        new OwnerFolder(folder.resolve("bolt")).place("bolt", bolt.replica(), bolt.primary(), true);

    assertThatThrownBy(() -> AuthorityFolder.upgrade(authority, List.of(acme)))
        .hasMessageContaining("none for bolt");
    assertThatThrownBy(() -> AuthorityFolder.upgrade(authority, List.of(acme, swapped)))
        .hasMessageContaining("moves no copy");

    Path directory = AuthorityFolder.upgrade(authority, List.of(bolt, acme)).directoryFile();
    new MemberFolder(folder.resolve("nodes/n2")).install(List.of(directory));
    assertThat(NodeFolder.open(folder.resolve("nodes/n2")).signedDirectory().register().peers())
        .isEqualTo(before.peers());
  }

  @Test
  void aChangedDirectoryIsNotSignedAgain() throws IOException {
    Path file = folder.resolve("authority/directory.txt");
    Files.writeString(file, Files.readString(file).replace("acme 1 2", "acme 0 2"));
    assertThatThrownBy(() -> new ClusterUpgrade(folder).run())
        .hasMessageContaining("changed after signing");
  }
}
