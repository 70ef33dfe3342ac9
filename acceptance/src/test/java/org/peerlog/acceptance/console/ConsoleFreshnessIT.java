package org.peerlog.acceptance.console;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Locator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.client.Changes;

/** What is on show says when it was asked, can be asked again, and is what the address names. */
class ConsoleFreshnessIT extends ConsoleFixture {
  private static final String HOOK_LINK = "&ask=upstream&part=CARGO-HOOK";
  private static final Object[] REVOCATION = {"CARGO-HOOK", "AS9100", "2020-01-01"};

  @AfterEach
  void liftRevocation() throws IOException {
    cluster.owner("acme").write(new Changes().remove("revoked", REVOCATION).allowWithdrawals());
  }

  @Test
  void everyTreeIsANewAudit() throws IOException {
    console.open(asAuditor());
    console.awaitVerdict(FINDINGS);
    revoke();
    console.page().getByLabel("Part to audit").fill("CARGO-HOOK");
    console.button("Audit").click();
    assertThat(console.find(".tree")).containsText("CARGO-HOOK acme revoked");
    assertThat(console.find(".parts time")).containsText("Asked on");

    liftRevocation();
    console.button("Audit again").click();
    assertThat(console.find(".parts .notice.good")).containsText("no findings");

    revoke();
    hookRow().click();
    assertThat(console.find(".tree")).containsText("CARGO-HOOK acme revoked");
  }

  @Test
  void aCompleteVerdictIsDatedAndCanBeAskedAgain() throws IOException {
    console.open(asAuditor() + HOOK_LINK);
    assertThat(console.verdict()).hasClass("verdict good");
    console.goTo("Portfolio");
    assertThat(hookRow()).containsText("passed");
    revoke();

    assertThat(console.verdict()).containsText("Asked on");
    console.button("Ask again").click();
    assertThat(hookRow()).containsText("failed");
    console.goTo("Ask");
    assertThat(console.verdict()).containsText(Pattern.compile("CARGO-HOOK.*Asked on"));
    console.button("Ask again").click();
    console.awaitVerdict(FINDINGS);
  }

  @Test
  void aLinkIsAskedEachTimeThatItIsFollowed() throws IOException {
    console.open(asAuditor());
    hookRow().click();
    console.goTo("Evidence and proofs");
    assertThat(console.verdict()).hasClass("verdict good");
    console.goTo("Portfolio");
    revoke();
    console.goTo("Evidence and proofs");
    assertThat(console.verdict()).containsText(Pattern.compile(FINDINGS + ".*CARGO-HOOK"));
  }

  @Test
  void anUploadHasEveryVerdictAskedAgain() throws IOException {
    console.open(asOwner() + HOOK_LINK);
    assertThat(console.verdict()).hasClass("verdict good");
    console.goTo("Portfolio");
    assertThat(hookRow()).containsText("passed");

    console.goTo("Upload");
    Path file = downloads.resolve("revoked.csv");
    Files.writeString(file, "part,standard,day\nCARGO-HOOK,AS9100,2020-01-01\n");
    console.page().getByLabel("CSV files").setInputFiles(file);
    console.page().getByLabel("Mode").selectOption("load");
    console.button("Dry run").click();
    console.button("Save").click();

    console.goTo("Portfolio");
    assertThat(hookRow()).containsText("failed");
    console.goTo("Ask");
    assertThat(console.verdict()).containsText(Pattern.compile(FINDINGS + ".*CARGO-HOOK"));
  }

  @Test
  void backAndTheAddressFollowTheQuestions() {
    console.open(asAuditor() + HOOK_LINK);
    console.awaitVerdict("Complete");
    console.find("input[name=part]").fill("PIN  8");
    console.button("Ask").click();
    console.ask("?- X = 1.");
    assertThat(console.verdict()).containsText("Your query");

    console.page().goBack();
    assertThat(console.verdict()).containsText("PIN ‹U+0020›8");
    console.page().goForward();
    assertThat(console.verdict()).containsText("Your query");
    console.page().goBack();
    console.page().goBack();
    assertThat(console.verdict()).containsText("CARGO-HOOK");
    console.goTo("Compare");
    console.goTo("Ask");
    assertThat(console.page()).hasURL(Pattern.compile(HOOK_LINK));
  }

  @Test
  void aLinkThatCannotBeAskedTakesTheLastVerdictAway() {
    console.open(asAuditor() + HOOK_LINK);
    console.awaitVerdict("Complete");
    console.open("peer=acme&ask=upstream");
    assertThat(console.verdict()).hasCount(0);

    console.page().goBack();
    console.awaitVerdict("Complete");
    console.open("peer=acme&ask=upstraem&part=K-7731");
    assertThat(console.find(".result")).containsText("the form “upstraem”");
    assertThat(console.verdict()).hasCount(0);
  }

  @Test
  void aReportCanBeComparedWithTheAnswerOfNow() throws Exception {
    console.open(asAuditor() + HOOK_LINK);
    Path report = downloads.resolve("report.html");
    Launcher.run("report", console.export("audit record", downloads), "-o", report).expect(0);
    revoke();

    console.goTo("Compare");
    console.page().getByLabel("Earlier record").setInputFiles(report);
    console.button("Ask it again now").click();
    assertThat(console.find(".table")).containsText("revoked on 2020-01-01");
  }

  private static void revoke() throws IOException {
    cluster.owner("acme").write(new Changes().add("revoked", REVOCATION));
  }

  private Locator hookRow() {
    return console
        .page()
        .locator(".portfolio [role=row]")
        .filter(new Locator.FilterOptions().setHasText("CARGO-HOOK"));
  }
}
