package org.peerlog.acceptance.console;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.peerlog.client.Changes;
import org.peerlog.client.StandardRules;

class ConsoleProofIT extends ConsoleFixture {
  @Test
  void oneClickProvesARowAtTheVersionsOfItsAnswer() throws IOException {
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict(FINDINGS);
    // From here on, the row is no longer in the latest answer.
    cluster
        .owner("carbonloom")
        .write(new Changes().add("certificate", "HONEYCOMB", "AS9100", "2999-01-01"));

    console.find("[role=row]:has-text('HONEYCOMB')").click();

    assertThat(console.find(".proof .absence > .claim"))
        .hasText("carbonloom can't certify HONEYCOMB");
    assertThat(console.find(".proof")).containsText("K-7731 contains HONEYCOMB from carbonloom");

    assertThat(console.find(".evidence td")).hasText(new String[] {"AS9100", expiry});
  }

  @Test
  void whatAPeerKeepsPrivateIsShownAsWithheld() throws IOException {
    cluster
        .owner("turbina")
        .installRules(StandardRules.text().replace("certified, certificate_of, ", "certified, "));
    console.open(asAuditor() + AUDIT_LINK);
    console.awaitVerdict(FINDINGS);
    console.filter("COMBUSTOR");
    console.rows().click();

    assertThat(console.find(".proof .withheld").first()).containsText("A private step");
    assertThat(console.find(".evidence")).containsText("turbina does not allow this question");
  }
}
