package org.peerlog.acceptance.console;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Keyboard;
import com.microsoft.playwright.options.SelectOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.client.Changes;
import org.peerlog.keelworks.demo.Demo;

/** What an auditor and an owner do when all is well. */
class ConsoleAuditIT extends ConsoleFixture {
  @Test
  void theLinkSignsInAndRunsTheAudit() throws IOException {
    List<List<Object>> rows = rowsOf(AUDIT);
    int uncertified = (int) rows.stream().filter(row -> !row.contains("certified")).count();
    assertThat(uncertified).isPositive();

    console.open(asAuditor() + AUDIT_LINK);

    console.awaitVerdict(FINDINGS);
    assertThat(console.verdict().locator(".flag")).hasText(uncertified + " not certified");
    assertThat(console.tally()).hasText(rows.size() + " rows");
    assertThat(console.rows().first()).not().containsText("certified");
    assertThat(console.page().url()).doesNotContain("token");
    assertThat(console.page().locator("nav a"))
        .hasText(new String[] {"Portfolio", "Ask", "Compare"});
    console.page().getByLabel("Only not certified").check();
    assertThat(console.rows()).hasCount(uncertified);
  }

  @Test
  void thePictureGroupsByManufacturerAndNarrowsTheRows() throws IOException {
    List<List<Object>> rows = rowsOf(AUDIT);
    console.open(asAuditor() + AUDIT_LINK);

    assertThat(console.find(".picture .foot"))
        .containsText(Pattern.compile("12 manufacturers, [1-9]\\d+ links"));
    console.find(".picture select").selectOption(new SelectOption().setIndex(1));

    long own = rows.stream().filter(row -> row.get(1).equals("acme")).count();
    assertThat(console.tally()).hasText(own + " of " + rows.size() + " rows");
  }

  @Test
  void theKeyboardAloneReachesTheChainAndTheExpiredCertificate() {
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict(FINDINGS);
    Keyboard keyboard = console.page().keyboard();

    console.filter("honeycomb");
    // Past the checkbox, to the rows.
    keyboard.press("Tab");
    keyboard.press("Tab");
    keyboard.press("Enter");

    assertThat(console.find(".path li").first()).containsText("K-7731");
    assertThat(console.find(".path li").last()).containsText("HONEYCOMB");
    assertThat(console.find(".evidence td")).hasText(new String[] {"AS9100", expiry});
  }

  @Test
  void whereUsedLeadsToBothAirframes() {
    console.open(asAuditor() + ASK_LINK);
    console.button("Where used").click();
    console.button("Ask").click();
    console.awaitVerdict(FINDINGS);
    assertThat(console.verdict()).hasClass("verdict alert");
    assertThat(console.verdict())
        .containsText("B-220 itself: certified. This covers the products of acme.");

    console.filter("K-77");
    console.button("Assembly").click();
    assertThat(console.rows()).containsText(new String[] {"K-7731", "K-7740"});
    console.rows().first().click();
    assertThat(console.find(".path li").first()).containsText("B-220");
  }

  @Test
  void aRecallNamesTheCustomerAndItsProofTheWayToTheHeat() {
    console.open(asAuditor() + ASK_LINK);
    console.button("Recalls").click();
    console.button("Ask").click();
    console.awaitVerdict(FINDINGS);

    console.filter("HEAT-101");
    assertThat(console.rows()).containsText(new String[] {"Northern Air"});
    console.rows().click();
    assertThat(console.find(".proof"))
        .containsText("smelt has issued the notice N-17 for lot HEAT-101 of NICKEL-718");
  }

  @Test
  void aScreenShowsEveryDeclaredValue() {
    console.open(asAuditor() + ASK_LINK);
    console.button("Screening").click();
    console.button("Ask").click();
    console.awaitVerdict(FINDINGS);

    assertThat(console.verdict()).containsText("Ruritania (1)");
    console.filter("embargo");
    assertThat(console.rows()).containsText(new String[] {"COBALT"});
  }

  @Test
  void onlyAnAuditWithRowsAndNoFindingsLooksLikeAPass() {
    console.open(asAuditor() + AUDIT_LINK);
    assertThat(console.verdict()).hasClass("verdict alert");
    console.ask(Demo.AUDIT);
    assertThat(console.verdict()).containsText("Your query");
    console.awaitVerdict(FINDINGS);

    console.button("Upstream sources").click();
    console.page().getByLabel("Part number").fill("O-RING-0");
    console.button("Ask").click();
    assertThat(console.verdict()).containsText("1 not certified");
    assertThat(console.verdict()).hasClass("verdict alert");
    console.page().getByLabel("Part number").fill("CARGO-HOOK");
    console.button("Ask").click();
    assertThat(console.verdict()).hasClass("verdict good");
    assertThat(console.verdict()).containsText("no findings");
  }

  @Test
  void aFailingAuditDoesNotTurnGreenWhenEditedAsAQuery() {
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict(FINDINGS);

    console.button("Edit as a query").click();
    assertThat(console.find(".CodeMirror")).containsText("K-7731");
    console.button("Ask").click();

    assertThat(console.verdict()).containsText("passes nothing");
    assertThat(console.verdict()).hasClass("verdict plain");
  }

