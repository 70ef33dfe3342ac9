package org.peerlog.server.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;

/** A change is judged by what it would leave, however it is sent and whatever comes beside it. */
class SlipGateTest {
  private static final String RULES = StandardRules.text() + StoredPeer.REGISTER;

  /** What each change of {@link FactChange#DOOR} needs, some of its refusal, and the change. */
  private static final String CHANGES =
      """
      allow_withdrawals | remove the revocation of 00417 | -revoked,00417,AS9100,@-20
      allow_withdrawals | remove the revocation of TAPE | -revoked,TAPE,AS9100,@-20
      allow_withdrawals | revocation of 00417 | -revoked,00417,AS9100,@-20 revoked,00417,AS9100,@300
      allow_withdrawals | revocation of 00417 | -revoked,00417,AS9100,@-20 revoked,00417,AS9100,@-19
      allow_withdrawals | revocation of TAPE | -revoked,TAPE,AS9100,@-20 -site_certificate,Alder,AS9100,2,BSI,@-900,@900
      revocations | are spelt "00417" | part,417 raw,417 bom,DOOR,417,acme,1
      revocations | are spelt "TAPE" | -bom,DOOR,TAPE,Alder,3 bom,DOOR,Tape,Alder,3
      revocations | "AS9100D" are spelt | certificate,00417,AS9100D,@500,@-500
      revocations | "AS9100D" are spelt | certificate,HINGE,AS9100D,@500,@-100 revoked,HINGE,AS9100,@-1
      revocations | can't be meant | revoked,HINGE,AS9100,1900-01-01
      revocations | can't be meant | revoked,HINGE,AS9100,@16000
      revocations | holds on that day | revoked,DOOR,AS9100,@1000
      revocations | bought from a member | part,LATCH revoked,LATCH,AS9100,@-1
      revocations | if it is "00417" | revoked,00471,AS9100,@-1
      assemblies | if it is "00417" | bom,00471,PIN,smelt,1
      assemblies | if it is "HINGE" | bom,Hinge,PIN,smelt,1
      assemblies | "DOOR" is a product | part,Door bom,Door,PIN,smelt,1
      assemblies | "hinge" does | part,hinge raw,hinge -bom,DOOR,HINGE,acme,2 bom,DOOR,hinge,acme,2
      assemblies | "hinge" is a product | part,hinge raw,hinge product,hinge -bom,DOOR,HINGE,acme,2
      assemblies | is bought from smelt | bom,LATCH,PIN,smelt,1
      quantities | is stored with 1 | bom,DOOR,LATCH,smelt,5
      quantities | has another quantity | bom,DOOR,BOLT,smelt,4 bom,DOOR,BOLT,smelt,6
      outside | is the member smelt | outside,SMELT
      names | rounded | part,4.71203E+12
      | | site_certificate,Alder,AS9100D,3,BSI,@-1,@900
      | | -revoked,00417,AS9100,@-20 -part,00417 -raw,00417 -bom,HINGE,00417,acme,4
      | | revoked,HINGE,AS9100,@-1
      | | revoked,HINGE,AS9100,@30
      | | certificate,00417,AS9100D,@900,@-1
      | | -certificate,HINGE,AS9100,@500,@-500 certificate,HINGE,AS9100,@1500,@0
      | | -bom,DOOR,LATCH,smelt,1 bom,DOOR,LATCH,smelt,2
      | | part,HATCH product,HATCH bom,HATCH,HINGE,acme,1
      | | -bom,DOOR,HINGE,acme,2 bom,DOOR,hinge,acme,2
      | | outside,Birch bom,HINGE,GLUE,Birch,1
      """;

  private record Example(String needs, String words, String change) {}

  private static final List<Example> EXAMPLES =
      CHANGES
          .lines()
          .map(line -> line.split("\\|", -1))
          .map(cells -> new Example(cells[0].strip(), cells[1].strip(), cells[2]))
          .toList();

