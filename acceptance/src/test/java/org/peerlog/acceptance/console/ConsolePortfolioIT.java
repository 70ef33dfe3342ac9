package org.peerlog.acceptance.console;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.options.SelectOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.client.Changes;

/** Each test leaves the facts as it found them. */
class ConsolePortfolioIT extends ConsoleFixture {
  @Test
  void theConsoleOpensOnAllProductsWithTheWorstFirst() {
    console.open(asAuditor());

    assertThat(console.verdict()).containsText("11 findings in 2 of 3 products");
    assertThat(console.rows())
        .hasText(new String[] {"K-7731failed110", "K-7740failed110", "CARGO-HOOKpassed00"});
    assertThat(branches().first()).hasText("K-7731 acme 11 findings inside");
    console.rows().last().click();
    assertThat(branches().first()).hasText("CARGO-HOOK acme");
    console.goTo("Evidence and proofs");
    assertThat(console.verdict()).hasClass("verdict good");
    assertThat(console.verdict()).containsText("Upstream sources: CARGO-HOOK");
  }

  @Test
  void theTreeMarksFindingsOnTheWayUpAndEndsALoop() {
    console.open(asAuditor());
    console
        .page()
        .getByLabel("Show the way to")
        .selectOption(new SelectOption().setLabel("TI-SCRAP from reclaim"));

    assertThat(console.find(".chosen")).hasText("TI-SCRAP reclaim no certificate");
    assertThat(console.find("details[open] > summary")).hasCount(5);
    assertThat(branch("TI-BILLET")).hasText("TI-BILLET smelt 1 finding inside");
    branch("TI-FLASH").click();
    branch("BLADE-FORGING").click();
    assertThat(console.find(".tree")).containsText("TI-BILLET smelt 1 finding inside a loop");
  }

  @Test
  void theSearchBoxSuggestsOwnPartsAndAnUnknownOneDoesNotPass() {
    console.open(asAuditor());
    console.awaitVerdict(FINDINGS);
    Locator search = console.page().getByLabel("Part to audit");

    search.fill("go-d");
    assertThat(console.find("datalist option")).hasAttribute("value", "CARGO-DOOR");
    search.press("Enter");
    assertThat(console.find(".tree")).hasText("go-d acme not listed by its maker");
  }

  @Test
  void aLapseSinceTheLastRecordIsNewAndItsMendingIsResolved() throws Exception {
    console.open(asAuditor());
    Path record = console.export("audit record", downloads);
    Launcher.run("verify", "--offline", "--cluster", cluster.folder(), record).expect(0);
    assertThat(console.find(".changes")).containsText("The same findings since");
    Object[] revocation = {"TI-FLASH", "AS9100", "2020-01-01"};
    cluster.owner("northforge").write(new Changes().add("revoked", revocation));
    try {
      console.page().reload();
      assertThat(console.find(".changes li"))
          .hasText("new TI-FLASH from northforge: revoked on 2020-01-01. In 2 products");
      console.button("In 2 products").click();
      assertThat(console.find(".chosen")).containsText("TI-FLASH");
      assertThat(console.tally()).hasText("2 of 3 rows");
      var _ = console.export("audit record", downloads.resolve("later"));
      assertThat(console.find(".changes li")).hasCount(0);
    } finally {
      cluster
          .owner("northforge")
          .write(new Changes().remove("revoked", revocation).allowWithdrawals());
    }
    console.page().reload();
    assertThat(console.find(".changes li")).hasText(Pattern.compile("^resolved TI-FLASH"));
    console.page().getByLabel("Compare with a record").setInputFiles(record);
    assertThat(console.find(".changes")).containsText("The same findings since");
  }

  @Test
  void anIncompletePortfolioPassesNoProductAndNamesStayText() throws IOException {
    Object[] line = {"<img src=x>, \"B\"", "<b>PIN</b>", "nobody", 1};
    cluster.owner("acme").write(new Changes().add("bom", line));
    try {
      console.open(asAuditor());
      console.awaitVerdict("Incomplete");
      assertThat(console.rows().getByText("no result")).hasCount(4);
      assertThat(console.find(".changes")).containsText("can't show what has changed");
      console.rows().getByText("<img src=x>, \"B\"").click();
      assertThat(console.find(".tree")).containsText("<b>PIN</b> nobody");
      assertThat(console.find(".parts .notice")).containsText("Incomplete");
    } finally {
      cluster.owner("acme").write(new Changes().remove("bom", line));
    }
  }

  @Test
  void aRecordOfOneProductIsNotTakenForThePortfolios() {
    console.open(asAuditor() + AUDIT_LINK);
    Path record = console.export("audit record", downloads);
    console.goTo("Portfolio");
    console.page().getByLabel("Compare with a record").setInputFiles(record);
    assertThat(console.find(".changes")).containsText("not a record of all the products");
  }

  private Locator branches() {
    return console.find(".tree summary");
  }

  private Locator branch(String part) {
    return branches().filter(new Locator.FilterOptions().setHasText(part));
  }
}
