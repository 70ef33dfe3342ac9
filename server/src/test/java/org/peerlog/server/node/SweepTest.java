package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.KnownBug;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.StandardRules;

/** Of the numbers K-00000 to K-99999, acme has 500. Each test asks as another member. */
@Tag("long")
class SweepTest {
  private static final String NUMBERS =
      """
      d("0"). d("1"). d("2"). d("3"). d("4"). d("5"). d("6"). d("7"). d("8"). d("9").
      n(K) :- d(A), d(B), d(C), d(D), d(E), K = concat("K-", concat(A, concat(B, concat(C, concat(D, E))))).
      """;
  private static final String AUDIT = "?- source(\"TOP\", P, M), status@M(P, S).";

  private static final String UNCERTIFIED =
      "?- source@%s(\"TOP\", P, M), status@M(P, S), S != certified.";

  private static LocalConsortium consortium;

  @BeforeAll
  @Timeout(120)
  static void found(@TempDir Path folder) throws Exception {
    consortium =
        new LocalConsortium(
            folder,
            "acme",
            "a",
            "b",
            "c",
            "d",
            "e",
            "crafty",
            "patient",
            "buyer",
            "sly",
            "careless",
            "customer",
            "sloppy",
            "slow",
            "hasty",
            "stockist",
            "fitter",
            "discreet",
            "newcomer");
    var bills = new Changes().add("outside", "Stickwell");
    for (int i = 0; i < 500; i++) {
      bills.add("part", number(197 * i)).add("bom", number(197 * i), "SECRET-" + i, "Stickwell", 1);
    }
    consortium.cluster.owner("acme").installRules(StandardRules.text());
    consortium.cluster.owner("acme").write(bills);
  }

