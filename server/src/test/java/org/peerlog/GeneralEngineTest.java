package org.peerlog;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Relation;

/** The package {@code datalog} names nothing of the supply chain, in its code or its comments. */
class GeneralEngineTest {
  private static final List<String> RELATIONS =
      Program.parse(StandardRules.releases().getFirst()).relations().stream()
          .map(Relation::name)
          .toList();

  /** Relations whose names are also plain words of computing. They may not be used as names. */
  private static final Set<String> PLAIN_WORDS =
      Set.of(
          ("accepted basis certificate component covered_by ends evidence finding imported listed"
                  + " makes outside part product raw revoked sharer source standard status uses"
                  + " vouched_for declaration notice restricted restricts shipped")
              .split(" "));

  private static final String OTHER_WORDS =
      "audits?|assembl(y|ies)|bills?|billed|dossiers?|makers?|portfolios?|part numbers?|form__\\w*";

  /** Any other relation, also in camel case or in the plural. */
  private static final Pattern AS_A_WORD =
      Pattern.compile(
          RELATIONS.stream()
              .filter(not(PLAIN_WORDS::contains))
              .map(name -> name.replace("_", "[_ ]") + "s?")
              .collect(joining("|", "(?<![a-z])(", "|" + OTHER_WORDS + ")(?![a-z])")));

  /** As a whole string, or as an atom in a quoted piece of the language. */
  private static final Pattern AS_A_NAME =
      Pattern.compile(
          "\"(%1$s)\"|(\\{@code |`)[^}`]*(?<![\\w.#])(%1$s)(@|\\([^)])"
              .formatted(String.join("|", RELATIONS)));

  @Test
  void noSourceOfTheEngineNamesAStandardRelation() throws IOException {
    assertThat(RELATIONS).contains("bom", "source", "status");
    List<String> found = new ArrayList<>();
    try (Stream<Path> tree = Files.walk(Path.of("src/main/java/org/peerlog/datalog"))) {
      List<Path> files = tree.filter(Files::isRegularFile).toList();
      assertThat(files).hasSizeGreaterThan(100);
      for (Path file : files) {
        Files.readAllLines(file).stream()
            .filter(GeneralEngineTest::namesTheDomain)
            .forEach(line -> found.add(file.getFileName() + ": " + line.strip()));
      }
    }
    assertThat(found).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "relation.equals(\"source\")",
        "/** As in {@code status@Peer(P, S)}. */",
        "\"as in `?- part(P).`\"",
        "static final int SUPPLIER_IN_BOM = 2;",
        "boolean hasSiteCertificate;",
        "// One for each dossier."
      })
  void theSearchFindsEachWayOfNamingOne(String line) {
    assertThat(namesTheDomain(line)).isTrue();
  }

  private static boolean namesTheDomain(String line) {
    String words = line.replaceAll("journal/\\S+", "").replaceAll("(?<=[a-z])(?=[A-Z])", " ");
    return AS_A_NAME.matcher(line).find()
        || AS_A_WORD.matcher(words.toLowerCase(Locale.ROOT)).find();
  }
}
