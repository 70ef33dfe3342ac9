package org.peerlog.acceptance.console;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.keelworks.demo.Demo;

/** Uploading files with a loader's token. Each test has relations of its own. */
class ConsoleUploadIT extends ConsoleFixture {
  @BeforeEach
  void signInAsLoader() throws IOException {
    String token =
        owner().createToken("nightly", "loader", Duration.ofHours(1)).path("token").asText();
    console.open("peer=" + Demo.ORIGIN + "&token=" + token);
    assertThat(console.page().locator("nav a")).hasText(new String[] {"Upload"});
  }

  @Test
  void aDryRunChangesNothingAndSavingMakesOneVersionOfAllFiles() throws IOException {
    long before = owner().status().version();
    choose(
        "CSV files", file("Normen.csv", "Titel\n\nRemarks;NORM\nx;NADCAP\n"), products("K-7731"));
    choose(
        "Mapping file (optional)",
        file("erp.conf", "standard { file = Normen.csv, columns { name = Norm } }"));
    assertThat(console.button("Save")).isDisabled();

    console.button("Dry run").click();
    assertThat(console.find(".upload-report")).containsText("If you save: 2 rows added, 0 removed");
    assertThat(console.find(".upload-report td")).containsText(new String[] {"NADCAP", "K-7731"});
    assertThat(console.find(".notes")).containsText("Remarks");
    assertThat(owner().status().version()).isEqualTo(before);

    console.button("Save").click();
    assertThat(console.find(".notice.good")).containsText("as version " + (before + 1));
    assertThat(rowsOf("?- standard(S), product(P).")).containsExactly(List.of("NADCAP", "K-7731"));
  }

  @Test
  void aBadRowIsNamedByFileAndLineAndCannotBeSaved() throws IOException {
    choose("CSV files", file("revoked.csv", "part,standard,day\nK-7731,AS9100,2027-02-30\n"));

    console.button("Dry run").click();

    assertThat(console.find(".upload-report")).containsText("Nothing was changed");
    assertThat(console.find(".notes")).containsText("revoked.csv, line 2");
    assertThat(console.button("Save")).isDisabled();
  }

  @Test
  void aFileThatMayBeCutShortIsSavedOnlyOnceItIsCalledWhole() throws IOException {
    choose("CSV files", waivers(200));
    console.button("Dry run").click();
    console.button("Save").click();
    assertThat(console.find(".notice.good")).containsText("200 rows added");

    choose("CSV files", waivers(50));
    console.button("Dry run").click();
    assertThat(console.find(".upload-report")).containsText("may have been cut short");
    assertThat(console.button("Save")).isDisabled();
    console.page().getByLabel("These removals are meant").check();
    console.button("Dry run").click();
    console.button("Save").click();

    assertThat(console.find(".notice.good")).containsText("150 removed");
    assertThat(rowsOf("?- waiver(P, _, _, _, _, _, _).")).hasSize(50);
  }

  @Test
  void noRowIsRemovedUnlessItWasShownAndCalledMeant() throws IOException {
    owner().write(new Changes().add("sharer", "smelt"));
    choose("CSV files", file("sharer.csv", "member\nreclaim\n"));
    console.button("Dry run").click();
    assertThat(console.find(".upload-report")).containsText("1 row added, 1 removed");
    assertThat(console.button("Save")).isDisabled();

    console.page().getByLabel("These removals are meant").check();
    owner().write(new Changes().add("sharer", "northforge"));
    console.button("Save").click();
    assertThat(console.find(".upload-report")).containsText("Repeat the dry run");
    assertThat(rowsOf("?- sharer(M).")).hasSize(2);

    console.button("Dry run").click();
    assertThat(console.find(".upload-report")).containsText("1 row added, 2 removed");
    assertThat(console.button("Save")).isDisabled();
    console.page().getByLabel("These removals are meant").check();
    console.button("Save").click();
    assertThat(console.find(".notice.good")).containsText("2 removed");
    assertThat(rowsOf("?- sharer(M).")).containsExactly(List.of("reclaim"));
  }

  @Test
  void aFileOfOnlyNewShipmentsIsToldWhichRowsWouldGoAndHowToKeepThem() throws IOException {
    Path file = file("shipment.csv", "part,lot,customer,day\nK-7731,SN-900,Air,2026-01-01\n");
    choose("CSV files", file);
    console.button("Dry run").click();
    assertThat(console.find(".upload-report")).containsText("choose Load to keep");
    assertThat(console.find(".upload-report")).containsText("2 rows of shipment");
    assertThat(console.find(".upload-report")).not().containsText("revocation");
    dryRunOfLoad(file);
    assertThat(console.find(".upload-report")).containsText("1 row added");
  }

  @Test
  void aFileThatWasEditedSinceItWasChosenIsNamed() throws IOException {
    Path file = file("outside.csv", "supplier\nAlpha\n");
    dryRunOfLoad(file);
    assertThat(console.find(".upload-report")).containsText("1 row added");
    Files.writeString(file, "supplier\nAlpha\nBeta\n");
    Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
    console.button("Dry run").click();
    assertThat(console.find(".upload-report")).containsText("outside.csv has changed");
    dryRunOfLoad(file);
    assertThat(console.find(".upload-report")).containsText("2 rows added");
  }

  @Test
  void anOwnersDryRunNamesABoughtPartThatItsMakerDoesNotList() throws IOException {
    Path bill = file("bom.csv", "assembly,part,supplier,quantity\nK-7731,NO-SUCH,rivet-co,1\n");
    dryRunOfLoad(bill);
    assertThat(console.find(".notes")).containsText("a loader's token may not ask them");

    console.open(
        "peer="
            + Demo.ORIGIN
            + "&token="
            + owner().createToken("desk", "owner", Duration.ofHours(1)).path("token").asText());
    console.page().locator("nav a").getByText("Upload").click();
    dryRunOfLoad(bill);
    assertThat(console.find(".notes"))
        .containsText("bom.csv, line 2: rivet-co does not list NO-SUCH");
  }

  private void dryRunOfLoad(Path file) {
    choose("CSV files", file);
    console.page().getByLabel("Mode").selectOption("load");
    console.button("Dry run").click();
  }

  private static PeerClient owner() {
    return cluster.owner(Demo.ORIGIN);
  }

  private void choose(String label, Path... files) {
    console.page().getByLabel(label).setInputFiles(files);
  }

  private Path products(String product) throws IOException {
    return file("product.csv", "id\n" + product + "\n");
  }

  private Path waivers(int count) throws IOException {
    String rows =
        IntStream.range(0, count)
            .mapToObj(i -> "P-" + i + ",smelt,trial,quality,2099-01-01\n")
            .collect(joining());
    return file("waiver.csv", "part,maker,reason,by,until\n" + rows);
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(Files.createTempDirectory(downloads, "").resolve(name), text);
  }
}
