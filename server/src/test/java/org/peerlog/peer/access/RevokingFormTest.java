package org.peerlog.peer.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;
import org.peerlog.client.Tokens;

class RevokingFormTest {
  private static final String UNMARKED = Tokens.PREFIX + "S".repeat(43);
  private static final String TOKEN =
      UNMARKED + Tokens.markOf("owner", 7) + Tokens.markOf(URI.create("https://a:7400"));

  @Test
  void itGivesTheReadOnlyFormAndHoldsNoneOfTheSecret() {
    String form = RevokingForm.of(TOKEN).orElseThrow();
    assertThat(form).doesNotContain("SSS");
    assertThat(RevokingForm.toReadOnly(form)).isEqualTo(Tokens.readOnly(TOKEN));
  }

  @Test
  void theReadOnlyFormDoesNotPassForIt() {
    String readOnly = Tokens.readOnly(TOKEN);
    String renamed = readOnly.replace("plr_", "plv_");
    assertThat(RevokingForm.of(readOnly)).isEmpty();
    assertThat(RevokingForm.toReadOnly(renamed)).isNotEqualTo(readOnly);
    assertThat(RevokingForm.toReadOnly(renamed + TOKEN.substring(64))).isNotEqualTo(readOnly);
  }

  @Test
  void aTokenThatFillsNoBlockHasNone() {
    assertThat(RevokingForm.of(UNMARKED)).isEmpty();
  }
}
