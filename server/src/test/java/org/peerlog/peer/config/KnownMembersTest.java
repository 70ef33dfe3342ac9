package org.peerlog.peer.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

class KnownMembersTest {
  private Path node;
  private Register first;
  private Placement real;

  @BeforeEach
  void meetAcme(@TempDir Path folder) {
    new ClusterInit(folder, List.of("acme"), ClusterInit.loopback(2), 7400).run();
    node = folder.resolve("nodes/n0");
    first = NodeFolder.open(node).signedDirectory().register();
    real = first.placement("acme");
  }

  @Test
  void anotherOwnersKeyIsUnknownUntilTheOperatorDeletesTheLine() throws IOException {
    Register next =
        first.withPeer(
            Placement.sign(Keys.generate(), "acme", Instant.now(), real.hosts(), Placement.NOBODY),
            0,
            1);
    assertThat(KnownMembers.withUnknownOwners(node, Register.EMPTY)).isEmpty();
    assertThat(KnownMembers.withUnknownOwners(node, next)).containsExactly("acme");
    assertThat(KnownMembers.withUnknownOwners(node, next)).containsExactly("acme");

    Files.writeString(node.resolve(KnownMembers.FILE), "");
    assertThat(KnownMembers.withUnknownOwners(node, next)).isEmpty();
  }

  @Test
  void aDamagedKeyIsRepairedFromThePlacementThatWasLastAccepted() throws IOException {
    Path file = node.resolve(KnownMembers.FILE);
    byte[] whole = Files.readAllBytes(file);
    byte[] damaged = whole.clone();
    damaged[20] = (byte) 0xff;
    Files.write(file, damaged);
    assertThat(KnownMembers.withUnknownOwners(node, first)).isEmpty();
    assertThat(file).hasBinaryContent(whole);
  }

  @Test
  void noDamagedByteLetsAnotherKeyInOrKeepsTheKnownOneOut() throws IOException {
    Register next =
        first.withPeer(
            Placement.sign(Keys.generate(), "acme", Instant.now(), real.hosts(), Placement.NOBODY),
            0,
            1);
    Path file = node.resolve(KnownMembers.FILE);
    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at++) {
      Files.write(file, flipped(whole, at));
      assertThat(KnownMembers.withUnknownOwners(node, first)).as("byte %d", at).isEmpty();
      Files.write(file, flipped(whole, at));
      for (int start = 0; start < 2; start++) {
        assertThat(KnownMembers.withUnknownOwners(node, next)).as("byte %d", at).contains("acme");
      }
    }
  }

  @Test
  void anyDamagedByteOfTheOwnersIsRepaired() throws IOException {
    Path file = node.resolve(KnownOwners.FILE);
    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at++) {
      Files.write(file, flipped(whole, at));
      KnownOwners.check(node, first, first, 0).save();
      assertThat(file).as("byte %d", at).hasBinaryContent(whole);
    }
  }

  private static byte[] flipped(byte[] whole, int at) {
    byte[] damaged = whole.clone();
    damaged[at] ^= (byte) 0x80;
    return damaged;
  }

  @Test
  void theKnownKeyMustHaveSignedThePlacementThatNamesIt() {
    var forged =
        new Placement(
            "acme",
            real.ownerKey(),
            real.signedAtMillis(),
            real.replica(),
            real.primary(),
            real.historyText(),
            real.signature());
    assertThat(KnownMembers.withUnknownOwners(node, first.withPeer(forged, 1, 0)))
        .containsExactly("acme");
  }
}