  @AfterAll
  static void stop() {
    consortium.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a | ?- n(K), component@acme(K, P, _, _, _).
          b | w(P, M) :- n(K), source@acme(K, P, M). ?- w(P, M), status@M(P, S).
          c | w(K, acme) :- n(K). ?- w(K, M), makes@M(K).
          e | source("T", K, acme) :- n(K). ?- source("T", K, M), component@M(K, P, _, _, _), P != "".
          d | ?- n(K), form__on_day__component@acme(K, P, _, _, _, today).
          """)
  void aSweepFailsAndShowsToTheMaker(String member, String sweep) throws Exception {
    Answer answer = consortium.cluster.auditor(member).ask(NUMBERS + sweep);
    assertThat(answer.rows()).hasSizeLessThan(50);
    assertThat(answer.outcome().toString()).contains("denied", "too many part numbers");
    assertThat(health()).contains("\"" + member + " has asked for");
  }

  @Test
  void soDoesOneThatTheAskersOwnRuleForSourceMakesUp() throws Exception {
    PeerClient crafty = consortium.cluster.owner("crafty");
    crafty.installRules(
        NUMBERS + "source(top, K, acme) :- n(K). source(top, K, M) :- source@acme(x, K, M).");
    Answer answer = crafty.ask("?- source(top, K, M), component@M(K, P, _, _, _), P != none.");
    assertThat(answer.rows()).hasSizeLessThan(50);
    assertThat(answer.outcome().toString()).contains("too many part numbers");
  }

  @Test
  void smallQueriesShareOneBudget() throws Exception {
    int found = 0;
    for (int start = 0; start < 30; start++) {
      String some =
          NUMBERS.replace("d(A), d(B)", "A = \"%d\", B = \"%d\"".formatted(start / 10, start % 10));
      found +=
          consortium.cluster.auditor("patient").ask(some + "?- n(K), makes@acme(K).").rows().size();
    }
    assertThat(found).isBetween(20, 55);
  }

  @Test
  void auditsOfManyWrongNumbersStayCompleteAlsoAfterASweep() throws Exception {
    PeerClient buyer = withBillOf("buyer", 12_000);
    assertAuditsAreComplete();
    assertThat(statusOfForm("where-used?part=X&maker=acme")).isEqualTo("complete");
    assertThat(health()).doesNotContain("buyer");

    assertThat(buyer.ask(NUMBERS + "?- n(K), makes@acme(K).").outcome())
        .isInstanceOf(Outcome.Incomplete.class);

    assertAuditsAreComplete();
  }

  @Test
  @KnownBug(id = "B620", cause = "a maker cannot tell it from the audit of a wrong bill")
  void aSweepThatIsLoadedAsABillFails() throws Exception {
    List<List<Object>> rows = withBillOf("sly", 20_000).ask(AUDIT).rows();
    assertThat(rows.stream().filter(row -> row.toString().contains("SECRET")).count())
        .isLessThan(50);
  }

  @Test
  @KnownBug(id = "B1883", cause = "the origin tells the maker which numbers are in its bills")
  void aMakerCannotTellWhetherNumbersAreInABillThatTheQueryDoesNotRead() throws Exception {
    String sixThousand = NUMBERS + "?- n(K), K < \"K-06000\", makes@acme(K).";
    var _ = withBillOf("discreet", 6000).ask(sixThousand);
    var _ = consortium.cluster.auditor("newcomer").ask(sixThousand);
    assertThat(health().contains("\"discreet has asked"))
        .isEqualTo(health().contains("\"newcomer has asked"));
  }

  @Test
  void numbersThatAMakersOwnRulesCertifyAreNotWrong() throws Exception {
    var stock = new Changes().add("bom", "KIT", number(0), "stockist", 1);
    var bill = new Changes();
    for (int i = 0; i < 6000; i++) {
      stock.add("stock", number(i));
      bill.add("bom", "TOP", number(i), "stockist", 1);
    }
    PeerClient maker = consortium.cluster.owner("stockist");
    maker.installRules(StandardRules.text() + ".decl stock(part: text). certified(P) :- stock(P).");
    maker.write(stock);
    PeerClient fitter = consortium.cluster.owner("fitter");
    fitter.installRules(StandardRules.text());
    fitter.write(bill);
    assertThat(fitter.ask(UNCERTIFIED.formatted("fitter")).outcome())
        .isInstanceOf(Outcome.Complete.class);
  }

  @Test
  void anotherMembersWrongBillIsNotChargedToAQueryThatIsNoWalk() throws Exception {
    var _ = withBillOf("careless", 4000);
    PeerClient customer = consortium.cluster.auditor("customer");
    for (int round = 1; round <= 4; round++) {
      assertThat(customer.ask(UNCERTIFIED.formatted("careless")).outcome())
          .isInstanceOf(Outcome.Complete.class);
      var next = new Changes();
      for (int i = 4000 * round; i < 4000 * (round + 1); i++) {
        next.remove("bom", "TOP", number(i - 4000), "acme", 1)
            .add("bom", "TOP", number(i), "acme", 1);
      }
      consortium.cluster.owner("careless").write(next);
    }
  }

  @Test
  void theOriginsOwnWrongBillIsNotChargedToAQueryThatIsNoWalk() throws Exception {
    assertThat(withBillOf("sloppy", 6000).ask(UNCERTIFIED.formatted("sloppy")).outcome())
        .isInstanceOf(Outcome.Complete.class);
  }

  /** The supplier's own calls never reach the maker, so the origin's overtake them all. */
  @Test
  void norIsThatOfASlowSupplier() throws Exception {
    var listed = new Changes();
    for (int i = 0; i < 6000; i++) {
      listed.add("source", "TOP", number(i), "acme");
    }
    PeerClient supplier = consortium.cluster.owner("slow");
    supplier.installRules(".decl source(a: text, p: text, m: text). .export source.");
    supplier.write(listed);
    assertThat(consortium.cluster.auditor("hasty").ask(UNCERTIFIED.formatted("slow")).outcome())
        .isInstanceOf(Outcome.Complete.class);
  }

  private static void assertAuditsAreComplete() throws Exception {
    assertThat(consortium.cluster.auditor("buyer").ask(AUDIT).outcome())
        .isInstanceOf(Outcome.Complete.class);
    for (String form :
        List.of(
            "upstream?part=TOP", "portfolio", "expiring?part=TOP&days=9", "quantities?part=TOP")) {
      assertThat(statusOfForm(form)).as(form).isEqualTo("complete");
    }
  }

  private static String statusOfForm(String form) throws Exception {
    return consortium.cluster.auditor("buyer").get("/forms/" + form).path("status").asText();
  }

  private static PeerClient withBillOf(String member, int lines) throws Exception {
    var bill = new Changes().add("part", "TOP");
    for (int i = 0; i < lines; i++) {
      bill.add("bom", "TOP", number(i), "acme", 1);
    }
    consortium.cluster.owner(member).installRules(StandardRules.text());
    consortium.cluster.owner(member).write(bill);
    return consortium.cluster.auditor(member);
  }

  private static String health() throws Exception {
    var both = new StringBuilder();
    for (PeerClient copy : consortium.cluster.owner("acme").eachCopy()) {
      both.append(copy.get("/health").path("problems"));
    }
    return both.toString();
  }

  private static String number(int serial) {
    return "K-%05d".formatted(serial);
  }
}
