package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;

import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.value.Dates;

/** The maker b has rules of its own for its gearbox's certificate, which has 20 days left. */
class ExpiringCertificatesTest {
  private static final String BUYER = assembly("wing", "gearbox", "b");
  private static final String MAKER =
      RULES + "part(gearbox). raw(gearbox). concession(gearbox, %s). ".formatted(day(20));
  private static final String HEAD = "certificate_of(P, \"AS9100\", 0001-01-01, Until) :- ";
  private static final String ASKS_CERTIFIER = HEAD + "approved@c(P, Until).";
  private static final String APPROVAL = "approved(gearbox, %s)".formatted(day(20));
  private static final String CERTIFIER = ".export approved. .mode approved(+, ?). " + APPROVAL;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "concession(P, Until), Until >= today.",
        "concession(P, Until), today <= Until.",
        "approved@c(P, Until).",
        "part(P), approved@c(P, Until), Until >= today."
      })
  void aLongerPeriodCostsNoMoreIfCertificatesTellAll(String body) {
    var month = new Forms(BUYER, MAKER + HEAD + body, CERTIFIER + ".");
    var year = new Forms(BUYER, MAKER + HEAD + body, CERTIFIER + ".");

    assertThat(daysLeft(month, 30)).isEqualTo("20");
    assertThat(daysLeft(year, 365)).isEqualTo("20");
    assertThat(year.peers.disclosedByCaller())
        .containsExactlyInAnyOrderElementsOf(month.peers.disclosedByCaller());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "concession(P, Until), Until > today.",
        "concession(P, Until), Until >= today + 1.",
        "concession(P, Until), Last = Until - 1, Last >= today.",
        "approved@c(P, Until), today < Until."
      })
  void aCertificateThatItsRuleDropsEarlyEndsThen(String body) {
    assertThat(daysLeft(new Forms(BUYER, MAKER + HEAD + body, CERTIFIER + "."), 30))
        .isEqualTo("19");
  }

  @Test
  void aCertifierWhoseAnswersDependOnTheDayIsAskedAboutEachDay() {
    String withdraws = CERTIFIER + " :- today <= " + day(5) + ".";
    String passesOn = ".export approved. .mode approved(+, ?). approved(P, U) :- approved@d(P, U).";
    String steady = ".export approved. approved(other, 2020-01-01).";
    String asksTwo = MAKER + ASKS_CERTIFIER + ASKS_CERTIFIER.replace("@c", "@d");

    assertThat(daysLeft(new Forms(BUYER, MAKER + ASKS_CERTIFIER, withdraws), 30)).isEqualTo("5");
    assertThat(daysLeft(new Forms(BUYER, MAKER + ASKS_CERTIFIER, passesOn, withdraws), 30))
        .isEqualTo("5");
    assertThat(daysLeft(new Forms(BUYER, asksTwo, steady, withdraws), 30)).isEqualTo("5");
  }

  @Test
  void aSteadyCertifierDoesNotHideTheMakersOwnRecall() {
    String recall = "status(gearbox, recalled) :- today > " + day(7) + ".";

    assertThat(daysLeft(new Forms(BUYER, MAKER + ASKS_CERTIFIER + recall, CERTIFIER + "."), 30))
        .isEqualTo("7");
  }

  @Test
  void onlyThoseWhoMayAskARelationLearnWhetherItIsSteady() {
    String narrow = CERTIFIER.replace("export approved", "export approved to b") + ". secret(1).";
    var peers = new Peers("", MAKER, narrow);

    assertThat(peers.asAuditor("?- form__steady__approved@c(S).").missing())
        .containsExactly("c denied");
    assertThat(peers.asAuditor("?- form__steady__secret@c(S).").missing())
        .containsExactly("c denied");
    assertThat(
            daysLeft(
                new Forms(BUYER, MAKER + ASKS_CERTIFIER, narrow.replace("to b", "to a, b")), 30))
        .isEqualTo("20");
  }

  private static String daysLeft(Forms forms, int days) {
    Forms.Result answer = forms.ask("expiring", "part", "wing", "days", Integer.toString(days));
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.of("gearbox")).contains("pass");
    return answer.of("gearbox").get(1);
  }

  private static String day(int fromToday) {
    return LocalDate.ofEpochDay(Dates.TODAY.epochDay()).plusDays(fromToday).toString();
  }
}
