package org.peerlog.acceptance.console;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.keelworks.demo.Demo;

/** Dates and decimals in the browser, whose own numbers would round them. */
class ConsoleValuesIT extends ConsoleFixture {
  private static final String LONG = "12345678901234567.000000000000000001";

  @Test
  void valuesAreShownSortedProvedAndRecordedExactly() throws Exception {
    console.open(asAuditor() + ASK_LINK);
    console.ask(
        "v(10). v(9.5). v(%s). v(0.00000001). v(2031-01-02). v(\"1\").\n?- v(X) order by X desc."
            .formatted(LONG));
    console.awaitVerdict("Complete");
    assertThat(console.rows())
        .hasText(new String[] {"1", "2031-01-02", LONG, "10", "9.5", "0.00000001"});

    console.button("X").click();
    assertThat(console.rows())
        .hasText(new String[] {"0.00000001", "9.5", "10", LONG, "2031-01-02", "1"});
    console.rows().nth(3).click();
    assertThat(console.find(".proof code")).hasText("v(" + LONG + ")");
    console.rows().nth(4).click();
    assertThat(console.find(".proof code")).hasText("v(2031-01-02)");

    Path record = console.export("audit record", downloads);
    verify(record).expect(0);
    console.goTo("Compare");
    console.page().getByLabel("Earlier record").setInputFiles(record);
    console.button("Ask it again now").click();
    assertThat(console.find(".answer")).containsText("The rows are the same.");
  }

  @Test
  void compareRefusesAFalseSignatureAndRunsNoUnsignedQueryUnasked() throws Exception {
    console.open(asAuditor() + ASK_LINK);
    console.ask("v(1).\n?- v(X).");
    console.awaitVerdict("Complete");
    String signed = Files.readString(console.export("audit record", downloads));
    String forged = signed.replaceFirst("\\.[\\w-]{86}\"", "." + "B".repeat(85) + "A\"");
    String unsigned = signed.replaceFirst("  \"signature\".*\n", "");
    console.goTo("Compare");

    var earlier = console.page().getByLabel("Earlier record");
    earlier.setInputFiles(Files.writeString(downloads.resolve("forged.json"), forged));
    assertThat(console.find(".pair")).containsText("does not match its signature");
    earlier.setInputFiles(Files.writeString(downloads.resolve("unsigned.json"), unsigned));
    console.button("Ask it again now").click();
    assertThat(console.find(".pair")).containsText("None of your nodes signed this query");
    console.button("Ask it anyway").click();
    assertThat(console.find(".answer")).containsText("The rows are the same.");
  }

  @Test
  void aLinkOpenedOverAnAnswerAsksItsOwnQuestion() {
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict(FINDINGS);
    console.open("ask=upstream&part=ANOTHER%CD%8F%EF%B8%8F%E3%85%A4");
    assertThat(console.rows().first()).containsText("ANOTHER‹U+034F›‹U+FE0F›‹U+3164›");
  }

  @Test
  void aLinkAsksAboutExactlyThePartThatItNames() {
    console.open(asAuditor() + AUDIT_LINK + "%20");
    console.awaitVerdict(FINDINGS);
    assertThat(console.rows()).hasCount(1);
    console.open("ask=upstream&part=K-7731%0A");
    assertThat(console.find("form.question input:invalid")).hasCount(1);
  }

  @Test
  void aRecordIsAskedAgainWithAnAuditorsRights() {
    console.open(asOwner() + ASK_LINK);
    console.ask("?- part(P).");
    console.awaitVerdict("Complete");
    Path record = console.export("audit record", downloads);
    console.goTo("Compare");
    console.page().getByLabel("Earlier record").setInputFiles(record);
    console.button("Ask it again now").click();
    assertThat(console.find(".pair")).containsText("does not allow this question");
  }

  @Test
  void aRecordIsShownWithItsParameters() throws Exception {
    Path record = downloads.resolve("parameters.json");
    Launcher.run(
            "query",
            "?- X = $part.",
            "-p",
            "part=WING",
            "--record",
            record,
            "--cluster",
            cluster.folder(),
            "--at",
            Demo.ORIGIN)
        .expect(0);
    console.open(asAuditor() + "&view=compare");
    console.page().getByLabel("Earlier record").setInputFiles(record);
    assertThat(console.find(".pair")).containsText("part = \"WING\"");
  }

  @Test
  void aRecordOfPastVersionsIsShownAsSuch() throws Exception {
    Path record = downloads.resolve("past.json");
    Launcher.run(
            "query",
            "?- X = 1.",
            "--as-of",
            Demo.ORIGIN + "=1",
            "--record",
            record,
            "--cluster",
            cluster.folder(),
            "--at",
            Demo.ORIGIN)
        .expect(0);
    console.open(asAuditor() + "&view=compare");
    console.page().getByLabel("Earlier record").setInputFiles(record);
    assertThat(console.find(".pair")).containsText("Asked of the past.");
  }
}
