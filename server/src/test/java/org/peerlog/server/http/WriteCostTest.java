package org.peerlog.server.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;

/** A small write reads about as many facts at one peer as at another 30 times its size. */
class WriteCostTest {
  private static final int ASSEMBLIES = 400;

  /** A search goes one or two digits deeper. */
  private static final int SLACK_FACTS = 100;

  /** Whether each gets a warning or a refusal, and the change. */
  private static final String CHANGES =
      """
      quiet -bom,A-101117,S-101117,acme,1
      quiet bom,A-101118,S-101119,acme,1
      quiet bom,A-101120,BOLT,smelt,1
      quiet -bom,A-101121,L-101121,smelt,1 bom,A-101121,L-101121,smelt,2
      quiet -certificate,S-101122,AS9100,@500,@-500 certificate,S-101122,AS9100,@900,@-1
      quiet certificate,R-101123,AS9100,@900,@-1
      quiet revoked,S-101124,AS9100,@-1
      noted revoked,S-10112S,AS9100,@-1
      noted revoked,NO-SUCH-PART,AS9100,@-1
      noted -revoked,R-101126,AS9100,@-20
      noted bom,s-101127,BOLT,smelt,1
      noted bom,NO-SUCH-PART,BOLT,smelt,1
      noted part,s-101128 bom,s-101128,BOLT,smelt,1
      quiet part,NEW bom,NEW,BOLT,smelt,1
      quiet part,SPARE certificate,SPARE,AS9100,@500,@-500 revoked,SPARE,AS9100,@-1
      quiet product,S-101129
      quiet -product,A-101130
      quiet raw,S-101131
      quiet -part,R-101132 -raw,R-101132 -bom,S-101132,R-101132,acme,1 -revoked,R-101132,AS9100,@-20 -certificate,R-101132,AS9100,@500,@-500
      quiet bom,A-101133,GLUE,Alder,1
      quiet coming_line,A-101134,BOLT,smelt,@30
      quiet bom_unit,A-101135,L-101135,smelt,m
      quiet bill_unit,S-101136,kg
      quiet waiver,S-101137,acme,late,Kim,@30,,
      quiet sharer,smelt
      """;

  /** The same for imports: a product, and the number and maker of its one part. */
  private static final String IMPORTS =
      """
      quiet HATCH,PANEL,acme
      quiet LID,BOLT,Alder
      noted A-101140,S-101140,acme
      noted A-101141-B,BOLT,Alder
      noted A-1O1142,BOLT,Alder
      noted B-101143,BOLT,Alder
      noted CRATE,s-101144 rev B,acme
      """;

  private static String importOf(Object[] names) {
    return """
    {"products": [{"id": "%1$s", "parts": [{"id": "%2$s", "maker": "%3$s"},
      {"id": "%1$s", "maker": "acme", "bill": [["%2$s", "%3$s", 1]]}]}]}
    """
        .formatted(names);
  }

  private static List<String> factsOf(int assemblies) {
    var text = new StringBuilder("outside,Alder site_certificate,Alder,AS9100,2,BSI,@-900,@900");
    for (int n = 101_000; n < 101_000 + assemblies; n++) {
      text.append(
          """
           product,A-# part,A-# part,S-# part,R-# raw,R-# bom,A-#,S-#,acme,1 bom,S-#,R-#,acme,1
          bom,A-#,L-#,smelt,1 bom,A-#,T-#,Alder,1 bom_unit,A-#,T-#,Alder,m coming_line,A-#,C-#,smelt,@90
          certificate,S-#,AS9100,@500,@-500 certificate,R-#,AS9100,@500,@-500 revoked,R-#,AS9100,@-20
          former_revocation,G-#,AS9100,@-20 imported,A-#,T-#,Alder,1,A-# waiver,A-#,acme,late,Kim,@30,,
          """
              .replace("#", Integer.toString(n)));
    }
    return FactChange.of(text.toString()).added();
  }

  private static Map<String, Long> factsRead(Path folder, int assemblies, boolean asALoad)
      throws Exception {
    Map<String, Long> counts = new TreeMap<>();
    try (var acme = new StoredPeer(Files.createDirectories(folder))) {
      acme.set(
          StandardRules.text(),
          factsOf(assemblies).stream()
              .filter(it -> asALoad || !it.startsWith("imported"))
              .toList());
      for (String line : CHANGES.lines().toList()) {
        var change = FactChange.of(line.substring("quiet".length()));
        List<String> sections = new ArrayList<>();
        for (String name : change.relations()) {
          sections.add(StoredPeer.section("remove", name, change.removed()));
          sections.add(StoredPeer.section("add", name, change.added()));
        }
        TestApi.Reply reply = asALoad ? acme.load("", sections) : acme.post("", change);
        String body = reply.response().body();
        assertThat(reply.status()).as(body).isIn(200, 400);
        assertThat(line).as(body).startsWith(body.contains("\"message\"") ? "noted" : "quiet");
        counts.put(line, acme.factsRead.sumThenReset());
      }
      String bill =
          """
          {"relation": "bom", "mode": "replace", "where": {"assembly": "S-101150"}}
          ["S-101150", "BOLT", "smelt", 1]
          """;
      // Where documents gave rows, any section that replaces also reads the record of those.
      for (String query : asALoad ? List.<String>of() : List.of("?dry_run=true", "")) {
        assertThat(acme.load(query, List.of(bill)).json().path("removed").asInt()).isOne();
        counts.put("replace one bill" + query, acme.factsRead.sumThenReset());
      }
      for (String line : asALoad ? IMPORTS.lines().toList() : List.<String>of()) {
        Object[] names = line.substring("quiet ".length()).split(",", -1);
        TestApi.Reply reply = acme.api.asOwner("POST /import", importOf(names));
        assertThat(reply.status())
            .as(line + reply.response().body())
            .isEqualTo(line.startsWith("quiet") ? 200 : 400);
        counts.put("import " + line, acme.factsRead.sumThenReset());
      }
    }
    return counts;
  }

