package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.made;

import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;

/** An audit is the same whichever release's standard rules a maker has kept. */
class EarlierRulesTest {
  private static final List<String> OLDEST_FIRST = StandardRules.releases().reversed();
  private static final String OF_0_3_0 = OLDEST_FIRST.get(4);
  private static final String OF_0_4_0 = OLDEST_FIRST.get(5);
  private static final List<String> STANDARDS = List.of("\"AS9100\"", "\"EN 9100\"", "iso");
  private static final String DOOR = assembly("door", "pin", "b") + "standard(iso).";
  private static final String PIN =
      made("pin")
          + "raw(pin). standard(iso). site_certificate(b, iso, n, i, 2020-01-01, 2030-01-01).";
  private static final String REVOKED = "revoked(pin, \"AS9100\", 2026-06-01).";

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("forms.seeds", 15));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void eachReleaseGivesThePresentRows(int seed) {
    var random = new SplittableRandom(seed);
    var facts =
        new StringBuilder(made("kit") + "outside(x). accepted(iso). accepted(\"EN 9100\").");
    for (int i = 0; i < 12; i++) {
      facts.append(drawPart(random).replace("$", "p" + i));
    }
    String sites =
        "site_certificate(b, %s, n, i, 2020-01-01, %s). site_certificate(x, %s, n, i, 2020-01-01, %s)."
            .formatted(standard(random), day(random), standard(random), day(random));
    for (String release : OLDEST_FIRST) {
      String all = facts + (release.contains("site_certificate") ? sites : "");
      List<List<List<String>>> present = answers(RULES + all);
      assertThat(answers(release + all)).isEqualTo(present);
      assertThat(answers(withOtherNames(release + all, random)).getFirst())
          .isEqualTo(present.getFirst());
    }
  }

  /** Renames about half of the private relations, but none that only later rules judge by. */
  private static String withOtherNames(String program, SplittableRandom random) {
    String text = program;
    for (Relation each : Program.parseAsWritten(program).relations()) {
      if (each.export() instanceof Export.Private
          && !each.name().equals("former_revocation")
          && random.nextBoolean()) {
        text = renamed(text, each.name());
      }
    }
    return text;
  }

  private static String renamed(String program, String name) {
    return program.replaceAll("\\b" + name + "\\(", "our_" + name + "(");
  }

  @ParameterizedTest
  @ValueSource(strings = {"basis", "revoked", "certificate", "status"})
  void aRevokedPartFailsWhereTheMemberHasRenamedARelation(String name) {
    String edited = OF_0_3_0.replace("listed(P), not bought_outside(P),", "listed(P),");
    for (String rules : List.of(OF_0_3_0, edited)) {
      String maker = rules.replace("component, status,", "component,") + PIN;
      assertThat(reasonsOfPin(renamed(maker, name))).isEmpty();
      assertThat(reasonsOfPin(renamed(maker + REVOKED, name))).isEqualTo("revoked");
    }
  }

  @Test
  void aRevokedPartFailsWhereNoRuleOfThePresentOnesFits() {
    String maker = OF_0_3_0.replaceAll("\\bbasis\\(([P+]),", "basis($1, $1,") + PIN;
    assertThat(reasonsOfPin(maker)).isEmpty();
    assertThat(reasonsOfPin(maker + REVOKED)).contains("revoked");
  }

  /** Where the table can't be followed, even the sound part is a finding. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          withdrawal($1, $2, $3, #) | true
          withdrawal($1, #, $2, $3) | true
          revoked($1, #, $2, $3)    | true
          revoked(#, $1, $2, $3)    | true
          revoked($2, $1, $3)       | true
          withdrawal(#, $1, $2, $3) | false
          """)
  void aRevokedPartFailsWhateverHasBecomeOfItsTable(String atom, boolean isFollowed) {
    String revoked = "\\brevoked\\(([^,()]+), ([^,()]+), ([^,()]+)\\)";
    String maker =
        OF_0_3_0
                .replaceAll(
                    "\\.decl " + revoked,
                    ".decl " + atom.replace("#", "why: text").replace("(", " ("))
                .replaceAll(revoked, atom.replace("#", "_"))
            + PIN;
    String fact = REVOKED.replaceAll(revoked, atom.replace("#", "cracks"));
    assertThat(reasonsOfPin(maker + fact)).contains("revoked");
    assertThat(reasonsOfPin(maker).isEmpty()).isEqualTo(isFollowed);
  }

  private static String drawPart(SplittableRandom random) {
    var text = new StringBuilder(random.nextInt(5) > 0 ? "raw($). part($)." : "raw($).");
    text.append("bom(kit, $, %s, 1).".formatted(random.nextInt(3) == 0 ? "x" : "b"));
    for (int i = random.nextInt(3); i > 0; i--) {
      String issued = random.nextBoolean() ? "2020-01-01" : day(random);
      text.append("certificate($, %s, %s, %s).".formatted(standard(random), day(random), issued));
    }
    for (int i = random.nextInt(3); i > 0; i--) {
      text.append("revoked($, %s, %s).".formatted(standard(random), day(random)));
    }
    return text.toString();
  }

  private static List<List<List<String>>> answers(String maker) {
    var forms = new Forms(assembly("door", "kit", "b") + "standard(iso).", maker);
    return List.of(
        sorted(forms.ask("upstream", "part", "door")),
        sorted(forms.ask("expiring", "part", "door", "days", "9")));
  }

  @Test
  void aMembersOwnRulesStayAndKeepTheirNames() {
    String own = "site_ends(pin). status(P, recalled) :- site_ends(P).";
    assertThat(reasonsOfPin(OF_0_3_0 + PIN + own)).isEqualTo("maker_objects");
    assertThat(reasonsOfPin(OF_0_3_0 + PIN + own + REVOKED)).isEqualTo("revoked maker_objects");
  }

  @Test
  void aRevokedPartFailsWhereTheMemberHasEditedAFaultyRule() {
    String edited = OF_0_3_0.replace("listed(P), not bought_outside(P),", "listed(P),");
    String wider =
        edited
            .replace("standard: text, day: date", "standard: text, day: date, why: text")
            .replaceAll("\\brevoked\\((P, \\w+, \\w+)\\)", "revoked($1, _)");
    assertThat(edited).isNotEqualTo(OF_0_3_0);
    assertThat(reasonsOfPin(edited + PIN)).isEmpty();
    assertThat(reasonsOfPin(edited + PIN + REVOKED)).isEqualTo("revoked");
    assertThat(reasonsOfPin(wider + PIN + REVOKED.replace(")", ", audit)"))).isEqualTo("revoked");
    String renewal = "certificate(pin, \"AS9100\", 2031-01-01, 2026-07-01).";
    assertThat(reasonsOfPin(edited + PIN + REVOKED + renewal)).isEmpty();
  }

  @Test
  void aRevocationThatLeftWithItsPartIsStillAReason() {
    for (String rules : List.of(RULES, OF_0_4_0)) {
      assertThat(reasonsOfPin(rules + "former_" + REVOKED.replace("revoked", "revocation")))
          .isEqualTo("revoked not_listed no_bill unknown_contents");
    }
  }

  @Test
  void aBillUnderAStrayNameIsAuditedAsAProduct() {
    String stray = "product(door). bom(hatch, bad, b, 1). stray_assembly(hatch).";
    for (String rules : List.of(RULES, OF_0_4_0)) {
      var forms = new Forms(DOOR.replace(RULES, rules) + stray, RULES + PIN + "raw(bad).");
      assertThat(forms.ask("products").columns(0, 1)).containsExactly("door|pass", "hatch|fail");
    }
  }

  @Test
  void whatIsStoredAndExportedStaysAsItWasWritten() {
    for (String release : OLDEST_FIRST) {
      Program counted = Program.parse(release);
      Program written = Program.parseAsWritten(release);
      assertThat(counted.source()).isEqualTo(release);
      assertThat(counted.indexes()).isEqualTo(written.indexes());
      assertThat(counted.asWritten().relations()).hasSameSizeAs(written.relations());
    }
    String own = "part(a). .export evidence. evidence(P, ok, raw, 0, x, x, x) :- part(P).";
    Program unrelated = Program.parse(own + "revoked(a, b, c). basis(a, raw). accepted(x).");
    assertThat(unrelated.asWritten()).isSameAs(unrelated);
  }

  private static String reasonsOfPin(String maker) {
    String data = new Forms(DOOR, maker).ask("upstream", "part", "door").dataOf("pin").getFirst();
    return data.substring(0, data.indexOf('|'));
  }

  private static List<List<String>> sorted(Forms.Result result) {
    return result.rows().stream().sorted((a, b) -> a.getFirst().compareTo(b.getFirst())).toList();
  }

  private static String standard(SplittableRandom random) {
    return STANDARDS.get(random.nextInt(STANDARDS.size()));
  }

  private static String day(SplittableRandom random) {
    return LocalDate.of(2027, 1, 4).plusDays(random.nextInt(-6, 7)).toString();
  }
}