  @Test
  void compareShowsARecordsFindingsAndIsNeverGreen() {
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict(FINDINGS);
    Path record = console.export("audit record", downloads);

    console.goTo("Compare");
    console.page().getByLabel("Earlier record").setInputFiles(record);

    assertThat(console.find(".notice.alert")).containsText("Complete, with 11 findings");
    assertThat(console.find(".notice.good")).hasCount(0);
  }

  @Test
  void everyDirectSupplierIsInTheFirstTier() {
    console.open(asAuditor() + ASK_LINK);
    // Most of rivet-co's parts come by way of others, and one comes directly.
    Object tiers =
        console
            .page()
            .evaluate(
                """
                async () => {
                  const { SupplyGraph } = await import("/console/picture/supply-graph.js");
                  const edges = [["K", "acme", "G", "gearco"], ["K", "acme", "A", "rivet-co"],
                    ["G", "gearco", "B", "rivet-co"], ["G", "gearco", "C", "rivet-co"],
                    ["C", "rivet-co", "W", "smelt"]];
                  const members = edges.map(([, , item, group]) => ({ item, group, flagged: false }));
                  const graph = new SupplyGraph(members, { item: "K", group: "acme" });
                  graph.connect(edges);
                  return [...graph.groups.values()].map(({ name, tier }) => `${name} ${tier}`).join();
                }\
                """);
    assertThat(tiers).isEqualTo("acme 0,gearco 1,rivet-co 1,smelt 2");
  }

  @Test
  void noValueIsCutShortWhileARowIsOpen() {
    console.page().setViewportSize(1366, 768);
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict(FINDINGS);
    console.rows().first().click();
    assertThat(console.find(".why")).isVisible();

    Object cut =
        console
            .find("[role=gridcell]")
            .evaluateAll(
                "cells => cells.filter(c => c.scrollWidth > c.clientWidth).map(c => c.title)");
    assertThat(cut).isEqualTo(List.of());
  }

  @Test
  void certificatesThatExpireSoonAreListedWithTheFindings() throws IOException {
    int findings = (int) rowsOf(AUDIT).stream().filter(row -> !row.contains("certified")).count();
    console.open(asAuditor() + "&ask=expiring&part=K-7731&days=90");
    console.awaitVerdict(FINDINGS);
    assertThat(console.rows()).hasCount(findings + 2);
    console.rows().last().click();
    assertThat(console.find(".path li").first()).containsText("K-7731");
    console.page().getByLabel("Within days").fill("30");
    console.button("Ask").click();
    assertThat(console.rows()).hasCount(findings);
  }

  @Test
  void totalsAgreeWithTheCommandLineAndALoopLeavesSomeWithout() throws Exception {
    // Nothing has a total until the demo's two parts with no bill are said to be raw.
    cluster.owner("rivet-co").write(new Changes().add("raw", "LOCK-BOLT"));
    cluster.owner("voltaire").write(new Changes().add("raw", "NAV-LIGHT"));
    try {
      compareTotals();
    } finally {
      cluster.owner("rivet-co").write(new Changes().remove("raw", "LOCK-BOLT"));
      cluster.owner("voltaire").write(new Changes().remove("raw", "NAV-LIGHT"));
    }
  }

  private void compareTotals() throws Exception {
    String printed =
        Launcher.run(
                "query",
                "--cluster",
                cluster.folder(),
                "--at",
                "acme",
                "--form",
                "quantities",
                "K-7731")
            .expect(6)
            .out();
    // 24 frames, 30 panels and 2 doors, and in each of two wings 28 ribs and 4 flaps.
    int rivets = 24 * 120 + 30 * 300 + 2 * 80 + 2 * (28 * 20 + 4 * 60);
    assertThat(printed)
        .contains(
            "B-220,rivet-co," + rivets + "\n",
            "PRIMER-ZINC,polychem,8.864\n",
            "TI-SPONGE,smelt,no total: BLADE-FORGING contains itself\n");

    console.open(asAuditor() + "&ask=quantities&part=K-7731");
    console.awaitVerdict("Complete, but not every part has a total");
    String exported = Files.readString(console.export("CSV", downloads));
    assertThat(exported.substring(1).lines()).containsExactlyElementsOf(printed.lines().toList());
  }

  @Test
  void aPartNumberCannotChangeTheQuery() {
    console.open(asAuditor() + ASK_LINK);
    console.page().getByLabel("Part number").fill("K-7731\", Part, Maker). %");
    console.button("Ask").click();

    console.awaitVerdict(FINDINGS);
    assertThat(console.rows()).hasCount(1);
    assertThat(console.rows()).containsText("K-7731\", Part, Maker). %");
  }

