package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;

/** Waivers about other parts change no form's rows, and after the first audit cost nothing. */
class ManyWaiversTest {
  private static final LocalDate TODAY = LocalDate.of(2027, 1, 4);
  private static final int PARTS = 40;
  private static final int UNRELATED = 3000;
  private static final Query AUDIT = Query.ofForm("upstream").with("part", "cart");
  private static final List<Query> FORMS =
      List.of(
          AUDIT,
          Query.ofForm("expiring").with("part", "jet").with("days", 5),
          Query.ofForm("portfolio"),
          Query.ofForm("portfolio-expiring").with("days", 5),
          Query.ofForm("products"));

  @ParameterizedTest(name = "release {0} from the newest")
  @ValueSource(ints = {0, 2})
  void onlyTheFindingsWaiversAreRead(int release, @TempDir Path folder) throws Exception {
    try (var cluster = new InProcessCluster(folder, List.of("acme"))) {
      PeerClient acme = cluster.owner("acme").eachCopy().getFirst();
      acme.installRules(StandardRules.releases().get(release));
      long before = acme.write(findingsAndWaivers(/* hasScopes= */ release == 0));
      List<List<Object>> expected = rows(acme, FORMS);
      assertThat(expected).anyMatch(row -> row.contains("accepted"));

      var unrelated = new Changes();
      for (int i = 0; i < UNRELATED; i++) {
        unrelated.add("waiver", "old-" + i, "acme", "stock", "Dana", TODAY.plusYears(1));
      }
      acme.write(unrelated);
      assertThat(factsRead(acme)).isGreaterThan(UNRELATED);
      assertThat(factsRead(acme)).isLessThan(UNRELATED / 3);
      assertThat(rows(acme.asAuditor(), FORMS)).hasSameElementsAs(expected);

      var all = new Changes();
      for (int i = 0; i < PARTS; i++) {
        all.add("waiver", "p" + i, "acme", "all", "Dana", TODAY.plusYears(1));
      }
      acme.write(all);
      assertThat(rows(acme, List.of(AUDIT))).noneMatch(row -> row.contains("finding"));
      assertThat(rows(acme, FORMS.stream().map(form -> form.asOf(Map.of("acme", before))).toList()))
          .hasSameElementsAs(expected);
    }
  }

  private static Changes findingsAndWaivers(boolean hasScopes) {
    var random = new Random(1);
    var facts = new Changes();
    for (String product : List.of("cart", "jet")) {
      facts.add("part", product).add("certificate", product, "AS9100", TODAY.plusYears(9));
    }
    for (int i = 0; i < PARTS; i++) {
      String part = "p" + i;
      facts.add("part", part).add("raw", part);
      facts.add("bom", "cart", part, "acme", 1).add("bom", "jet", part, "acme", 1);
      for (int waivers = random.nextInt(3); waivers > 0; waivers--) {
        List<Object> row =
            new ArrayList<>(
                List.of(part, "acme", "stock", "Dana", TODAY.plusDays(random.nextInt(-2, 8))));
        if (hasScopes) {
          row.add(List.of("", "cart", "jet").get(random.nextInt(3)));
          row.add(List.of("", "expired", "no_certificate").get(random.nextInt(3)));
        }
        facts.add("waiver", row.toArray());
      }
    }
    return facts;
  }

  private static long factsRead(PeerClient acme) throws Exception {
    return acme.ask(AUDIT.on(TODAY)).requireComplete().stats().factsRead();
  }

  private static List<List<Object>> rows(PeerClient acme, List<Query> forms) throws Exception {
    List<List<Object>> rows = new ArrayList<>();
    for (Query form : forms) {
      Answer answer = acme.ask(form.on(TODAY));
      assertThat(answer.requireComplete().missing()).isEmpty();
      rows.addAll(answer.rows());
    }
    return rows;
  }
}
