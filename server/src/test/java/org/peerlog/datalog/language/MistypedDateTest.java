package org.peerlog.datalog.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;

/** A date in another form than ours is refused, and is never taken for arithmetic. */
class MistypedDateTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "04-04-2027", "27-04-04", "2027-4-4", "04/04/2027", "4/4/2027", "12/31/2027", "31-12-2027",
        "2027/12/31", "9999/12/31", "2027-12/31", "4-4-27", "12/31/27", "27-12-31", "35-12-31",
        "04.04.2027", "2027.4.4", "4-Apr-2027", "2027-04", "04/2027", "2027-0404", "202-04-04"
      })
  void isRefusedWithTheFix(String date) {
    for (String text : new String[] {"p(E) :- E = %s.", "p(1) :- q(1,%s). q(1, 2)."}) {
      Diagnostic refusal =
          assertThrows(InvalidException.class, () -> Program.parseNew(text.formatted(date)))
              .diagnostic();
      assertThat(refusal.message()).contains("is not a date", "2027-04-04", "spaces around");
      assertThat(refusal.span()).isEqualTo(new Span(1, 13));
    }
  }

  @Test
  void storedRulesKeepTheirMeaning() {
    assertThat(Program.parse("p(N) :- N = 24/12/10.").relations()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027 - 4 - 4", "27 - 04 - 04", "10-3-2", "100-20-30", "50-20-10", "1000/10/10", "100/10/5",
        "2027-4", "10-0", "1.05-0.05", "10-2-10.5", "2027-04-04-30", "2027-04-04-2027-01-01",
            "\"04-04-2027\""
      })
  void arithmeticStillWorks(String expression) {
    assertThat(Program.parseNew("p(E) :- E = %s. %% 04/04/2027".formatted(expression)).relations())
        .hasSize(1);
  }
}
