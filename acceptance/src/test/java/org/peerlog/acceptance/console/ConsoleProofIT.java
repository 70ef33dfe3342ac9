package org.peerlog.acceptance.console;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.peerlog.client.Changes;

class ConsoleProofIT extends ConsoleFixture {
  @Test
  void oneClickProvesARowAtTheVersionsOfItsAnswer() throws IOException {
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict("Complete");
    // From here on, the row is no longer in the latest answer.
    cluster
        .owner("carbonloom")
        .write(new Changes().add("certificate", "HONEYCOMB", "AS9100", 20300101L));

    console.find("[role=row]:has-text('HONEYCOMB')").click();

    assertThat(console.find(".proof .absence > .claim"))
        .hasText("HONEYCOMB has no valid certificate or waiver");
    assertThat(console.find(".proof")).containsText("K-7731 contains HONEYCOMB from carbonloom");

    assertThat(console.find(".evidence td")).hasText(new String[] {"AS9100", "20260930"});
  }

  @Test
  void whatAPeerKeepsPrivateIsShownAsWithheld() {
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict("Complete");
    console.filter("COMBUSTOR");
    console.rows().click();

    assertThat(console.find(".proof .withheld").first()).containsText("A private step");
    assertThat(console.find(".evidence")).containsText("turbina does not allow this question");
  }
}
