package org.peerlog.cli.data;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.StandardRules;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.parser.Statement;

/**
 * Moves a member's program to the newest standard rules. It is a three-way merge of statements,
 * whose base is the release that the program is nearest to.
 *
 * <p>Invariant: whatever the member added or left out stays so, and every relation whose export it
 * chose keeps that export. If that can't be, there is no result.
 */
final class StandardUpgrade {
  private final Rules installed;
  private final Rules base;
  private final Rules newest = new Rules(StandardRules.text());

  /** A program, and its statements by their {@link Statement#key}s. */
  private record Rules(Program program, List<Statement> statements, Set<String> keys) {
    Rules(String text) {
      this(Program.parse(text), Statement.in(text));
    }

    Rules(Program program, List<Statement> statements) {
      this(program, statements, statements.stream().map(Statement::key).collect(toSet()));
    }

    /** Those of its statements that the other lacks. Exports are compared by their effect. */
    Stream<Statement> notIn(Rules other) {
      return statements.stream()
          .filter(each -> each.kind() != Statement.Kind.EXPORT && !other.has(each));
    }

    boolean has(Statement statement) {
      return keys.contains(statement.key());
    }

    boolean has(String relation) {
      return program.relation(relation) != null;
    }

    Export export(String relation) {
      return program.relation(relation) instanceof Relation found
          ? found.export()
          : new Export.Private();
    }

    /** The text, with each statement replaced. */
    String rewritten(Function<Statement, String> replacement) {
      var text = new StringBuilder();
      int end = 0;
      for (Statement each : statements) {
        text.append(program.source(), end, each.start()).append(replacement.apply(each));
        end = each.start() + each.text().length();
      }
      return text.append(program.source().substring(end)).toString();
    }
  }

  StandardUpgrade(String program) {
    installed = new Rules(program);
    base =
        Collections.min(
            StandardRules.releases().stream().map(Rules::new).toList(),
            comparingLong(each -> each.notIn(installed).count() + installed.notIn(each).count()));
  }

  /** Whether the program has at least half of some release's statements. */
  boolean isBuiltOnStandardRules() {
    return 2 * base.notIn(installed).count() <= base.statements.size();
  }

  boolean isCurrent() {
    return base.program.source().equals(StandardRules.text());
  }

  /**
   * The whole new program.
   *
   * @throws Failure if the member has changed something that the standard rules change too
   */
  String text() {
    if (isCurrent()) {
      return installed.program.source();
    }
    checkConflicts();
    return newest.rewritten(this::standardStatement) + ownPart();
  }

  private void checkConflicts() {
    List<String> conflicts = new ArrayList<>();
    base.notIn(installed)
        .filter(each -> !newest.has(each))
        .forEach(
            each ->
                conflicts.add("you changed a rule that the new ones change too: " + each.text()));
    installed
        .notIn(newest)
        .filter(each -> each.kind() != Statement.Kind.OTHER)
        .map(each -> each.relations().getFirst())
        .filter(name -> newest.has(name) && !base.has(name))
        .distinct()
        .forEach(name -> conflicts.add("the new rules use the name of your relation " + name));
    if (!conflicts.isEmpty()) {
      throw Failure.badInput(
          "nothing was installed, since your own rules can't be kept as they are:\n  "
              + String.join("\n  ", conflicts)
              + "\n"
              + "Save `peerlog rules standard` to a file, make your changes there, and install"
              + " that.");
    }
  }

  private String standardStatement(Statement statement) {
    if (statement.kind() == Statement.Kind.EXPORT) {
      List<String> kept = statement.relations().stream().filter(this::keepsStandardExport).toList();
      return kept.size() == statement.relations().size()
          ? statement.text()
          : kept.isEmpty() ? "" : newest.export(kept.getFirst()).statement(kept);
    }
    return isLeftOut(statement)
        ? statement.text().lines().map(line -> "% Left out: " + line).collect(joining("\n"))
        : statement.text();
  }

  /** A member that has struck out a standard, say, does not get its newly added equivalents. */
  private boolean isLeftOut(Statement statement) {
    return base.has(statement)
        ? !installed.has(statement)
        : statement.kind() == Statement.Kind.FACT
            && !installed.has(statement)
            && base.notIn(installed)
                .anyMatch(
                    gone ->
                        gone.kind() == Statement.Kind.FACT
                            && gone.relations().equals(statement.relations()));
  }

  private Export wantedExport(String relation) {
    boolean isChosen =
        installed.has(relation)
            && !(base.has(relation) && installed.export(relation).equals(base.export(relation)));
    return isChosen ? installed.export(relation) : newest.export(relation);
  }

  private boolean keepsStandardExport(String relation) {
    return wantedExport(relation).includes(newest.export(relation));
  }

  /**
   * The member's own statements and comments, in their order, and then the exports that it chose.
   */
  private String ownPart() {
    Map<Export, List<String>> exports = new LinkedHashMap<>();
    Stream.concat(
            newest.program.relations().stream().map(Relation::name),
            installed.statements.stream()
                .filter(this::exportsAStandardRelation)
                .flatMap(each -> each.relations().stream()))
        .distinct()
        .filter(name -> !wantedExport(name).equals(newest.export(name)))
        .filter(name -> !(wantedExport(name) instanceof Export.Private))
        .forEach(
            name -> exports.computeIfAbsent(wantedExport(name), _ -> new ArrayList<>()).add(name));
    Set<String> standardComments =
        base.program.source().lines().filter(line -> line.startsWith("%")).collect(toSet());
    String own =
        installed.rewritten(
            each ->
                base.has(each) || newest.has(each) || exportsAStandardRelation(each)
                    ? ""
                    : each.text());
    return Stream.concat(
            own.lines().filter(line -> !line.isBlank() && !standardComments.contains(line)),
            exports.entrySet().stream().map(each -> each.getKey().statement(each.getValue())))
        .map(line -> line + "\n")
        .collect(joining());
  }

  private boolean exportsAStandardRelation(Statement statement) {
    return statement.kind() == Statement.Kind.EXPORT
        && statement.relations().stream().anyMatch(newest::has);
  }
}
