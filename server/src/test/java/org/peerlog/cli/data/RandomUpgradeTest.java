package org.peerlog.cli.data;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.parser.Statement;

/** Random edits of each release's standard rules survive an upgrade, or stop it. */
class RandomUpgradeTest {
  private static final int SEEDS = 200;
  private static final List<String> OWN =
      List.of(
          "accepted(nadcap).",
          "status(P, recalled) :- part(P), starts_with(P, \"%X\").",
          "revoked(P, \"AS9100\", 2026-06-01) :-\n% The pins.\n  part(P), contains(P, pin).",
          ".decl plant(id: text).");

  @Test
  void whatAMemberAddedOrStruckOutStaysSo() {
    int upgraded = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed * 7919L);
      String release = StandardRules.releases().get(seed % StandardRules.releases().size());
      List<Statement> struck = new ArrayList<>();
      var text = new StringBuilder(release);
      for (Statement each : Statement.in(release).reversed()) {
        if (each.kind() == Statement.Kind.FACT && random.nextInt(4) == 0) {
          struck.add(each);
          text.delete(each.start(), each.start() + each.text().length());
        }
      }
      List<String> added = new ArrayList<>(List.of(OWN.getFirst()));
      OWN.stream().skip(1).filter(_ -> random.nextBoolean()).forEach(added::add);
      for (String own : added) {
        List<Statement> all = Statement.in(text.toString());
        text.insert(all.get(random.nextInt(all.size())).start(), own + " ");
      }
      String edited = text.toString().replace("\n", random.nextBoolean() ? "\r\n" : "\n");

      Set<String> result;
      try {
        result = keys(new StandardUpgrade(edited).text());
      } catch (Failure refusal) {
        assertThat(refusal).as("seed %d", seed).hasMessageContaining("you changed a rule");
        continue;
      }
      upgraded++;
      Set<String> wanted = keys(StandardRules.text() + String.join("\n", added));
      Set<String> old = keys(release);
      for (Statement gone : struck) {
        wanted.remove(gone.key());
        Statement.in(StandardRules.text()).stream()
            .filter(each -> each.kind() == gone.kind() && each.relations().equals(gone.relations()))
            .filter(each -> !old.contains(each.key()))
            .forEach(each -> wanted.remove(each.key()));
      }
      assertThat(result).as("seed %d", seed).isEqualTo(wanted);
    }
    assertThat(upgraded).isGreaterThan(SEEDS / 2);
  }

  @Test
  void aMemberThatShowsNothingToOthersStillShowsNothing() {
    for (String release : StandardRules.releases()) {
      String closed = release.replaceAll("(?m)^(\\.export (?!.* to ).*)\\.$", "$1 to self.");

      assertThat(Program.parse(new StandardUpgrade(closed).text()).relations())
          .extracting(Relation::export)
          .noneMatch(Export.Public.class::isInstance);
    }
  }

  private static Set<String> keys(String program) {
    return Statement.in(program).stream()
        .filter(each -> each.kind() != Statement.Kind.EXPORT)
        .map(Statement::key)
        .collect(toCollection(HashSet::new));
  }
}
