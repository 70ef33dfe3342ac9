package org.peerlog.peer.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.peer.membership.AuthorityFolder;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.membership.MemberFolder;
import org.peerlog.peer.membership.OwnerFolder;
import org.peerlog.peer.trust.Placement;

class NodeFolderTest {
  @TempDir Path folder;
  private Path home;

  @BeforeEach
  void init() {
    new ClusterInit(folder, List.of("acme", "smelt"), ClusterInit.loopback(2), 7400).run();
    home = folder.resolve("nodes/n0");
  }

  @Test
  void anIdentityProviderNeedsAClaimToRequire() throws IOException {
    Path file = home.resolve(NodeFolder.CONFIGURATION);
    String provider =
        "access.identity-providers = [{peer = acme, issuer = i, audience = a, keys = k%s}]";
    for (String none :
        List.of("", ", require = {}", ", require = {groups = \"\"}", ", require = {groups = []}")) {
      Files.writeString(file, provider.formatted(none));
      assertThatThrownBy(() -> NodeFolder.open(home)).hasMessageContaining("require = {groups");
    }
    Files.writeString(
        file, provider.formatted(", require = {realm.roles = a, \"https://x.example\" = b}"));
    assertThat(NodeFolder.open(home).get(Settings.IDENTITY_PROVIDERS).getFirst().required())
        .isEqualTo(Map.of(List.of("realm", "roles"), "a", List.of("https://x.example"), "b"));
  }

  @Test
  void everyLineOfTheTemplateCanBeUncommented() throws IOException {
    String all = Configuration.template().replaceAll("(?m)^# ([a-z.-]+ = )", "$1");
    assertThat(all).contains("\nlinks.patience = 3s\n");
    Files.writeString(home.resolve(NodeFolder.CONFIGURATION), all + "links.patience = 250ms\n");
    assertThat(NodeFolder.open(home).get(Settings.LINKS_PATIENCE))
        .isEqualTo(Duration.ofMillis(250));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          links.patiense = 1s   | :2: there is no setting links.patiense. Did you mean links.patience?
          query.delegate = true | :2: there is no setting query.delegate
          links.patience = soon | :2: links.patience must be a time above zero
          store.retention = 365 | :2: store.retention must be a time above zero with its unit
          store.retention = "9" | :2: store.retention must be a time above zero with its unit
          store.retention = 12m | :2: store.retention must be a time above zero with its unit
          links.patience = 3    | :2: links.patience must be a time above zero with its unit
          store.log = 2048      | :2: store.log must be a size with its unit
          request.memory = 512  | :2: request.memory must be 0, or a size with its unit
          links.backlog = 64B   | :2: links.backlog must be 0, or a size with its unit
          http.threads = 1.5    | :2: http.threads must be a whole number from 0 to 64
          links.port = 70000    | :2: links.port must be a whole number from 0 to 65535
          links = 3             | :2: there is no setting links.
          listen = "0.0.0.0"    | would expose plain HTTP
          links.port 80 }       | Each line should read: name = value
          """)
  void aMistakeIsPointedAt(String line, String message) throws IOException {
    Files.writeString(home.resolve(NodeFolder.CONFIGURATION), "# first line\n" + line + "\n");
    assertRefused("node.conf", message);
  }

  @Test
  void aTamperedDirectoryStopsTheStart() throws IOException {
    Path file = home.resolve(NodeFolder.DIRECTORY);
    Files.writeString(file, Files.readString(file).replace("acme 0 1", "acme 1 0"));
    assertRefused("directory.txt", "changed after signing");
  }

  @Test
  void anotherNodesCertificateStopsTheStart() throws IOException {
    Files.copy(
        folder.resolve("nodes/n1/node.pem"),
        home.resolve(NodeFolder.CERTIFICATE),
        StandardCopyOption.REPLACE_EXISTING);
    assertRefused("node.pem", "issued for another key");
  }

  @Test
  void aRunningNodeTakesOnlyNewerDirectoriesAndRepairsItsFile() throws IOException {
    NodeFolder node = NodeFolder.open(home);
    var serials = new ArrayList<Long>();
    node.onDirectoryChange(directory -> serials.add(directory.serial()));
    var admin = AuthorityFolder.open(folder.resolve("authority"));
    String older = admin.directory().text();
    admin.removePeer("smelt");
    String newer = admin.directory().text();

    Path file = home.resolve(NodeFolder.DIRECTORY);
    for (String text : List.of(newer, older, newer.replace("serial 2", "serial 30"))) {
      Files.writeString(file, text);
      node.refresh();
      assertThat(file).hasContent(newer);
    }
    assertThat(serials).containsExactly(2L);
  }

  @Test
  void aPlacementThatCannotBeSavedIsUsedAndSavedLater() throws IOException {
    NodeFolder node = NodeFolder.open(home);
    var admin = AuthorityFolder.open(folder.resolve("authority"));
    Placement swapped =
        new OwnerFolder(folder.resolve("owners/acme"))
            .place(
                "acme",
                new MemberFolder(folder.resolve("nodes/n1")).lastRequest(),
                new MemberFolder(home).lastRequest(),
                true);
    admin.place(swapped, false);
    // A folder in the place of the draft fails each write, as a full disk does.
    Path obstacle = home.resolve(KnownOwners.FILE + "." + ProcessHandle.current().pid() + "/full");
    Files.createDirectories(obstacle);

    assertThat(node.offer(admin.directory().text())).isTrue();
    node.refresh();
    assertThat(node.get().serial()).isEqualTo(admin.directory().serial());
    assertThat(node.hasChecked(swapped)).isTrue();
    assertThat(KnownOwners.hasChecked(home, swapped)).isFalse();

    Files.delete(obstacle);
    node.refresh();
    assertThat(KnownOwners.hasChecked(home, swapped)).isTrue();
    assertThat(NodeFolder.open(home).get().serial()).isEqualTo(admin.directory().serial());
  }

  @ParameterizedTest
  @CsvSource({"directory.txt", "owners.txt"})
  void aNodeStartsThoughItStoppedBeforeOneFileOfAPlacementWasSaved(String file) throws IOException {
    NodeFolder node = NodeFolder.open(home);
    var admin = AuthorityFolder.open(folder.resolve("authority"));
    Placement swapped =
        new OwnerFolder(folder.resolve("owners/acme"))
            .place(
                "acme",
                new MemberFolder(folder.resolve("nodes/n1")).lastRequest(),
                new MemberFolder(home).lastRequest(),
                true);
    admin.place(swapped, false);
    Path obstacle = home.resolve(file + "." + ProcessHandle.current().pid() + "/full");
    Files.createDirectories(obstacle);
    assertThat(node.offer(admin.directory().text())).isTrue();
    Files.delete(obstacle);

    var _ = NodeFolder.open(home).offer(admin.directory().text());
    assertThat(KnownOwners.hasChecked(home, swapped)).isTrue();
    assertThat(NodeFolder.open(home).get().serial()).isEqualTo(admin.directory().serial());
  }

  private void assertRefused(String... words) {
    assertThatThrownBy(() -> NodeFolder.open(home))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(words);
  }
}
