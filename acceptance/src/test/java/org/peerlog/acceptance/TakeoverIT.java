package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Tokens;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.access.Token;
import org.peerlog.peer.access.TokenFile;

/** The rival hosts acme's replica, and tries to get at acme with real commands and processes. */
class TakeoverIT {
  private static final Changes FORGERY = new Changes().add("price", "B-220", 0);

  @TempDir Path scratch;

  @Test
  void onlyTheOwnersKeyAndTokensGiveAnOwnersRights() throws Exception {
    try (var cluster = LocalCluster.start(scratch, List.of("acme", "rival"), 2)) {
      cluster.owner("acme").installRules(".decl price(part: text, cents: int).");
      cluster.owner("acme").write(new Changes().add("price", "B-220", 1999));
      cluster.owner("rival").installRules(".decl seen(part: text, cents: int). .export seen.");

      aCraftedRecordIsShownAndSendsNothingPrivate(cluster);
      aTokenPlantedAtTheReplicaIsUselessAtThePrimary(cluster);
      aTokenOverheardAtTheReplicaChangesNothing(cluster);
      theOwnersKeyGetsATokenAndAnotherKeyDoesNot(cluster);
    }
  }

  private void aCraftedRecordIsShownAndSendsNothingPrivate(LocalCluster cluster) throws Exception {
    String query = "?- price@S(P, C), S = acme, seen@rival(P, C).";
    Path record = scratch.resolve("crafted.json");
    Launcher.run("query", "--cluster", cluster.folder(), "--at=acme", "--record", record, query)
        .expect(0);

    Launcher.Result verified = Launcher.run("verify", record, "--cluster", cluster.folder());
    assertThat(verified.exitCode()).isNotZero();
    assertThat(verified.err()).contains(query);
    assertThat(verified.out() + verified.err()).contains("denied").doesNotContain("Verified");
  }

  private static void aTokenPlantedAtTheReplicaIsUselessAtThePrimary(LocalCluster cluster)
      throws Exception {
    LocalNode host = cluster.replicaOf("acme");
    Token.Minted planted = Token.mint("owner", Role.OWNER, null);
    host.stop();
    TokenFile.of(host.folder(), "acme").add(planted.token());
    TokenFile.of(host.data(), "acme").add(planted.token());
    host.start();
    cluster.awaitServing();

    assertRefused(atPrimary(cluster, planted.secret()), 401);
  }

  private static void aTokenOverheardAtTheReplicaChangesNothing(LocalCluster cluster)
      throws Exception {
    String id =
        cluster.owner("acme").createToken("dana", "auditor", Duration.ofDays(1)).get("id").asText();
    String whole = cluster.description().peer("acme").ownerToken();
    PeerClient overheard = atPrimary(cluster, Tokens.readOnly(whole));

    assertRefused(overheard, 403);
    assertThatThrownBy(() -> overheard.revokeToken(id)).hasMessageContaining("read-only");
  }

  private static void theOwnersKeyGetsATokenAndAnotherKeyDoesNot(LocalCluster cluster)
      throws Exception {
    Path owners = cluster.folder().resolve("owners");
    String token = Launcher.run("owner", "token", owners.resolve("acme")).expect(0).out().strip();
    assertThat(atPrimary(cluster, token).write(new Changes())).isEqualTo(3);

    Files.copy(
        owners.resolve("acme/placement.txt"),
        owners.resolve("rival/placement.txt"),
        StandardCopyOption.REPLACE_EXISTING);
    Launcher.Result refused = Launcher.run("owner", "token", owners.resolve("rival"));
    assertThat(refused.out()).isEmpty();
    assertThat(refused.err()).contains("not this peer's owner's key");
  }

  private static void assertRefused(PeerClient intruder, int status) {
    assertThatThrownBy(() -> intruder.write(FORGERY))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.status()).isEqualTo(status));
    assertThatThrownBy(() -> intruder.createToken("mine", "owner", Duration.ofDays(1)))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.status()).isEqualTo(status));
  }

  private static PeerClient atPrimary(LocalCluster cluster, String token) {
    Cluster description = cluster.description();
    return description.client("acme", token, List.of(description.peer("acme").primary()));
  }
}