  @Test
  void aRevocationAmidASyncHasOnlyItsOwnChecksRepeated(@TempDir Path folder) throws Exception {
    try (var acme = new StoredPeer(folder)) {
      List<String> facts =
          factsOf(5 * ASSEMBLIES).stream()
              .filter(it -> !it.matches("(imported|bom_unit|coming_line),.*"))
              .toList();
      acme.set(StandardRules.text(), facts);
      var change = FactChange.of("bom,A-101117,BOLT,smelt,1");
      var revocation =
          new FutureTask<>(() -> acme.post("", FactChange.of("revoked,S-101124,AS9100,@-1")));
      var readBeforeIt = new AtomicLong();
      acme.onStep =
          () -> {
            if (acme.api.copy.writes.size() == 1 && readBeforeIt.get() == 0) {
              readBeforeIt.set(acme.factsRead.sumThenReset());
              revocation.run();
            }
          };
      assertThat(acme.sync(List.of("bom"), change.appliedTo(facts)).status()).isEqualTo(200);

      assertThat(revocation.get().status()).isEqualTo(200);
      assertThat(acme.api.copy.holds).containsExactly(Set.of("revoked"));
      assertThat(acme.facts()).containsAll(change.added());
      assertThat(readBeforeIt.get()).isGreaterThan(20L * ASSEMBLIES);
      assertThat(acme.factsRead.sum()).isLessThan(ASSEMBLIES);
    }
  }

  /** Every {@code step}th assembly loses its sub-assembly, whose bill and certificate change. */
  @ParameterizedTest(name = "one assembly in {0}")
  @ValueSource(ints = {1, 30})
  void aWriteOfThousandsOfFactsSeldomSeeks(int step, @TempDir Path folder) throws Exception {
    try (var acme = new StoredPeer(folder)) {
      acme.set(
          StandardRules.text(),
          factsOf(step * ASSEMBLIES).stream()
              .filter(it -> !it.matches("imported,.*|revoked,R-\\d+[1-9]\\d?,.*"))
              .toList());
      var text = new StringBuilder();
      for (int n = 101_001; n < 101_000 + step * ASSEMBLIES; n += step) {
        text.append(
            """
             -bom,A-#,S-#,acme,1 bom,S-#,BOLT,smelt,1
            -certificate,S-#,AS9100,@500,@-500 certificate,S-#,AS9100,@900,@-1
            """
                .replace("#", Integer.toString(n)));
      }
      var change = FactChange.of(text.toString());
      int written = change.added().size() + change.removed().size();

      TestApi.Reply reply = acme.post("", change);

      assertThat(reply.status()).as(reply.response().body()).isEqualTo(200);
      assertThat(acme.seeks.sum()).isLessThan(written / 10);
      assertThat(acme.factsRead.sum()).isLessThan(15L * written);
    }
  }

  /** Each lot is new, and each line that leaves is one of the peer's own. */
  @Test
  void lostLinesAndLaterLotsAreMergedAndNotLookedUp(@TempDir Path folder) throws Exception {
    try (var acme = new StoredPeer(folder)) {
      int many = 3_000;
      BiFunction<String, String, FactChange> each =
          (once, repeated) ->
              FactChange.of(
                  IntStream.range(0, many)
                      .mapToObj(n -> repeated.replace("#", Integer.toString(100_000 + n)))
                      .collect(joining(" ", once + " ", "")));
      acme.set(
          StandardRules.text(),
          each.apply(
                  "part,DOOR bom,DOOR,BOLT,smelt,1",
                  "raw,R-# bom,DOOR,R-#,acme,1 shipment,DOOR,old-#,Air,@-9")
              .added());
      var reads = new AtomicLong();
      acme.onStep = reads::incrementAndGet;
      var softly = new SoftAssertions();
      for (String row : List.of("-bom,DOOR,R-#,acme,1", "shipment,DOOR,new-#,Air,@9")) {
        reads.set(0);
        TestApi.Reply reply = acme.post("", each.apply("", row));
        assertThat(reply.status()).as(reply.response().body()).isEqualTo(200);
        softly.assertThat(reads.get()).as(row).isBetween(1L, (long) many);
      }
      softly.assertAll();
      assertThat(acme.facts()).filteredOn(it -> it.contains(", lot NEW-")).hasSize(many);
    }
  }

  @Test
  void noKindOfSmallWriteScans(@TempDir Path folder) throws Exception {
    var softly = new SoftAssertions();
    for (boolean asALoad : List.of(false, true)) {
      Map<String, Long> small = factsRead(folder.resolve("small" + asALoad), ASSEMBLIES, asALoad);
      factsRead(folder.resolve("large" + asALoad), 30 * ASSEMBLIES, asALoad)
          .forEach(
              (change, facts) ->
                  softly
                      .assertThat(facts)
                      .as("%s, as a load: %s", change, asALoad)
                      .isLessThan(
                          Math.min(
                              ASSEMBLIES * 15L, 2 * small.getOrDefault(change, 0L) + SLACK_FACTS)));
    }
    softly.assertAll();
  }
}
