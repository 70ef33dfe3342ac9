package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;

/**
 * No series of writes frees a part of a revocation, except by a really new certificate or with
 * withdrawals allowed. The model forgets no revocation, and knows that two numbers are one part.
 */
class RevocationHistoriesTest {
  private static final String TODAY = StoredPeer.TODAY.toString();
  private static final String BOUGHT = "500130";
  private static final String MAKERS_NUMBER = "A-77";
  private static final List<String> TABLES =
      List.of("part", "bom", "certificate", "site_certificate", "revoked");
  private static final List<String> START =
      FactChange.of("part,DOOR product,DOOR outside,Alder standard,NADCAP").added();

  /** A row of {@code certificate}, or of {@code revoked} with its day as {@code until}. */
  private record Paper(String part, String standard, String until, String issued) {
    static Stream<Paper> in(Set<String> facts, String table) {
      return facts.stream()
          .filter(fact -> fact.startsWith(table + ","))
          .map(fact -> fact.replace(MAKERS_NUMBER, BOUGHT).split(",", -1))
          .map(row -> new Paper(row[1], row[2], row[3], row[row.length - 1]));
    }

    boolean ends(Paper certificate) {
      return part.equals(certificate.part)
          && standard.equals(certificate.standard)
          && certificate.issued.compareTo(until) <= 0
          && certificate.until.compareTo(TODAY) >= 0;
    }

    boolean isLiftedBy(Paper certificate) {
      return part.equals(certificate.part) && certificate.issued.compareTo(until) > 0;
    }
  }

  /** Those that were saved and never lifted, each with the certificates that it has ended. */
  private final Map<Paper, Set<Paper>> standing = new HashMap<>();

  private Set<String> facts = new TreeSet<>(START);
  private boolean hasTable;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aRevocationAlwaysBites(int seed, @TempDir Path folder) throws Exception {
    var random = new Random(seed);
    int withdrawals = 0;
    try (var acme = new StoredPeer(folder)) {
      // The rules of 0.3.0 have no tables for a history.
      acme.set(
          seed <= 6 ? StandardRules.text() : StandardRules.releases().reversed().get(4), START);
      for (int step = 0; step < 300; step++) {
        boolean withTable = hasTable != (random.nextInt(8) == 0);
        Set<String> next = nextFacts(random, withTable);
        List<String> sections = sections(next, withTable, random);
        TestApi.Reply reply = acme.load("", sections);
        String what = "step %d: %s to %s: %s".formatted(step, facts, next, reply.response().body());
        if (reply.status() == 200) {
          checkAndLearn(next, withTable, what);
        } else if (reply.json().at("/error/needs").asText().equals("allow_withdrawals")) {
          withdrawals++;
          assertThat(acme.load("?allow_removals=true", sections).status()).as(what).isEqualTo(400);
          if (random.nextInt(4) > 0
              || acme.load("?allow_withdrawals=true", sections).status() != 200) {
            continue;
          }
          standing.clear();
          facts = next;
          checkAndLearn(next, withTable, what);
        } else {
          assertThat(reply.json().at("/error/needs").asText()).as(what).startsWith("skip_check");
          continue;
        }
        facts = next;
        hasTable = withTable;
        assertThat(acme.facts())
            .filteredOn(fact -> !fact.startsWith("former_") && !fact.startsWith("lot_spelling,"))
            .containsExactlyElementsOf(facts);
      }
    }
    assertThat(withdrawals).isBetween(10, 150);
  }

