package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;

class BackupIT {
  @Test
  void aPeerThatLostBothDisksComesBackFromItsBackup(@TempDir Path scratch) throws Exception {
    try (var cluster = LocalCluster.start(scratch, List.of("acme"), 2)) {
      PeerClient acme = cluster.owner("acme");
      acme.installRules(".decl part(id: text).");
      acme.write(new Changes().add("part", "K-7731"));
      Path file = scratch.resolve("acme.zip");

      Launcher.run("backup", "--cluster", cluster.folder(), "--at", "acme", "--auditor", file)
          .expect(1);
      assertThat(file).doesNotExist();
      var saved = Launcher.run("backup", "--cluster", cluster.folder(), "--at", "acme", file);
      assertThat(saved.expect(0).out()).startsWith("Saved acme at version 2");

      Path letter = Files.writeString(scratch.resolve("letter.txt"), "Dear auditor");
      Launcher.run("backup", "--cluster", cluster.folder(), "--at", "acme", letter).expect(1);
      assertThat(letter).hasContent("Dear auditor");
      Launcher.run("backup", "--cluster", cluster.folder(), "--at", "acme", "--force", letter)
          .expect(0);

      LocalNode replica = cluster.replicaOf("acme");
      assertThat(Launcher.run("restore", file, replica.folder()).expect(1).err())
          .contains("in use");
      replica.kill();
      assertThat(Launcher.run("restore", file, replica.folder()).expect(2).err())
          .contains("already holds version", "the backup has version 2");
      cluster.primaryOf("acme").wipe();
      replica.wipe();
      Path junk = Files.writeString(scratch.resolve("junk.zip"), "no backup");
      Launcher.run("restore", junk, replica.folder()).expect(2);
      Path key = replica.folder().resolve("node.key");
      if (System.getProperty("user.name").equals("root")) { // As if the node ran as a service.
        Files.setOwner(
            key, key.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("4242"));
      }
      Launcher.run("restore", file, replica.folder()).expect(0);
      try (var restored = Files.walk(replica.folder().resolve("data/peers"))) {
        assertThat(restored)
            .allSatisfy(each -> assertThat(Files.getOwner(each)).isEqualTo(Files.getOwner(key)));
      }
      cluster.up();

      long restored = acme.status().version();
      assertThat(restored).isGreaterThan(System.currentTimeMillis());
      assertThat(acme.write(new Changes().add("part", "K-7740"))).isEqualTo(restored + 1);
      assertThat(acme.ask(Query.of("?- part(P).").asOf(Map.of("acme", 2L))).rows())
          .containsExactly(List.of("K-7731"));
      assertThat(acme.ask("?- part(P).").rows())
          .containsExactlyInAnyOrder(List.of("K-7731"), List.of("K-7740"));
    }
  }
}
