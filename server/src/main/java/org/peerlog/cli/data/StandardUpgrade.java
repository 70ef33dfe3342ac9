package org.peerlog.cli.data;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.cli.output.Failure;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.parser.Statement;
import org.peerlog.supply.install.ProgramText;
import org.peerlog.supply.install.Widening;

/**
 * Moves a member's program to the newest standard rules. It is a three-way merge of statements,
 * whose base is the release that the program is nearest to.
 *
 * <p>Invariant: whatever the member added or left out stays so, and every relation whose export it
 * chose keeps that export. If that can't be, there is no result.
 */
final class StandardUpgrade {
  private static final String LEFT_OUT = "% Left out: ";

  private final ProgramText installed;
  private final ProgramText base;
  private final ProgramText newest = ProgramText.newestRelease();
  private final Program installedRules;
  private final Program baseRules;
  private final Program newestRules = Program.parseAsWritten(newest.source());

  StandardUpgrade(String program) {
    installed = new ProgramText(program);
    base = installed.nearestRelease();
    installedRules = Program.parseAsWritten(program);
    baseRules = Program.parseAsWritten(base.source());
  }

  String installedText() {
    return installed.source();
  }

  boolean isCurrent() {
    return base.saysTheSameAs(newest);
  }

  /**
   * The whole new program.
   *
   * @throws Failure if the member has changed something that the standard rules change too
   */
  String text() {
    if (isCurrent()) {
      return installed.source();
    }
    refuse(Stream.concat(changedByBoth(), clashingNames()));
    String merged = newest.rewritten(this::standardStatement) + ownPart();
    try {
      refuse(mistakesIn(new ProgramText(merged), Program.parseAsWritten(merged)));
    } catch (InvalidException e) { // As when a relation that the member's rules name gains columns.
      refuse(Stream.of("under the new rules, " + e.getMessage()));
    }
    return merged;
  }

  /**
   * A new rule for a relation could also let through what the member's edit of another holds back.
   */
  private Stream<String> changedByBoth() {
    return base.notIn(installed)
        .filter(
            gone ->
                !newest.has(gone)
                    || (gone.kind() == Statement.Kind.RULE
                        && newest.notIn(base).anyMatch(added -> areAlike(added, gone))))
        .map(gone -> "you changed a rule that the new ones change too: " + gone.text());
  }

  private static boolean areAlike(Statement one, Statement other) {
    return one.kind() == other.kind() && one.relations().equals(other.relations());
  }

  /** A name that the release begins or ceases to use would change what the member's rules mean. */
  private Stream<String> clashingNames() {
    return installed
        .notIn(base)
        .flatMap(own -> own.relations().stream())
        .distinct()
        .filter(name -> has(newestRules, name) != has(baseRules, name))
        .map(
            name ->
                has(newestRules, name)
                    ? "the new rules use the name of your relation " + name
                    : "the new rules do not use a relation that you added to: " + name);
  }

  /** Reads the result back, and holds it against what was meant. */
  private Stream<String> mistakesIn(ProgramText merged, Program rules) {
    Stream<Statement> lost =
        Stream.concat(
            installed.notIn(base).filter(own -> !merged.has(own)),
            newest.notIn(merged).filter(each -> !isLeftOut(each)));
    Stream<Statement> gained =
        merged.notIn(installed).filter(each -> !newest.has(each) || isLeftOut(each));
    Stream<Relation> opened =
        rules.relations().stream()
            .filter(
                now ->
                    installedRules.relation(now.name()) instanceof Relation was
                        && Widening.isWider(was, now));
    return Stream.concat(
        Stream.concat(lost, gained).map(each -> "the merge would not be right for " + each.text()),
        opened.map(each -> "the new rules would let more be read of " + each.name()));
  }

  private static void refuse(Stream<String> conflicts) {
    String lines = conflicts.map(each -> "  " + each + "\n").collect(joining());
    if (!lines.isEmpty()) {
      throw Failure.badInput(
          "nothing was installed, since your own rules can't be kept as they are:\n"
              + lines
              + "Save `peerlog rules standard` to a file, make your changes there, and install"
              + " that.");
    }
  }

  private String standardStatement(Statement statement) {
    if (statement.kind() == Statement.Kind.EXPORT) {
      List<String> kept = statement.relations().stream().filter(this::keepsStandardExport).toList();
      return kept.size() == statement.relations().size()
          ? statement.text()
          : kept.isEmpty() ? "" : export(newestRules, kept.getFirst()).statement(kept);
    }
    // Each comment is ended, since another statement may share its line.
    return isLeftOut(statement)
        ? statement.text().lines().map(line -> LEFT_OUT + line + "\n").collect(joining())
        : statement.text();
  }

  /** A member that has struck out a standard, say, does not get its newly added equivalents. */
  private boolean isLeftOut(Statement statement) {
    return !installed.has(statement)
        && (base.has(statement)
            || (statement.kind() == Statement.Kind.FACT
                && base.notIn(installed).anyMatch(gone -> areAlike(gone, statement))));
  }

  /** A relation that the release adds goes to nobody whom the member keeps from its evidence. */
  private Export wantedExport(String relation) {
    Export standard = export(newestRules, relation);
    if (!has(installedRules, relation)) {
      return standard instanceof Export.Public ? export(installedRules, "evidence") : standard;
    }
    Export own = export(installedRules, relation);
    return has(baseRules, relation) && own.equals(export(baseRules, relation)) ? standard : own;
  }

  private boolean keepsStandardExport(String relation) {
    return wantedExport(relation).includes(export(newestRules, relation));
  }

  /**
   * The member's own statements and comments, in their order, and then the exports that it chose.
   */
  private String ownPart() {
    Map<Export, List<String>> exports = new LinkedHashMap<>();
    Stream.concat(
            newestRules.relations().stream().map(Relation::name),
            installed.statements().stream()
                .filter(this::exportsAStandardRelation)
                .flatMap(each -> each.relations().stream()))
        .distinct()
        .filter(name -> !wantedExport(name).equals(export(newestRules, name)))
        .filter(name -> !(wantedExport(name) instanceof Export.Private))
        .forEach(
            name -> exports.computeIfAbsent(wantedExport(name), _ -> new ArrayList<>()).add(name));
    Set<String> standardComments =
        base.source().lines().filter(line -> line.startsWith("%")).collect(toSet());
    String own =
        installed.rewritten(
            each ->
                base.has(each) || newest.has(each) || exportsAStandardRelation(each)
                    ? ""
                    : each.text());
    return Stream.concat(
            own.lines()
                .filter(line -> !line.isBlank() && !standardComments.contains(line))
                .filter(line -> !line.strip().startsWith(LEFT_OUT)),
            exports.entrySet().stream().map(each -> each.getKey().statement(each.getValue())))
        .map(line -> line + "\n")
        .collect(joining());
  }

  private boolean exportsAStandardRelation(Statement statement) {
    return statement.kind() == Statement.Kind.EXPORT
        && statement.relations().stream().anyMatch(name -> has(newestRules, name));
  }

  private static boolean has(Program rules, String relation) {
    return rules.relation(relation) != null;
  }

  private static Export export(Program rules, String relation) {
    return rules.relation(relation) instanceof Relation found
        ? found.export()
        : new Export.Private();
  }
}
