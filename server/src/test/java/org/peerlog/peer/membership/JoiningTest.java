package org.peerlog.peer.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.FormerCopy;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/** The administrator's and the member's steps, and the mistakes that they refuse. */
class JoiningTest {
  @TempDir Path folder;
  private AuthorityFolder admin;

  @BeforeEach
  void acmeJoins() {
    admin = AuthorityFolder.create(folder.resolve("admin"));
    admit(false, request("a1", "a1", "acme"), request("a2", "a2", "acme"));
    place("acme", "a1", "a2");
    member("a1")
        .install(List.of(admin.issuedFile("a1"), admin.directoryFile(), admin.certificateFile()));
  }

  @Test
  void theNodeCanStartAndItsKeyNeverLeftItsFolder() throws IOException {
    assertThat(NodeFolder.open(folder.resolve("a1")).address().url())
        .isEqualTo("https://a1.example:7400");
    String secondLineOfKey = Files.readAllLines(folder.resolve("a1/node.key")).get(1);
    assertThat(contents().entrySet())
        .filteredOn(file -> file.getValue().contains(secondLineOfKey))
        .extracting(Map.Entry::getKey)
        .containsExactly(folder.resolve("a1/node.key"));
  }

  @Test
  void whatRootInstallsBelongsToTheUserThatTheNodeRunsAs() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"));
    Path home = folder.resolve("a1");
    var service =
        home.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("4242");
    try (var files = Files.list(home)) {
      for (Path file : files.toList()) {
        Files.setOwner(file, service);
      }
    }
    JoinRequest same = member("a1").lastRequest();
    member("a1").request(same.claims(), same.endpoint(), true);
    admin.admit(
        List.of(member("a1").lastRequest()),
        List.of(sign("acme", "a1", "a2")),
        Set.of(Allowance.NEW_KEY),
        Duration.ofDays(1));
    member("a1").install(List.of(admin.issuedFile("a1"), admin.directoryFile()));
    try (var files = Files.list(home)) {
      assertThat(files).allSatisfy(file -> assertThat(Files.getOwner(file)).isEqualTo(service));
    }
  }

  @Test
  void numbersAreNeverReused() {
    admin.removePeer("acme");
    assertThat(admin.directory().register().nodes()).isEmpty();
    admit(false, request("a1", "a1", "acme"), request("a2", "a2", "acme"));
    place("acme", "a1", "a2");
    Register register = admin.directory().register();
    assertThat(register.nodes()).extracting(node -> node.address().id()).containsExactly(2, 3);
    assertThat(register.peer("acme").orElseThrow().id()).isOne();
  }

  @Test
  void theAdministratorsMistakesChangeNothing() throws IOException {
    admit(false, request("b1", "b1", "acme"), request("b2", "b2", "acme", "bolt"));
    JoinRequest usurper = request("x1", "a1", "acme");
    JoinRequest secondUsurper = request("x2", "a2", "acme");
    JoinRequest forgetful = request("a2", "a2", "bolt");
    JoinRequest sameKey = request("b1", "b3", "acme");
    var _ = request("b1", "b1", "acme");

    assertRefused(() -> admit(false, usurper), "--replace");
    assertRefused(() -> admit(true, usurper, secondUsurper), "both nodes of acme");
    assertRefused(() -> admit(false, forgetful), "holds acme, which its request leaves out");
    assertRefused(() -> admit(false, sameKey), "the key or a port of node b1");
    Placement bothMoved = sign("acme", "b1", "b2");
    assertRefused(() -> admin.place(bothMoved, false), "moving both copies");
    Placement unwilling = sign("bolt", "b2", "b1");
    assertRefused(() -> admin.place(unwilling, false), "node b1 does not name bolt");
    assertRefused(() -> place("bolt", "b2", "b2"), "different nodes");
    assertRefused(() -> admin.removeNode("a1"), "still holds acme");
    assertRefused(() -> admin.removePeer("bolt"), "no peer bolt");
  }

  @Test
  void noNodeGetsACertificateForAnothersHostUnlessTheAdministratorSaysSo() throws IOException {
    admit(false, requestAt("c1", "2001:db8::1", 7400));
    for (String host : List.of("a1.example", "A1.EXAMPLE", "2001:db8:0:0:0:0:0:1")) {
      JoinRequest newcomer = requestAt("b1", host, 9000);
      assertRefused(() -> admit(false, newcomer), "could then pose as that node");
      JoinRequest moving = requestAt("c1", "a2.example", 9000);
      assertRefused(() -> admit(false, moving), "the host of node a2");
    }
    JoinRequest agreed = requestAt("b1", "a1.example", 9000);
    admin.admit(List.of(agreed), List.of(), Set.of(Allowance.SHARED_HOST), Duration.ofDays(1));
    admit(false, agreed); // A renewal.
  }

  private JoinRequest requestAt(String node, String host, int port) {
    member(node).request(Claims.of(node, List.of()), new Endpoint(host, port, port + 1), false);
    return member(node).lastRequest();
  }

  @Test
  void aMembersMistakesChangeNothing() throws IOException {
    Path older = Files.copy(admin.directoryFile(), folder.resolve("older.txt"));
    admit(false, request("b1", "b1", "bolt"));
    member("a1").install(List.of(admin.directoryFile()));
    Path tampered =
        Files.writeString(
            folder.resolve("tampered.txt"), admin.directory().text().replace("b1.", "evil."));
    var foreign = AuthorityFolder.create(folder.resolve("foreign"));

    assertRefused(() -> install(older), "older than this node's");
    assertRefused(() -> install(tampered), "changed after signing");
    assertRefused(() -> install(foreign.directoryFile()), "not signed by this consortium");
    assertRefused(() -> install(foreign.certificateFile()), "another authority");
    assertRefused(() -> install(admin.issuedFile("a2")), "another key");
    assertRefused(() -> member("b1").install(List.of(admin.issuedFile("b1"))), "three files");
  }

  @Test
  void aRequestThatWasAlteredIsRefused() throws IOException {
    List<String> lines = Files.readAllLines(folder.resolve("a2/request.pem"));
    byte[] der = Base64.getDecoder().decode(String.join("", lines.subList(1, lines.size() - 1)));
    byte[] altered =
        new String(der, StandardCharsets.ISO_8859_1)
            .replace("acme", "evil")
            .getBytes(StandardCharsets.ISO_8859_1);
    String text = lines.getFirst() + Base64.getEncoder().encodeToString(altered) + lines.getLast();
    assertThatThrownBy(() -> JoinRequest.read(text)).hasMessageContaining("changed after signing");
  }

  @Test
  void theAuthorityMovesNoCopyWithoutItsOwner() throws IOException {
    Placement first = new OwnerFolder(folder.resolve("acme")).placement();
    JoinRequest heir = request("x2", "a2", "acme");
    assertRefused(() -> admit(true, heir), "whose owner has not signed");

    admin.admit(
        List.of(heir),
        List.of(sign("acme", "a1", "x2")),
        Set.of(Allowance.NEW_KEY),
        Duration.ofDays(1));
    admit(false, request("b1", "b1", "acme"));
    Placement earlier = sign("acme", "a1", "b1");
    admin.vouchedToBeLatest().place(sign("acme", "x2", "a1"), false);
    assertRefused(() -> admin.place(earlier, false), "has signed a later placement");
    Placement impostor =
        new OwnerFolder(folder.resolve("impostor"))
            .place("acme", member("a1").lastRequest(), member("b1").lastRequest(), true);
    assertRefused(() -> admin.place(impostor, false), "another owner's key");
    assertThatThrownBy(() -> Placement.read(first.text().replace("a2.", "evil.")))
        .hasMessageContaining("has not signed");
  }

  @Test
  void aFormerPrimaryIsNamedUnlessTheOwnerDropsItsTokens() {
    JoinRequest b1 = request("b1", "b1", "acme");
    assertThat(sign("acme", "b1", "a2").history().formerPrimaries()).containsExactly(key("a1"));
    assertThat(sign("acme", "b1", "a2").history().formerPrimaries()).containsExactly(key("a1"));
    var owner = new OwnerFolder(folder.resolve("acme"));
    assertThat(
            owner.place("acme", member("a2").lastRequest(), b1, false).history().formerPrimaries())
        .isEmpty();
  }

  @Test
  void theDirectorySaysWhichPrimaryWasLastInForce() {
    admit(false, request("b1", "b1", "acme"));
    var _ = sign("acme", "a2", "b1");
    place("acme", "b1", "a2");
    place("acme", "b1", "a2");
    assertThat(admin.directory().register().move("acme").formerPrimary()).isEqualTo(key("a1"));
  }

  @Test
  void theDirectorySaysWhichFormerCopiesTheOwnerHasSignedOff() throws IOException {
    JoinRequest b1 = request("b1", "b1", "acme");
    admit(false, b1);
    place("acme", "a1", "b1");
    var acme = admin.directory().register().peer("acme").orElseThrow();
    assertThat(admin.directory().directory().isFormerCopyOff(acme, key("a2"))).isFalse();

    var off = new OwnerChoices(false, true, List.of());
    Placement word =
        new OwnerFolder(folder.resolve("acme")).place("acme", member("a1").lastRequest(), b1, off);
    Placement repeating = sign("acme", "a1", "b1");
    assertRefused(() -> admin.place(repeating, false), "never in force");
    admin.place(word, false);
    admin.place(repeating, false);
    assertThat(admin.directory().directory().isFormerCopyOff(acme, key("a2"))).isTrue();

    place("acme", "a1", "a2");
    assertThat(admin.directory().directory().isFormerCopyOff(acme, key("a2"))).isFalse();
    assertThat(admin.directory().directory().isFormerCopyOff(acme, key("b1"))).isFalse();
  }

  @Test
  void oneStepCannotReplaceOneCopyAndMoveTheOther() throws IOException {
    List<JoinRequest> requests = List.of(request("x1", "a1", "acme"), request("b1", "b1", "acme"));
    List<Placement> placements = List.of(sign("acme", "x1", "b1"));
    assertRefused(
        () -> admin.admit(requests, placements, Set.of(Allowance.NEW_KEY), Duration.ofDays(1)),
        "would lose its facts");
  }

  @Test
  void twoPlacementsInOneStepCannotMoveBothCopies() throws IOException {
    List<JoinRequest> requests = List.of(request("b1", "b1", "acme"), request("b2", "b2", "acme"));
    List<Placement> placements = List.of(sign("acme", "a1", "b2"), sign("acme", "b1", "b2"));
    assertRefused(
        () -> admin.admit(requests, placements, Set.of(), Duration.ofDays(1)),
        "would lose its facts");
  }

  @Test
  void aPeerIsLeftWithItsNewestCopyOnlyOnceThatHasBeenSeenToBeComplete() throws IOException {
    admit(false, request("b1", "b1", "acme"), request("b2", "b2", "acme"));
    long founded = admin.directory().register().placement("acme").signedAtMillis();
    place("acme", "a1", "b2");
    place("acme", "b2", "a1"); // A swap proves nothing.
    long swapped = admin.directory().register().placement("acme").signedAtMillis();

    for (Placement early :
        List.of(sign("acme", "b2", "b1"), seeing("b2", founded), seeing("a1", swapped))) {
      assertRefused(() -> admin.place(early, false), "has not been seen to have its facts");
    }
    admin.place(seeing("b2", swapped), false);
    assertThat(admin.directory().register().move("acme").newcomer()).isEqualTo(key("b1"));
  }

  @Test
  void aPrimaryThatCouldNotTakeOverTheTokensIsRefused() throws IOException {
    admit(false, request("b1", "b1", "acme"));
    Files.delete(folder.resolve("acme/placement.txt"));
    Placement forgetful = sign("acme", "b1", "a2");
    assertRefused(() -> admin.place(forgetful, false), "could not take over its tokens");
    var _ = sign("acme", "a1", "a2");
    place("acme", "b1", "a2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b1", "b2", "b2 b2", "b1 b1 b2"})
  void anUnsentPlacementDoesNotBlockARecovery(String primariesSignedFor) {
    admit(false, request("b1", "b1", "acme"), request("b2", "b2", "acme"));
    Placement moved = sign("acme", "b1", "a2");
    admin.place(moved, false);
    var owner = new OwnerFolder(folder.resolve("acme"));
    JoinRequest replica = member("a2").lastRequest();
    var seen = List.of(new History.CompleteCopy(key("b1"), moved.signedAtMillis()));
    Placement last =
        owner.place(
            "acme", member("b1").lastRequest(), replica, new OwnerChoices(false, false, seen));

    for (String primary : primariesSignedFor.split(" ", -1)) {
      last =
          owner.place(
              "acme",
              member(primary).lastRequest(),
              replica,
              new OwnerChoices(false, true, List.of()));
    }
    admin.place(last, false);
    assertThat(admin.directory().register().placement("acme")).isEqualTo(last);
    assertThat(last.history().formerPrimaries()).doesNotContain(key("a1"));
  }

  @Test
  void aRestoredOwnersFolderCannotSendAPrimaryBackToItsOldTokens() throws IOException {
    admit(false, request("b1", "b1", "acme"));
    place("acme", "b1", "a2");
    Path file = folder.resolve("acme/placement.txt");
    String backup = Files.readString(file);
    place("acme", "a1", "a2");
    Files.writeString(file, backup);
    Placement forgetful = sign("acme", "b1", "a2");
    assertRefused(() -> admin.place(forgetful, false), "could not take over its tokens");
    var _ = sign("acme", "a1", "a2");
    place("acme", "b1", "a2");
  }

  @Test
  void aRemovedPeerDoesNotComeBackWithTokensThatWereDropped() throws IOException {
    JoinRequest a1 = member("a1").lastRequest();
    JoinRequest a2 = member("a2").lastRequest();
    var owner = new OwnerFolder(folder.resolve("acme"));
    admin.place(owner.place("acme", a1, a2, false), false);
    admin.removePeer("acme");
    admit(false, a1, a2);
    Placement forgetful = new OwnerFolder(folder.resolve("other")).place("acme", a1, a2, true);
    assertRefused(() -> admin.place(forgetful, true), "would bring them back");
    place("acme", "a1", "a2");
  }

  @Test
  void aRemovedPeerDoesNotComeBackCallingANodeOffThatHasHeldItSince() throws IOException {
    JoinRequest a1 = member("a1").lastRequest();
    JoinRequest b1 = request("b1", "b1", "acme");
    var owner = new OwnerFolder(folder.resolve("acme"));
    var formerIsOff = new OwnerChoices(false, true, List.of());
    admit(false, b1);
    admin.place(owner.place("acme", a1, b1, formerIsOff), false);
    Path file = folder.resolve("acme/placement.txt");
    String backup = Files.readString(file);
    place("acme", "a1", "a2");
    admin.removePeer("acme");
    Files.writeString(file, backup);

    admit(false, a1, b1);
    Placement forgetful = sign("acme", "a1", "b1");
    assertRefused(() -> admin.place(forgetful, false), "has held the peer since");
    admin.place(owner.place("acme", a1, b1, formerIsOff), false);
  }

  @Test
  void aRemovedPeerDoesNotComeBackForgettingANodeThatARestoredFolderLeftOutBefore()
      throws IOException {
    Path file = folder.resolve("acme/placement.txt");
    String backup = Files.readString(file);
    admit(false, request("b1", "b1", "acme"));
    place("acme", "a1", "b1");
    Files.writeString(file, backup);
    place("acme", "a1", "a2"); // Only a1 now knows that b1 may be serving.
    admin.removePeer("acme");

    JoinRequest c1 = request("c1", "c1", "acme");
    JoinRequest c2 = request("c2", "c2", "acme");
    admit(false, c1, c2);
    Placement forgetful = sign("acme", "c1", "c2");
    assertRefused(() -> admin.place(forgetful, false), "may have been held at https://b1.example");
    var formerIsOff = new OwnerChoices(true, true, List.of());
    admin.place(new OwnerFolder(folder.resolve("acme")).place("acme", c1, c2, formerIsOff), false);
  }

  @Test
  void aRemovedPeerDoesNotComeBackForgettingANodeThatMayStillServeIt() throws IOException {
    admin.removePeer("acme");
    JoinRequest b1 = request("b1", "b1", "acme");
    JoinRequest b2 = request("b2", "b2", "acme");
    admit(false, b1, b2);
    var owner = new OwnerFolder(folder.resolve("other"));
    Placement forgetful = owner.place("acme", b1, b2, true);
    assertRefused(() -> admin.place(forgetful, true), "may still answer for it");
    admin.place(owner.place("acme", b1, b2, new OwnerChoices(true, true, List.of())), true);
  }

  @Test
  void norOnTheStrengthOfASignatureThatWasNeverInForce() throws IOException {
    admin.removePeer("acme");
    JoinRequest b1 = request("b1", "b1", "acme");
    JoinRequest b2 = request("b2", "b2", "acme");
    admit(false, b1, b2);
    var owner = new OwnerFolder(folder.resolve("other"));
    var _ = owner.place("acme", b1, b2, new OwnerChoices(true, true, List.of()));
    Placement later = owner.place("acme", b1, b2, false);
    assertRefused(() -> admin.place(later, true), "may still answer for it");
  }

  @Test
  void aRestoredAuthorityListsTheKeysThatWereRevokedSinceItsBackup() throws IOException {
    String backup = Files.readString(admin.certificateFile());
    JoinRequest spare = request("spare", "spare");
    admit(false, spare);
    admin.removeNode("spare");
    Files.writeString(admin.certificateFile(), backup);
    Files.delete(admin.issuedFile("spare"));
    admit(false, member("a1").lastRequest()); // A renewal, which leaves the directory as it is.
    assertThat(Files.readString(admin.certificateFile())).contains("revoked-key " + key("spare"));

    admit(false, spare);
    assertThat(Files.readString(admin.certificateFile())).doesNotContain("revoked-key");
  }

  @Test
  void aNodeThatLeftWithItsPeerStopsServingItWhenThePeerComesBack() {
    install(admin.directoryFile());
    NodeFolder left = NodeFolder.open(folder.resolve("a1"));
    admin.removePeer("acme");
    left.dismiss(admin.directory().register().dismissal(key("a1")).orElseThrow());
    assertThat(left.get().peers()).hasSize(1);

    admit(false, request("b1", "b1", "acme"), request("b2", "b2", "acme"));
    var afresh = new OwnerChoices(true, false, List.of());
    var owner = new OwnerFolder(folder.resolve("acme"));
    admin.place(
        owner.place("acme", member("b1").lastRequest(), member("b2").lastRequest(), afresh), false);
    left.dismiss(admin.directory().register().dismissal(key("a1")).orElseThrow());
    assertThat(left.hasStoppedServing()).isTrue();
    assertThat(NodeFolder.open(folder.resolve("a1")).get().peers()).isEmpty();
  }

  @Test
  void aRemovedPeerThatComesBackWithAnotherPrimaryBeginsANewTerm() {
    admin.removePeer("acme");
    admit(false, request("b1", "b1", "acme"), request("a2", "a2", "acme"));
    Placement back = sign("acme", "b1", "a2");
    admin.place(back, false);
    assertThat(admin.directory().register().move("acme").primarySinceMillis())
        .isEqualTo(back.signedAtMillis());
  }

  @Test
  void aRemovedPeerDoesNotComeBackToAnEarlierNodesFactsOrTokensUnawares() throws IOException {
    admit(false, request("b1", "b1", "acme"));
    place("acme", "a1", "b1");
    admin.removePeer("acme");
    JoinRequest earlier = request("a2", "a2", "acme");
    JoinRequest fresh = request("c1", "c1", "acme");
    admit(false, earlier, fresh);
    var owner = new OwnerFolder(folder.resolve("acme"));
    Placement unaware =
        owner.place("acme", earlier, fresh, new OwnerChoices(false, true, false, List.of()));
    assertRefused(() -> admin.place(unaware, false), "which it had left before");
    Placement withTokens =
        owner.place("acme", earlier, fresh, new OwnerChoices(false, true, true, List.of()));
    assertRefused(() -> admin.place(withTokens, false), "what has been revoked");
    admin.place(
        owner.place("acme", earlier, fresh, new OwnerChoices(true, true, true, List.of())), false);
  }

  @Test
  void aMachineThatWasOnlySignedForIsNoFormerCopy() throws IOException {
    request("never", "never", "acme");
    sign("acme", "a1", "never");
    admit(false, request("b1", "b1", "acme"), request("b2", "b2", "acme", "other"));
    Placement next = sign("acme", "a1", "b1");
    assertRefused(() -> admin.place(next, false), "signed for a copy at https://never.example");
    admin.vouchedToBeLatest().place(next, false);
    assertThat(formerKeys()).containsExactly(key("a2"));
    place("acme", "a1", "b2");
    assertThat(formerKeys()).containsExactly(key("a2"), key("b1"));

    admin.removePeer("acme");
    admit(false, member("a1").lastRequest(), member("b2").lastRequest());
    place("acme", "a1", "b2");
    assertThat(formerKeys()).containsExactly(key("a2"), key("b1"));
  }

  @Test
  void butOneIsThatARestoredOwnersFolderHadForgotten() throws IOException {
    Path file = new OwnerFolder(folder.resolve("acme")).placementFile();
    String backup = Files.readString(file);
    admit(false, request("b1", "b1", "acme"));
    place("acme", "a1", "b1");
    String latest = Files.readString(file);
    Files.writeString(file, backup);
    place("acme", "a1", "a2");
    Files.writeString(file, latest);
    place("acme", "a1", "a2");
    assertThat(formerKeys()).containsExactly(key("b1"));
  }

  @ParameterizedTest(name = "it was signed off: {0}")
  @ValueSource(booleans = {false, true})
  void theHistoryShowsWhoHeldThePeerWhileANodeThatComesBackWasAway(boolean isOff) {
    JoinRequest b1 = request("b1", "b1", "acme");
    admit(false, b1);
    long first = history().getLast().stamp();
    admin.place(
        new OwnerFolder(folder.resolve("acme"))
            .place(
                "acme", member("a1").lastRequest(), b1, new OwnerChoices(false, isOff, List.of())),
        false);
    for (int i = 0; i < 2; i++) {
      place("acme", "a1", "a2");
      assertThat(admin.directory().register().movesOf("acme").hasLeft(key("b1"), first)).isTrue();
    }
  }

  @Test
  void theHistoryNamesANodeThatThePlacementInForceNoLongerLists() throws IOException {
    var _ = moveAndForgetTheFormerNode();
    assertThat(history().getFirst().keys()).contains(key("a2"));
  }

  @Test
  void aRemovedPeerComesBackWithTheNewcomerThatItHad() throws IOException {
    var _ = moveAndForgetTheFormerNode();
    place("acme", "a1", "a2");
    admin.removePeer("acme");
    JoinRequest a1 = member("a1").lastRequest();
    JoinRequest a2 = member("a2").lastRequest();
    admit(false, a1, a2);
    var owner = new OwnerFolder(folder.resolve("acme"));
    admin.place(owner.place("acme", a1, a2, new OwnerChoices(false, true, List.of())), false);
    assertThat(admin.directory().register().move("acme").newcomer()).isEqualTo(key("a2"));
  }

  @Test
  void norDoesARemovedPeerComeBackToSuchANodeUnawares() throws IOException {
    var _ = moveAndForgetTheFormerNode();
    admin.removePeer("acme");
    JoinRequest earlier = request("a2", "a2", "acme");
    JoinRequest fresh = request("c1", "c1", "acme");
    admit(false, earlier, fresh);
    var owner = new OwnerFolder(folder.resolve("acme"));
    Placement unaware =
        owner.place("acme", earlier, fresh, new OwnerChoices(true, true, false, List.of()));
    assertRefused(() -> admin.place(unaware, false), "which it had left before");
    admin.place(
        owner.place("acme", earlier, fresh, new OwnerChoices(true, true, true, List.of())), false);
  }

  /** The replica leaves a2, which is signed off. Then the owner's folder loses its placement. */
  private Placement moveAndForgetTheFormerNode() throws IOException {
    JoinRequest a1 = member("a1").lastRequest();
    JoinRequest b1 = request("b1", "b1", "acme");
    admit(false, b1);
    var owner = new OwnerFolder(folder.resolve("acme"));
    admin.place(owner.place("acme", a1, b1, new OwnerChoices(false, true, List.of())), false);
    Files.delete(owner.placementFile());
    Placement unaware = owner.place("acme", a1, b1, OwnerChoices.NONE);
    admin.place(unaware, false);
    return unaware;
  }

  @Test
  void onlyAKeyThatLeftWithItsPeerIsBelievedWhenThatComesBack() {
    admin.removePeer("acme");
    admit(false, member("a1").lastRequest(), request("b1", "b1", "acme"));
    place("acme", "a1", "b1");
    assertThat(admin.directory().register().movesOf("acme").removedKeys())
        .containsExactly(key("a2"));
  }

  @ParameterizedTest(name = "after the peer has come back: {0}")
  @ValueSource(booleans = {false, true})
  void andNotOneThatWasReplacedSince(boolean isBack) {
    admin.removePeer("acme");
    admit(false, member("a1").lastRequest(), member("a2").lastRequest());
    if (isBack) {
      place("acme", "a1", "a2");
    }
    List<JoinRequest> other = List.of(request("b1", "a2", "acme"));
    List<Placement> placed = List.of(sign("acme", "a1", "b1"));
    admin.admit(other, placed, Set.of(Allowance.NEW_KEY), Duration.ofDays(1));
    assertThat(admin.directory().register().movesOf("acme").removedKeys()).isEmpty();
  }

  /** The node may have been off since its first term, and so have seen no other primary. */
  @ParameterizedTest(name = "the authority's folder is restored: {0}")
  @ValueSource(booleans = {false, true})
  void aPeerThatReturnsToItsLastPrimaryKeepsThatOnesTerm(boolean isRestored) throws IOException {
    place("acme", "a2", "a1");
    place("acme", "a1", "a2");
    long sinceMillis = admin.directory().register().move("acme").primarySinceMillis();
    admin.removePeer("acme");
    if (isRestored) {
      Files.move(folder.resolve("admin/removed"), folder.resolve("not-in-the-backup"));
    }
    admit(false, member("a1").lastRequest(), member("a2").lastRequest());
    place("acme", "a1", "a2");
    assertThat(admin.directory().register().move("acme").primarySinceMillis())
        .isPositive()
        .isEqualTo(sinceMillis);
  }

  @Test
  void butNoTermThatWasOnlySignedFor() {
    sign("acme", "a2", "a1");
    place("acme", "a1", "a2");
    admin.removePeer("acme");
    admit(false, member("a1").lastRequest(), member("a2").lastRequest());
    place("acme", "a1", "a2");
    assertThat(admin.directory().register().move("acme").primarySinceMillis()).isZero();
  }

  @Test
  void anAuthorityThatIsRestoredKnowsWhereARemovedPeerLastWas() throws IOException {
    admit(false, request("b1", "b1", "acme"));
    place("acme", "a1", "b1");
    admin.removePeer("acme");
    Files.move(folder.resolve("admin/removed"), folder.resolve("not-in-the-backup"));
    JoinRequest earlier = request("a2", "a2", "acme");
    JoinRequest fresh = request("c1", "c1", "acme");
    admit(false, earlier, fresh);
    Placement unaware =
        new OwnerFolder(folder.resolve("acme"))
            .place("acme", earlier, fresh, new OwnerChoices(false, true, false, List.of()));
    assertRefused(() -> admin.place(unaware, false), "which it had left before");
  }

  @Test
  void aNewOwnerMovesACopyOnlyIfItHasSeenTheOneThatStays() throws IOException {
    JoinRequest a1 = member("a1").lastRequest();
    JoinRequest b1 = request("b1", "b1", "acme");
    admit(false, b1);
    var owner = new OwnerFolder(folder.resolve("new-owner"));
    Placement blind = owner.place("acme", a1, b1, OwnerChoices.NONE);
    assertRefused(() -> admin.place(blind, true), "has not been seen to have its facts");
    var seen = List.of(new History.CompleteCopy(key("a1"), 1));
    admin.place(owner.place("acme", a1, b1, new OwnerChoices(false, false, seen)), true);
  }

  private List<String> formerKeys() {
    Directory directory = admin.directory().directory();
    return directory.formerCopies(directory.peers().getFirst()).stream()
        .map(FormerCopy::key)
        .toList();
  }

  @Test
  void aPrimaryThatTheReplicaNeverMetIsReplacedOnlyWithAWordOnTheTokens() throws IOException {
    JoinRequest b2 = request("b2", "b2", "acme");
    JoinRequest a2 = member("a2").lastRequest();
    admit(false, request("b1", "b1", "acme"), b2);
    var owner = new OwnerFolder(folder.resolve("acme"));
    var seen = List.of(new History.CompleteCopy(key("a2"), owner.placement().signedAtMillis()));
    place("acme", "b1", "a2");
    Placement silent = owner.place("acme", b2, a2, new OwnerChoices(false, false, seen));
    assertRefused(() -> admin.place(silent, false), "--trust-earlier-primaries");
    assertRefused(() -> admin.place(silent, false), "--former-is-off");
    admin.place(
        owner.place("acme", b2, a2, new OwnerChoices(false, false, false, true, seen)), false);
  }

  /** The copy can't be filled under a further placement while its partner is down. */
  @ParameterizedTest(name = "after one more placement: {0}")
  @ValueSource(booleans = {false, true})
  void anOwnerDoesNotSignAwayTheOnlyCopyThatIsSeenToBeComplete(boolean signsTwice)
      throws IOException {
    JoinRequest b1 = request("b1", "b1", "acme");
    JoinRequest a2 = member("a2").lastRequest();
    var owner = new OwnerFolder(folder.resolve("acme"));
    var seen = List.of(new History.CompleteCopy(key("a1"), owner.placement().signedAtMillis()));
    if (signsTwice) {
      place("acme", "a1", "a2");
    }
    assertRefused(
        () -> owner.place("acme", b1, a2, new OwnerChoices(false, false, seen)),
        "--survivor-is-complete");
    assertThat(
            owner
                .place("acme", b1, a2, new OwnerChoices(false, false, true, seen))
                .names(key("b1")))
        .isTrue();
  }

  @Test
  void aRemovedPeerLeavesNoNodeBehindThatServedItAlone() {
    admit(false, request("b1", "b1", "acme"), request("spare", "spare", "acme"));
    admit(false, request("c1", "c1", "bolt"));
    place("acme", "a1", "b1");
    admin.removePeer("acme");
    assertThat(admin.directory().register().nodes())
        .extracting(node -> node.address().name())
        .containsExactly("c1");
  }

  @Test
  void aSecondDirectoryWithTheSameSerialIsNotInstalled() throws IOException {
    String backup = Files.readString(admin.directoryFile());
    admit(false, request("b1", "b1", "bolt"));
    install(admin.directoryFile());
    Files.writeString(admin.directoryFile(), backup);
    admin = admin.vouchedToBeLatest();
    admit(false, request("b2", "b2", "bolt"));
    assertRefused(() -> install(admin.directoryFile()), "restored from a backup");
  }

  @Test
  void aRestoredAuthoritySignsNothingUntilItHasTheLatestDirectory() throws IOException {
    AuthorityFolder restored = copyOfAuthority();
    admit(false, request("b1", "b1", "bolt"));

    assertRefused(() -> restored.removePeer("acme"), "has been restored or copied");
    assertRefused(restored::rotateKey, "has been restored or copied");

    Files.writeString(restored.directoryFile(), Files.readString(admin.directoryFile()));
    restored.removeNode("b1");
    restored.removePeer("acme");
    assertThat(restored.directory().serial()).isEqualTo(admin.directory().serial() + 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"new key", "new node", "new peer"})
  void aRestoredAuthorityRotatesOnlyOnceItHasEachNodesPresentCertificate(String change)
      throws IOException {
    AuthorityFolder restored = copyOfAuthority();
    String node = change.equals("new node") ? "b1" : "a2";
    JoinRequest present =
        switch (change) {
          case "new key" -> request("x2", node, "acme");
          case "new node" -> request(node, node, "bolt");
          default -> request(node, node, "acme", "bolt");
        };
    admin.admit(
        List.of(present),
        change.equals("new key") ? List.of(sign("acme", "a1", "x2")) : List.of(),
        Set.of(Allowance.NEW_KEY),
        AuthorityFolder.CERTIFICATE_LIFETIME);
    if (change.equals("new peer")) {
      JoinRequest partner = request("b1", "b1", "bolt");
      admit(false, partner);
      place("bolt", "b1", node);
      Files.copy(admin.issuedFile("b1"), restored.issuedFile("b1"));
    }
    Files.writeString(restored.directoryFile(), Files.readString(admin.directoryFile()));

    assertThatThrownBy(restored::rotateKey).hasMessageContaining("certificate of " + node + ",");
    assertThat(restored.directory().serial()).isEqualTo(admin.directory().serial());

    admin = restored;
    admit(false, present);
    restored.rotateKey();
    assertThat(restored.issued(node).getPublicKey()).isEqualTo(present.key());
    assertThat(Claims.of(restored.issued(node))).isEqualTo(present.claims());
    restored.retireFormerKey();
  }

  @Test
  void aMovedAuthorityNeedsItsAdministratorsWordOnce() throws IOException {
    AuthorityFolder moved = copyOfAuthority();
    moved.vouchedToBeLatest().rotateKey();
    moved.retireFormerKey();
    assertThat(moved.directory().serial()).isEqualTo(admin.directory().serial() + 2);
  }

  @Test
  void aPlacementIsRefusedIfItsOwnerFoundANodeUnderALaterOneThanTheDirectorys() throws IOException {
    long later = admin.directory().register().placement("acme").signedAtMillis() + 1;
    sign("acme", "a1", "a2");
    var seen = new OwnerChoices(false, false, List.of(new History.CompleteCopy(key("a1"), later)));
    Placement next =
        new OwnerFolder(folder.resolve("acme"))
            .place("acme", member("a1").lastRequest(), member("a2").lastRequest(), seen);
    assertRefused(() -> admin.place(next, false), "has a later placement than this directory");
  }

  private AuthorityFolder copyOfAuthority() throws IOException {
    Path from = folder.resolve("admin");
    try (var files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Path copy = folder.resolve("copy").resolve(from.relativize(file));
        Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    return AuthorityFolder.open(folder.resolve("copy"));
  }

  @Test
  void noPeerIsPlacedOnANodeInTheStepThatIssuesTheCertificateForIt() throws IOException {
    List<JoinRequest> requests =
        List.of(request("b1", "b1", "bolt"), request("a1", "a1", "acme", "bolt"));
    List<Placement> placements = List.of(sign("bolt", "b1", "a1"));
    assertRefused(
        () -> admin.admit(requests, placements, Set.of(), Duration.ofDays(1)),
        "node a1 does not name bolt");
  }

  @Test
  void aRemovedPeerComesBackWithAnotherOwnerOnlyIfTheAdministratorSaysSo() throws IOException {
    admin.removePeer("acme");
    JoinRequest a1 = request("a1", "a1", "acme");
    JoinRequest a2 = request("a2", "a2", "acme");
    admit(false, a1, a2);
    Placement other = new OwnerFolder(folder.resolve("other")).place("acme", a1, a2, true);
    assertRefused(() -> admin.place(other, false), "another owner's key");
    admin.place(other, true);
  }

  @Test
  void aPeersHistoryListsOnlyPlacementsThatWereInForceAndOutlivesItsRemoval() {
    admit(false, request("b1", "b1", "acme"));
    var _ = sign("acme", "a2", "a1");
    var _ = sign("acme", "a1", "a2");
    place("acme", "a1", "b1");
    admin.removePeer("acme");
    admit(false, request("a1", "a1", "acme"), request("b1", "b1", "acme"));
    place("acme", "a1", "b1");
    assertThat(history())
        .extracting(Roster::keys)
        .containsExactly(
            List.of(key("a1"), key("a2")),
            List.of(key("a1"), key("b1")),
            List.of(key("a1"), key("b1")));
    assertThat(history()).extracting(Roster::stamp).doesNotHaveDuplicates();
  }

  @Test
  void aPeersHistoryKeepsOnlyItsLatestPlacementsAndThenSaysThatItIsNotWhole() {
    for (int count = 1; count <= Roster.MOST; count++) {
      assertThat(admin.directory().register().movesOf("acme").hasWholeHistory())
          .isEqualTo(count < Roster.MOST);
      place("acme", "a1", "a2");
    }
    assertThat(history())
        .hasSize(Roster.MOST)
        .endsWith(admin.directory().register().placement("acme").roster());
  }

  @Test
  void theWordToGoOnIsSignedAndCountsOnlyWhileItsPlacementIsInForce() {
    var place = new LogPlace(41, 0x1f0cL);
    var choices = new OwnerChoices(false, true, false, true, List.of(), place);
    Placement signed =
        new OwnerFolder(folder.resolve("acme"))
            .place("acme", member("a1").lastRequest(), member("a2").lastRequest(), choices);
    assertThatThrownBy(() -> Placement.read(signed.text().replace("41-1f0c", "40-1f0c")))
        .hasMessageContaining("has not signed");
    admin.place(Placement.read(signed.text()), false);
    assertThat(history().getLast().goOnFrom()).isEqualTo(place);

    place("acme", "a1", "a2");
    assertThat(history()).extracting(Roster::goOnFrom).containsOnlyNulls();
    assertThat(history()).extracting(Roster::othersAreOff).containsExactly(false, true, false);
  }

  @Test
  void aFormerOwnersPlacementDoesNotComeIntoForceAgain() throws IOException {
    Placement first = admin.directory().register().placement("acme");
    JoinRequest a1 = member("a1").lastRequest();
    JoinRequest a2 = member("a2").lastRequest();
    admin.place(new OwnerFolder(folder.resolve("other")).place("acme", a1, a2, true), true);
    assertRefused(() -> admin.place(first, true), "has been in force before");
  }

  private List<Roster> history() {
    return admin.directory().register().movesOf("acme").history();
  }

  /** For b2 and b1, by an owner who has found that node complete under that placement. */
  private Placement seeing(String home, long placementMillis) {
    var seen = List.of(new History.CompleteCopy(key(home), placementMillis));
    return new OwnerFolder(folder.resolve("acme"))
        .place(
            "acme",
            member("b2").lastRequest(),
            member("b1").lastRequest(),
            new OwnerChoices(false, false, seen));
  }

  private String key(String home) {
    return Keys.fingerprint(member(home).lastRequest().key());
  }

  private Placement sign(String peer, String primary, String replica) {
    return new OwnerFolder(folder.resolve(peer))
        .place(peer, member(primary).lastRequest(), member(replica).lastRequest(), true);
  }

  private void place(String peer, String primary, String replica) {
    admin.place(sign(peer, primary, replica), false);
  }

  private void install(Path file) {
    member("a1").install(List.of(file));
  }

  private MemberFolder member(String home) {
    return new MemberFolder(folder.resolve(home));
  }

  private JoinRequest request(String home, String node, String... peers) {
    var endpoint = new Endpoint(node + ".example", 7400, 7401);
    Path file = member(home).request(Claims.of(node, List.of(peers)), endpoint, false);
    return TextFiles.parse(file, JoinRequest::read);
  }

  private void admit(boolean replace, JoinRequest... requests) {
    admin.admit(
        List.of(requests),
        List.of(),
        replace ? Set.of(Allowance.NEW_KEY) : Set.of(),
        AuthorityFolder.CERTIFICATE_LIFETIME);
  }

  private void assertRefused(Runnable step, String words) throws IOException {
    Map<Path, String> before = contents();
    assertThatThrownBy(step::run).hasMessageContaining(words);
    assertThat(contents()).isEqualTo(before);
  }

  private Map<Path, String> contents() throws IOException {
    var contents = new HashMap<Path, String>();
    try (var files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readString(file));
      }
    }
    return contents;
  }
}