  private Set<String> nextFacts(Random random, boolean withTable) {
    String number = withTable ? MAKERS_NUMBER : BOUGHT;
    boolean movesRevocations = random.nextBoolean();
    Set<String> next = new TreeSet<>();
    for (String fact : facts) {
      boolean moves = withTable != hasTable && (movesRevocations || !fact.startsWith("revoked,"));
      next.add(moves ? fact.replaceAll(BOUGHT + "|" + MAKERS_NUMBER, number) : fact);
    }
    for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
      String part = pick(random, "PIN", "WASHER");
      String standard = pick(random, "AS9100", "AS9100", "NADCAP");
      switch (random.nextInt(10)) {
        case 0, 1 -> add(next, "part,%1$s bom,DOOR,%1$s,acme,1".formatted(part));
        case 2 -> add(next, "bom,DOOR,%s,Alder,1".formatted(number));
        case 3, 4 ->
            add(
                next,
                "certificate,%s,%s,%s,%s"
                    .formatted(
                        part,
                        standard,
                        pick(random, "@-5", "@500", "@500"),
                        pick(random, "@-400", "@-400", "@-10")));
        case 5 ->
            add(
                next,
                "site_certificate,%s,%s,1,BSI,@-900,%s"
                    .formatted(
                        pick(random, "acme", "Alder"), standard, pick(random, "@-1", "@900")));
        case 6 ->
            add(next, "revoked,%s,%s,@-100".formatted(pick(random, part, part, number), standard));
        case 7 -> {
          String gone = pick(random, part, number);
          next.removeIf(fact -> (fact + ",").contains("," + gone + ","));
        }
        default -> {
          String table =
              pick(random, "certificate,", "certificate,", "site_certificate,", "revoked,");
          next.removeIf(fact -> fact.startsWith(table) && random.nextBoolean());
        }
      }
    }
    return next;
  }

  /** Each table that changes is synced, or sent as its difference. */
  private List<String> sections(Set<String> next, boolean withTable, Random random) {
    List<String> sections = new ArrayList<>();
    for (String table : TABLES) {
      List<String> added = next.stream().filter(fact -> !facts.contains(fact)).toList();
      List<String> removed = facts.stream().filter(fact -> !next.contains(fact)).toList();
      if (Stream.concat(added.stream(), removed.stream())
          .noneMatch(fact -> fact.startsWith(table + ","))) {
        continue;
      }
      if (random.nextBoolean()) {
        sections.add(StoredPeer.section("replace", table, next));
      } else {
        sections.add(StoredPeer.section("remove", table, removed));
        sections.add(StoredPeer.section("add", table, added));
      }
    }
    String options =
        withTable ? "\"renumbered\": \"%s\\t%s\"".formatted(BOUGHT, MAKERS_NUMBER) : "";
    sections.add(
        "{\"relation\": \"bom\", \"mode\": \"add\", \"options\": {%s}}\n".formatted(options));
    return sections;
  }

  private void checkAndLearn(Set<String> next, boolean withTable, String what) {
    List<Paper> was = Paper.in(facts, "certificate").toList();
    List<Paper> now = Paper.in(next, "certificate").toList();
    // One that stays under the other number is known already, or was withdrawn.
    Set<String> current = new HashSet<>(next);
    current.removeIf(fact -> fact.contains(withTable ? BOUGHT : MAKERS_NUMBER));
    Paper.in(current, "revoked").forEach(each -> standing.putIfAbsent(each, new HashSet<>()));
    standing.forEach(
        (revocation, ended) -> {
          was.stream().filter(revocation::ends).forEach(ended::add);
          for (Paper old : ended) {
            assertThat(now)
                .as("redated at %s", what)
                .noneMatch(
                    added ->
                        !was.contains(added)
                            && !now.contains(old)
                            && revocation.isLiftedBy(added)
                            && added.standard.equals(old.standard)
                            && added.until.equals(old.until));
          }
        });
    standing.keySet().removeIf(revocation -> now.stream().anyMatch(revocation::isLiftedBy));
    for (Paper revocation : standing.keySet()) {
      for (String number :
          revocation.part.equals(BOUGHT)
              ? List.of(BOUGHT, MAKERS_NUMBER)
              : List.of(revocation.part)) {
        boolean isAudited =
            next.stream().anyMatch(fact -> fact.startsWith("bom,DOOR," + number + ","));
        if (isAudited || now.stream().anyMatch(revocation::ends)) {
          assertThat(next)
              .as("%s at %s", revocation, what)
              .anyMatch(fact -> fact.startsWith("revoked," + number + ","));
        }
      }
    }
  }

  private static void add(Set<String> facts, String text) {
    facts.addAll(FactChange.of(text).added());
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