  @Test
  void aHundredThousandRowsSortAndFilterWithFewInThePage() {
    String digits = IntStream.range(0, 10).mapToObj(i -> "d(" + i + ").").collect(joining(" "));
    console.open(asAuditor() + ASK_LINK);
    console.ask(
        digits
            + "\n"
            + "?- d(_A), d(_B), d(_C), d(_D), d(_E), N = _A + 10*_B + 100*_C + 1000*_D +"
            + " 10000*_E.");
    console.awaitVerdict("Complete");
    assertThat(console.tally()).hasText("100,000 rows");

    console.button("N").click();
    assertThat(console.rows().first()).hasText("0");
    console.find(".grid").press("End");
    assertThat(console.rows().last()).hasText("99999");
    assertThat(console.rows().last()).isInViewport();
    assertThat(console.rows().count()).isLessThan(100);
    console.filter("7731");
    assertThat(console.tally()).hasText("20 of 100,000 rows");
  }

  @Test
  void exportsHoldTheAnswerAndARecordShowsWhatHasChanged() throws Exception {
    List<String> expected =
        rowsOf(AUDIT).stream()
            .map(
                row ->
                    row.stream()
                        .map(String::valueOf)
                        .map(cell -> cell.isEmpty() || cell.contains(",") ? '"' + cell + '"' : cell)
                        .collect(joining(",")))
            .toList();
    console.open(asAuditor() + AUDIT_LINK);
    List<String> csv = Files.readAllLines(console.export("CSV", downloads));
    Path record = console.export("audit record", downloads);
    assertThat(csv.getFirst())
        .isEqualTo("\uFEFFPart,Maker,Status,Standard,Expires,Basis,Result,Note,Reasons,Settled");
    assertThat(csv.subList(1, csv.size())).containsExactlyInAnyOrderElementsOf(expected);

    Object[] renewal = {"HONEYCOMB", "AS9100", "2999-01-01"};
    cluster.owner("carbonloom").write(new Changes().add("certificate", renewal));
    try {
      verify(record).expect(0);
      console.goTo("Compare");
      console.page().getByLabel("Earlier record").setInputFiles(record);
      console.button("Ask it again now").click();
      // The product's own row changes too, since it counts the findings in it.
      assertThat(console.rows()).hasCount(4);
      assertThat(console.rows().last()).containsText("contains 10 findings");
      console.filter("HONEYCOMB");
      assertThat(console.rows().locator("[role=gridcell]"))
          .hasText(
              new String[] {
                "− removed",
                "HONEYCOMB",
                "carbonloom",
                "expired on " + expiry,
                "AS9100",
                expiry,
                "bill",
                "finding",
                "",
                "expired",
                "yes",
                "+ added",
                "HONEYCOMB",
                "carbonloom",
                "certified",
                "AS9100",
                "2999-01-01",
                "bill",
                "pass",
                "",
                "",
                "yes"
              });
    } finally {
      cluster.owner("carbonloom").write(new Changes().remove("certificate", renewal));
    }

    Path forged =
        Files.writeString(
            downloads.resolve("forged.json"),
            Files.readString(record).replace("\"no certificate\"", "\"certified\""));
    console.page().getByLabel("Later record").setInputFiles(forged);
    assertThat(console.find("[role=alert]")).containsText("does not match its digest");
    assertThat(console.rows()).hasCount(0);
  }

  @Test
  void anOwnerInstallsRulesAndSeesSizesCopiesAndDisclosures() throws IOException {
    String rules = cluster.owner(Demo.ORIGIN).rules();
    int parts = rowsOf("?- part(P).").size();
    // This peer shares a node with our primary, which will therefore be the copy to answer and log.
    assertThat(cluster.auditor("landfall").ask("?- status@acme(\"K-7731\", S).").rows()).hasSize(1);
    console.open(asOwner());

    console.goTo("Rules");
    assertThat(console.find(".CodeMirror")).containsText(".decl part");
    console.edit("unsafe(P, Q) :- part(P).\n" + rules);
    console.button("Check").click();
    assertThat(console.find(".mistake")).hasText("Q");
    console.edit("made(P) :- part(P).\n" + rules);
    console.button("Install").click();
    assertThat(console.find(".notice")).containsText("Installed");
    assertThat(rowsOf("?- made(P).")).hasSize(parts);
    console.edit(".export made.\nmade(P) :- part(P).\n" + rules);
    console.button("Install").click();
    assertThat(console.find(".notice")).containsText("would let more be read of made");
    assertThat(cluster.owner(Demo.ORIGIN).rules()).doesNotContain(".export made");
    console.button("Install, and let more be read").click();
    assertThat(console.find(".notice.good")).containsText("Installed");

    console.goTo("Data");
    assertThat(console.find(".notice strong"))
        .hasText(new String[] {"The primary is serving", "The replica is serving"});
    assertThat(console.find("tr:has-text('part(id: text)') td").nth(1))
        .hasText(Integer.toString(parts));
    console.goTo("Disclosures");
    // The page before has a Refresh button too, and a click on it would wait for ever.
    assertThat(console.find("tr:has-text('part(id: text)')")).isHidden();
    // A query is logged some time after its verdict.
    console
        .page()
        .waitForCondition(
            () -> {
              console.button("Refresh").click();
              return console.find("tr:has-text('landfall'):has-text('status')").count() > 0;
            });
  }
}
