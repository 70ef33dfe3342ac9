package org.peerlog.peer.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.TrustException;

/**
 * The administrator signs whatever it likes, to have acme's primary replicate to its own node, n2.
 */
class HostileAdministratorTest {
  @TempDir Path folder;
  private NodeFolder victim;
  private String honest;
  private String acme;
  private int serial = 1;

  @BeforeEach
  void found() {
    new ClusterInit(folder, List.of("acme"), ClusterInit.loopback(3), 7400).run();
    victim = NodeFolder.open(home(0));
    honest = victim.signedDirectory().text();
    acme = lineOf("peer 0 acme ");
  }

  @Test
  void aCopyPlacedWithoutTheOwnerIsRefusedByARunningNodeAnInstallationAndAStart()
      throws IOException {
    String forged = signed(honest.replace("acme 0 1", "acme 0 2"));
    assertRefused(forged, "has not signed");
    Path file = Files.writeString(folder.resolve("forged.txt"), forged);
    assertThatThrownBy(() -> new MemberFolder(home(0)).install(List.of(file)))
        .hasMessageContaining("has not signed");
    Files.writeString(home(0).resolve(NodeFolder.DIRECTORY), forged);
    assertThatThrownBy(() -> NodeFolder.open(home(0))).hasMessageContaining("has not signed");
  }

  @Test
  void thePartnerCannotBeGivenAnotherKeyOrAddress() {
    assertRefused(signed(honest.replace(host(1).key(), host(2).key())), "has not signed");
    assertRefused(signed(honest.replace(host(1).url(), "https://evil:7400")), "has not signed");
  }

  @Test
  void aNodeCannotHideBehindThePartnersNumber() {
    assertRefused(signed(honest.replace("node 2 n2", "node 1 n2")), "lists 1 twice");
  }

  @Test
  void theOwnerCannotBeChangedEvenByRemovingThePeerAndAddingItAgain() {
    assertRefused(signed(honest.replace(acme, impostor(0, "acme"))), "another owner's key");
    assertThat(victim.offer(signed(honest.replace(acme + "\n", "")))).isTrue();
    victim = NodeFolder.open(home(0));
    assertRefused(signed(honest.replace(acme, impostor(1, "acme"))), "another owner's key");
  }

  @Test
  void aPeerCannotBeRenamed() {
    assertRefused(signed(honest.replace(acme, impostor(0, "other"))), "number of another peer");
    String alias = impostor(1, "other").replace(" other ", " ./acme ");
    assertRefused(signed(honest.replace(acme, alias)), "cannot name");
  }

  @Test
  void aNumberThatWasGivenUpCannotPassToAnotherPeer() throws IOException {
    String renumbered =
        honest.replace("peer 0 acme", "peer 5 acme").replace("next 3 1", "next 3 6");
    assertThat(victim.offer(signed(renumbered))).isTrue();
    String reused =
        signed(renumbered.replace("peer 5 acme", impostor(0, "other") + "\npeer 5 acme"));
    assertRefused(reused, "number of another peer");
    Path file = Files.writeString(folder.resolve("reused.txt"), reused);
    assertThatThrownBy(() -> new MemberFolder(home(0)).install(List.of(file)))
        .hasMessageContaining("number of another peer");
    assertRefused(signed(honest.replace(acme + "\n", "")), "lowers the next");
  }

  @Test
  void twoNodesCannotSwapNumbers() {
    String swapped =
        honest
            .replace("node 1 n1", "node 2 n1")
            .replace("node 2 n2", "node 1 n2")
            .replace("acme 0 1", "acme 0 2");
    assertRefused(signed(swapped), "number of another node");
  }

  @Test
  void aPlacementThatTheOwnerHasReplacedCannotComeBack() {
    var owner = new OwnerFolder(folder.resolve("owners/acme"));
    Placement moved = owner.place("acme", request(0), request(2), true);
    assertThat(victim.offer(signed(honest.replace(acme, line(0, moved))))).isTrue();
    assertRefused(signed(honest), "that its owner has replaced");
  }

  @Test
  void aPeerCannotBeSentBackToNodesThatItHasLeft() {
    var owner = new OwnerFolder(folder.resolve("owners/acme"));
    String moved =
        signed(honest.replace(acme, line(0, owner.place("acme", request(0), request(2), true))));
    NodeFolder former = NodeFolder.open(home(1));
    NodeFolder present = NodeFolder.open(home(2));
    for (NodeFolder node : List.of(former, present)) {
      victim = node;
      assertThat(victim.offer(moved)).isTrue();
      assertRefused(signed(honest), "that its owner has replaced");
    }
  }

  @Test
  void aNodeThatAPeerHasLeftHasNoSayOverItsNextOwner() {
    victim = NodeFolder.open(home(1));
    assertThat(victim.offer(signed(honest.replace(acme, impostor(0, "acme"))))).isTrue();
  }

  @Test
  void aNodesOperatorCanAcceptANewOwner() throws IOException {
    Files.writeString(home(0).resolve(KnownOwners.FILE), "");
    assertThat(victim.offer(signed(honest.replace(acme, impostor(0, "acme"))))).isTrue();
  }

  private void assertRefused(String directory, String words) {
    long before = victim.get().serial();
    assertThatThrownBy(() -> victim.offer(directory))
        .isInstanceOf(TrustException.class)
        .hasMessageContaining(words);
    assertThat(victim.get().serial()).isEqualTo(before);
  }

  private String impostor(int id, String peer) {
    return line(
        id,
        Placement.sign(Keys.generate(), peer, Instant.now(), host(0), host(2), Placement.NOBODY));
  }

  private static String line(int id, Placement on0And2) {
    return "peer %d %s 0 2 %s %d %s %s"
        .formatted(
            id,
            on0And2.peer(),
            on0And2.ownerKey(),
            on0And2.signedAtMillis(),
            on0And2.historyText(),
            on0And2.signature());
  }

  private String signed(String edited) {
    KeyPair authority = TextFiles.parse(folder.resolve("authority/authority.key"), Pem::keys);
    String body =
        edited
            .substring(0, edited.indexOf("\nsignature ") + 1)
            .replace("serial 1\n", "serial " + ++serial + "\n");
    byte[] signature = Keys.sign(authority.getPrivate(), body.getBytes(UTF_8));
    return body + "signature " + Base64.getEncoder().encodeToString(signature) + "\n";
  }

  private String lineOf(String start) {
    return honest.lines().filter(line -> line.startsWith(start)).findFirst().orElseThrow();
  }

  private Placement.Host host(int node) {
    return Placement.Host.of(request(node));
  }

  private JoinRequest request(int node) {
    return new MemberFolder(home(node)).lastRequest();
  }

  private Path home(int node) {
    return folder.resolve("nodes/n" + node);
  }
}