  private StoredPeer acme;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    acme = new StoredPeer(folder);
    acme.set(RULES, FactChange.DOOR);
  }

  @AfterEach
  void close() {
    acme.close();
  }

  private static String needs(TestApi.Reply reply) {
    assertThat(reply.status()).as(reply.response().body()).isIn(200, 400);
    return reply.status() == 200
        ? ""
        : json(reply).at("/error/needs").asText("no flag helps").replace("skip_check=", "");
  }

  private static JsonNode json(TestApi.Reply reply) {
    try {
      return reply.json();
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static String messages(TestApi.Reply reply) {
    return String.join("\n", json(reply).findValuesAsText("message"));
  }

  private List<Callable<TestApi.Reply>> waysIn(
      FactChange change, Collection<String> before, Random random) {
    Set<String> after = change.appliedTo(before);
    List<String> sections = new ArrayList<>();
    for (String name : change.relations()) {
      sections.add(StoredPeer.section("remove", name, change.removed()));
      change.added().forEach(fact -> sections.add(StoredPeer.section("add", name, List.of(fact))));
    }
    sections.add(
        "{\"relation\": \"bom\", \"mode\": \"replace\", \"where\": {\"assembly\": \"X\"}}");
    Collections.shuffle(sections, random);
    List<Callable<TestApi.Reply>> ways = new ArrayList<>();
    ways.add(() -> acme.sync(change.relations(), after));
    ways.add(() -> acme.load("", sections));
    ways.add(() -> acme.post("", change));
    if (change.relations().size() == 1) {
      ways.add(() -> acme.put(change.relations().getFirst(), after));
    }
    return ways;
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void everyWayInGivesOneVerdictAndTheSameFacts(int seed) throws Exception {
    var random = new Random(seed);
    String certificates = seed % 2 == 0 ? "certificate," : "register,";
    List<String> before =
        FactChange.DOOR.stream()
            .map(fact -> fact.replaceAll("^certificate,", certificates))
            .toList();
    for (Example example : EXAMPLES) {
      String padding =
          random
              .ints(seed < 2 ? 0 : random.nextInt(8), 10_000, 99_999)
              .mapToObj("part,N%1$d raw,N%1$d bom,DOOR,N%1$d,acme,1"::formatted)
              .collect(joining(" ", " ", ""));
      var change =
          FactChange.of(example.change.replaceAll("\\bcertificate,", certificates) + padding);
      for (Callable<TestApi.Reply> way : waysIn(change, before, random)) {
        acme.set(RULES, before);
        TestApi.Reply reply = way.call();
        assertThat(needs(reply)).as("%s: %s", example, messages(reply)).isEqualTo(example.needs);
        assertThat(messages(reply)).as("%s", example).contains(example.words);
        assertThat(acme.facts())
            .filteredOn(fact -> reply.status() != 200 || !isKeptByTheNode(fact))
            .containsExactlyElementsOf(
                reply.status() == 200 ? change.appliedTo(before) : new TreeSet<>(before));
      }
    }
  }

  @Test
  void theFlagThatARefusalNamesSavesTheChangeAndTheNextNightNeedsNone() throws Exception {
    for (Example example : EXAMPLES) {
      acme.set(RULES, FactChange.DOOR);
      String flag =
          switch (example.needs) {
            case "" -> "";
            case "allow_withdrawals" -> "?allow_withdrawals=true";
            default -> "?skip_check=" + example.needs;
          };
      assertThat(needs(acme.post(flag, FactChange.of(example.change)))).as("%s", example).isEmpty();
      TestApi.Reply next = acme.post("", FactChange.of("outside,Cedar part,NEW raw,NEW"));
      assertThat(needs(next)).as("%s: %s", example, messages(next)).isEmpty();
    }
  }

  private record Outcome(String first, String second, Set<String> facts, String rules) {}

  /** Each pair is harmless apart, and a slip together. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          certificate,HINGE,AS9100D,@500,@-500 | revoked,HINGE,AS9100,@-1
          part,Hinge raw,Hinge bom,DOOR,Hinge,acme,1 | -bom,DOOR,HINGE,acme,2
          part,LOCK bom,LOCK,PIN,smelt,1 | bom,DOOR,LOCK,smelt,1
          bom,DOOR,BOLT,smelt,4 | bom,DOOR,BOLT,smelt,6
          revoked,DOOR,AS9100,@-1 | certificate_of(P, "AS9100", 2000-01-01, 2999-01-01) :- product(P).
          sharer,smelt | outside(S) :- sharer(S).
          """)
  void aWriteAtAnyStepOfAnotherGivesTheOutcomeOfOneSerialOrder(String one, String other)
      throws Exception {
    var random = new Random(one.hashCode());
    assertSerializable(anyWayIn(one, random), anyWayIn(other, random), random);
    assertSerializable(anyWayIn(other, random), anyWayIn(one, random), random);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2})
  void randomWritesThatRaceGiveTheOutcomeOfOneSerialOrder(int seed) throws Exception {
    var random = new Random(seed);
    for (int pair = 0; pair < 8; pair++) {
      assertSerializable(
          anyWayIn(EXAMPLES.get(random.nextInt(EXAMPLES.size())).change, random),
          anyWayIn(EXAMPLES.get(EXAMPLES.size() - 1 - random.nextInt(9)).change, random),
          random);
    }
  }

  /** The second attempt takes over the first one's checks of the bills, and must not trust them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bom,DOOR,BOLT,smelt,4 | bom,DOOR,BOLT,smelt,6 | quantities
          part,Lock bom,Lock,PIN,smelt,1 | part,LOCK product,LOCK | assemblies
          """)
  void aWriteBetweenTwoAttemptsIsSeenThoughAnotherMadeTheFirstStale(
      String change, String between, String needs) throws Exception {
    var revocation =
        new FutureTask<>(() -> acme.post("", FactChange.of("revoked,HINGE,AS9100,@-1")));
    var unseen = new FutureTask<>(() -> acme.post("", FactChange.of(between)));
    acme.onStep =
        () -> {
          if (acme.api.copy.writes.size() == 1) {
            revocation.run();
          }
        };
    acme.api.copy.onHold = unseen;

    assertThat(needs(acme.post("", FactChange.of(change)))).isEqualTo(needs);
    assertThat(acme.api.copy.holds.getFirst()).containsExactly("revoked");
    assertThat(List.of(needs(revocation.get()), needs(unseen.get()))).containsOnly("");
  }

  private Callable<TestApi.Reply> anyWayIn(String change, Random random) {
    if (change.contains(":-")) {
      return () -> acme.api.asOwner("PUT /rules?widen=true", RULES + change);
    }
    List<Callable<TestApi.Reply>> ways = waysIn(FactChange.of(change), FactChange.DOOR, random);
    return ways.get(random.nextInt(ways.size()));
  }

  private void assertSerializable(
      Callable<TestApi.Reply> first, Callable<TestApi.Reply> second, Random random)
      throws Exception {
    acme.set(RULES, FactChange.DOOR);
    var inOrder =
        new Outcome(needs(first.call()), needs(second.call()), acme.facts(), acme.rules());
    acme.set(RULES, FactChange.DOOR);
    String early = needs(second.call());
    var reversed = new Outcome(needs(first.call()), early, acme.facts(), acme.rules());
    for (int step = 0; ; step += 1 + random.nextInt(1 + step / 2)) {
      acme.set(RULES, FactChange.DOOR);
      var left = new AtomicInteger(step);
      var injected = new FutureTask<>(second);
      acme.onStep =
          () -> {
            if (left.getAndDecrement() == 0) {
              injected.run();
            }
          };
      String verdict = needs(first.call());
      acme.onStep = () -> {};
      if (!injected.isDone()) {
        assertThat(step).isPositive();
        return;
      }
      assertThat(new Outcome(verdict, needs(injected.get()), acme.facts(), acme.rules()))
          .as("at step %d", step)
          .isIn(inOrder, reversed);
    }
  }

  private TestApi.Reply sync(String rules, String stored, String change) throws Exception {
    acme.set(rules, FactChange.of(stored).added());
    return acme.sync(
        FactChange.of(change).relations(), FactChange.of(change).appliedTo(acme.facts()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"site_certificate,acme,AS9100,1,BSI,@-900,@-1", ""})
  void aRevocationIsKeptWhileASiteCertificateAwaitsRenewal(String site) throws Exception {
    String revoked = "revoked,PIN,AS9100,@-20";
    assertThat(needs(sync(RULES, "part,PIN " + revoked + " " + site, "-" + revoked)))
        .isEqualTo("allow_withdrawals");
  }

  @Test
  void aPeerThatIsEmptiedKeepsItsHistoryUntilThatIsRemovedToo() throws Exception {
    String stored = "part,PIN certificate,PIN,AS9100,@500,@-900 revoked,PIN,AS9100,@-20";
    String erased = "-" + stored.replace(" ", " -");
    assertThat(needs(sync(RULES, stored, erased))).isEmpty();
    assertThat(needs(acme.post("", FactChange.of("part,PIN")))).isEqualTo("allow_withdrawals");

    assertThat(needs(acme.post("", FactChange.of(stored)))).isEmpty();
    assertThat(needs(acme.post("", FactChange.of(erased)))).isEmpty();
    assertThat(needs(acme.post("", FactChange.of("part,PIN")))).isEqualTo("allow_withdrawals");

    assertThat(needs(acme.post("", FactChange.of("-" + String.join(" -", acme.facts())))))
        .isEmpty();
    assertThat(needs(acme.post("", FactChange.of("part,PIN")))).isEmpty();
  }

  @Test
  void aRevocationMayGoOnceALaterCertificateHasLiftedIt() throws Exception {
    String stored = "part,PIN certificate,PIN,AS9100,@-1,@-900 revoked,PIN,AS9100,@-20";
    String gone = "-revoked,PIN,AS9100,@-20";
    assertThat(needs(sync(RULES, stored, gone))).isEqualTo("allow_withdrawals");
    assertThat(needs(sync(RULES, stored, gone + " certificate,PIN,AS9100,@900,@-2"))).isEmpty();
  }

  @Test
  void aRevocationFromBeforeItsPartsOnlyCertificateIsRefusedUnlessBothAreNew() throws Exception {
    String pin = "part,PIN certificate,PIN,AS9100,@900,@-10 ";
    assertThat(needs(sync(RULES, pin, "revoked,PIN,AS9100,@-375"))).isEqualTo("revocations");
    assertThat(needs(sync(RULES, "", pin + "revoked,PIN,AS9100,@-375"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          issued: date = 0001-01-01 | issued: date
          .decl part(id: | .decl part(number:
          standard: text, day: date | norm: text, since: date
          .index bom(part, supplier). | % No index.
          """)
  void anEditedDeclarationTurnsNoCheckOff(String standard, String own) throws Exception {
    assertThat(RULES).contains(standard);
    for (Example example : EXAMPLES) {
      acme.set(RULES.replace(standard, own), FactChange.DOOR);
      assertThat(needs(acme.post("", FactChange.of(example.change))))
          .as("%s", example)
          .isEqualTo(example.needs);
    }
  }

  @Test
  void aTableThatCannotBeCheckedIsNamedInEveryReply() throws Exception {
    String rules =
        RULES.replace("revoked(part: text, standard: text", "revoked(standard: text, part: text");
    assertThat(messages(sync(rules, "", "part,PIN"))).contains("revoked does not begin with its");
  }

  @Test
  void rulesThatFailForARevokedPartRefuseTheWrite() throws Exception {
    String rules =
        RULES + "certificate(P, S, D, D) :- revoked(P, S, D), bom(_, P, _, Q), 1 / Q = 1.";
    String stored = "part,PIN bom,DOOR,PIN,acme,0 certificate,PIN,AS9100,@900,@-10";
    TestApi.Reply reply = sync(rules, stored, "revoked,PIN,AS9100,@-1");
    assertThat(needs(reply)).isEqualTo("revocations");
    assertThat(messages(reply)).contains("can't be checked");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "certificate_of(P, S, From, Until) | revocations",
        "certificate(P, S, Until, From) | ''"
      })
  void aRevocationMustBeAbleToEndACertifiersCertificate(String head, String needs)
      throws Exception {
    String rules = RULES + head + " :- granted@smelt(P, S, From, Until).";
    assertThat(needs(sync(rules, "part,PIN", "revoked,PIN,AS9100,@-1"))).isEqualTo(needs);
  }

  @Test
  void aRevocationThatARuleMakesIsGuardedAsAStoredOneIs() throws Exception {
    String table = ".decl recall(day: date, part: text).\n";
    String rules = RULES + table + "revoked(P, \"AS9100\", Day) :- recall(Day, P).";
    String stored = "part,PIN site_certificate,acme,AS9100,1,BSI,@-900,@900 recall,@-3,PIN";
    assertThat(needs(sync(rules, stored, "-recall,@-3,PIN"))).isEqualTo("allow_withdrawals");
    assertThat(needs(sync(rules, stored, "part,Pin"))).isEqualTo("revocations");
    for (String request : List.of("POST /rules/check", "PUT /rules")) {
      assertThat(needs(acme.api.asOwner(request, RULES + table))).isEqualTo("discard_own_rules");
      assertThat(needs(acme.api.asOwner(request + "?discard_own_rules=true", RULES + table)))
          .isEmpty();
    }
  }

  @Test
  void aPeerThatCertifiesUnlistedPartsHasItsBillsCheckedAgainstItsCertificates() throws Exception {
    String rules = RULES + "certified(P) :- certificate_of(P, _, _, Until), Until >= today.";
    String stored = "certificate,00417,AS9100,@900,@-10";
    assertThat(needs(sync(rules, stored, "bom,00417,PIN,smelt,1"))).isEmpty();
    assertThat(needs(sync(rules, stored, "bom,Stift,PIN,smelt,1"))).isEqualTo("assemblies");
  }

  @Test
  void oneSlipIsFoundAmongThousandsOfUnmatchedFacts() throws Exception {
    String padding =
        IntStream.range(0, 3_000)
            .mapToObj("revoked,KIT-%d,AS9100,@-1 "::formatted)
            .collect(joining());
    assertThat(messages(acme.post("", FactChange.of(padding + "revoked,HNIGE,AS9100,@-1"))))
        .contains("if it is \"HINGE\"");
    TestApi.Reply alone = acme.post("", FactChange.of(padding));
    assertThat(needs(alone)).isEqualTo("revocations");
    assertThat(json(alone).at("/error/more_problems").asInt()).isEqualTo(2_980);
  }

  private static boolean isKeptByTheNode(String fact) {
    return fact.startsWith("former_")
        || fact.startsWith("lot_spelling,")
        || fact.startsWith("imported,,,");
  }

  @Test
  void aCsvOfBillsKeepsTheUnitsOfTheLinesThatStay() throws Exception {
    String units = "bom_unit,DOOR,TAPE,Alder,m bom_unit,HINGE,00417,acme,g";
    acme.set(RULES, FactChange.of(units).appliedTo(FactChange.DOOR));
    var change =
        FactChange.of(
            "-bom,DOOR,TAPE,Alder,3 bom,DOOR,TAPE,Alder,5 -bom,HINGE,00417,acme,4"
                + " -bom_unit,HINGE,00417,acme,g");
    Set<String> after = change.appliedTo(acme.facts());
    assertThat(json(acme.put("bom", after)).at("/relations/bom_unit/removed").asInt()).isOne();
    assertThat(acme.facts())
        .filteredOn(fact -> !isKeptByTheNode(fact))
        .containsExactlyElementsOf(after);
    assertThat(messages(acme.sync(List.of("bom"), after))).contains("TAPE in DOOR loses its unit");
  }

  @Test
  void everyWayInPutsAccentsInOneFormAndCanRemoveEither() throws Exception {
    var apart = FactChange.of("part,BU\u0308GEL");
    for (Callable<TestApi.Reply> way : waysIn(apart, List.of(), new Random(1))) {
      acme.set(RULES, List.of());
      assertThat(needs(way.call())).isEmpty();
      assertThat(acme.facts()).containsExactly("part,BÜGEL");
    }
    acme.set(RULES, apart.appliedTo(acme.facts()));
    assertThat(needs(acme.post("", new FactChange(apart.added(), List.of())))).isEmpty();
    assertThat(acme.facts()).isEmpty();
    assertThat(needs(acme.api.asOwner("PUT /rules", RULES + "raw(\"BU\u0308GEL\").")))
        .isEqualTo("names");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          certificate,P#,AS9100,@500,@-500 | certificate,P#,AS9100,@501,@-1 | ''
          certificate,P#,AS9100,@500,@-500 | certificate,P#,AS9100,@499,@-1 | allow_removals
          certificate,P#,AS9100,@500,@-500 | certificate,P#,NADCAP,@900,@-1 | allow_removals
          site_certificate,V#,AS9100,1,BSI,@-9,@9 | site_certificate,V#,AS9100,2,BSI,@0,@900 | ''
          bom,DOOR,P#,smelt,1 | bom,DOOR,P#,smelt,2 | ''
          bom,DOOR,P#,smelt,1 | bom,DOOR,Q#,smelt,1 | allow_removals
          """)
  void aRenewalOrAnotherQuantityIsNoRemoval(String old, String changed, String needs)
      throws Exception {
    var stored = new StringBuilder("part,DOOR");
    var change = new StringBuilder();
    for (int n = 100; n < 220; n++) {
      stored.append((" " + old).replace("#", "" + n));
      change.append(n < 120 ? (" -" + old + " " + changed).replace("#", "" + n) : "");
    }
    assertThat(needs(sync(RULES, stored.toString(), change.toString()))).isEqualTo(needs);
  }

  @ParameterizedTest
  @CsvSource({"DOOR, revocations", "HINGE, ''", "00417, ''", "RETIRED, ''"})
  void aCertificateIsNotLeftOutOfARegisterWhileTheSiteCoversItsPart(String part, String needs)
      throws Exception {
    String leftOut =
        "{\"relation\": \"certificate\", \"mode\": \"add\", \"options\": {\"left_out\": \"%s\"}}\n"
            .formatted(part);
    String register = StoredPeer.section("replace", "certificate", FactChange.DOOR);
    assertThat(needs(acme.load("", List.of(register, leftOut)))).isEqualTo(needs);
  }

  @Test
  void aSmallFileOfBillsThatIsCutShortNeedsTheFlag() throws Exception {
    String rivets =
        IntStream.range(0, 40).mapToObj("bom,DOOR,R%d,smelt,1 "::formatted).collect(joining());
    acme.set(RULES, FactChange.of(rivets).appliedTo(FactChange.DOOR));
    assertThat(needs(acme.sync(List.of("bom"), FactChange.DOOR))).isEqualTo("allow_removals");
    assertThat(needs(acme.put("bom", FactChange.DOOR))).isEqualTo("allow_removals");
  }
}
