package org.peerlog.supply.rules;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.peerlog.supply.rules.RenamedRelations.renamed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Amendment;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Rewrite;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.check.Use;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Type;

/**
 * Has a peer with an earlier release's standard rules judge its parts by the present ones. Its own
 * rules stay, and a table that its release lacks counts as empty. It may have renamed relations.
 *
 * <p>Invariant: a revoked part never passes because its maker's standard rules are old. If the
 * member has edited a rule that has since been corrected, all its rules stay, and each part with a
 * revocation that no later certificate has lifted gets the status {@code revoked on …} too. If its
 * rules do not fit even that, each part with any revocation is a finding. If its revocations can't
 * be found, each of its parts is.
 */
final class EarlierRules {
  /** Before the name of a relation that a peer's release lacks, which may be one of its own. */
  private static final String PREFIX = "standard__";

  private static final String EVIDENCE = "evidence";
  private static final String CATALOGUE = "catalogue";

  /** Its place in {@code revoked}. */
  private static final int DAY = 2;

  /** A member may have added columns to its tables, which {@code ...} stands for. */
  private static final String CAUTIOUS_RULES =
      """
      evidence(P, Status, Basis, 0, "", revoked, Day) :-
          revoked(P, _, Day...), Day <= today, not standard__lifted(P, Day),
          basis(P, Basis), Status = concat("revoked on ", text(Day)).
      standard__lifted(P, Day) :-
          certificate(P, S, Expires, Issued...), accepted(S),
          Issued > Day, Issued <= today, Issued <= Expires.
      """;

  /** Newest first. */
  private static final List<Program> RELEASES =
      Fuel.paidBy(
          (_, _) -> {},
          () -> StandardRules.releases().stream().map(Program::parseAsWritten).toList());

  private static final List<Release> KNOWN =
      Fuel.paidBy((_, _) -> {}, () -> RELEASES.stream().map(Release::of).toList());

  /**
   * @param judging the shapes of its rules on which {@code evidence} rests
   * @param update makes those the present ones
   */
  private record Release(Program rules, Set<Rule> judging, Amendment update) {
    static Release of(Program release) {
      Set<Rule> judging = judgingRules(release).keySet();
      Map<Rule, Rule> present = judgingRules(RELEASES.getFirst());
      UnaryOperator<String> named = name -> release.relation(name) == null ? PREFIX + name : name;
      Set<Rule> dropped = new LinkedHashSet<>(judging);
      dropped.removeAll(present.keySet());
      // A member's own rules may use a relation that the standard ones no longer have.
      dropped.removeIf(rule -> RELEASES.getFirst().relation(rule.head().relation()) == null);
      List<Rule> added =
          present.entrySet().stream()
              .filter(each -> !judging.contains(each.getKey()))
              .map(each -> renamed(each.getValue(), named))
              .toList();
      List<Relation> helpers =
          judgingRelations(RELEASES.getFirst()).stream()
              .filter(each -> release.relation(each.name()) == null)
              .map(each -> helper(PREFIX + each.name(), each))
              .toList();
      return new Release(release, judging, new Amendment(dropped, helpers, added));
    }

    /** As it would be with the names that the program has for its relations. */
    Match matchWith(Program written) {
      var names = new RenamedRelations(rules, written, EVIDENCE);
      Set<Rule> own =
          judging.stream()
              .map(rule -> names.apply(rule.head().relation()))
              .distinct()
              .flatMap(name -> shapesOf(name, written).stream())
              .collect(toSet());
      return new Match(
          this,
          names,
          judging.stream().filter(rule -> own.contains(renamed(rule, names))).collect(toSet()));
    }
  }

  /**
   * @param shared those of the release's judging rules that a program has
   */
  private record Match(Release release, RenamedRelations names, Set<Rule> shared) {
    long distance() {
      return release.judging.size() - 2L * shared.size();
    }
  }

  private EarlierRules() {}

  /** The standard rules of each release, as they were written and as they count. */
  static List<Program> everyVersion() {
    List<Program> all = new ArrayList<>(RELEASES);
    RELEASES.stream().skip(1).map(EarlierRules::amended).forEach(all::add);
    return all;
  }

  static Program amended(Program written) {
    return written.relation(EVIDENCE) == null
        ? written
        : withStrayBills(withPresentJudging(written));
  }

  /** Only where the catalogue lists every assembly already, so that it shows no new name. */
  private static Program withStrayBills(Program program) {
    Set<Rule> own = shapesOf(CATALOGUE, program);
    Set<Rule> before = shapesOf(CATALOGUE, RELEASES.get(1));
    List<Rule> added =
        requireNonNull(RELEASES.getFirst().relation(CATALOGUE)).rules().stream()
            .filter(rule -> !own.contains(Rewrite.shapeOf(rule)))
            .toList();
    return !added.isEmpty()
            && own.containsAll(before)
            && StandardRelease.storesStrayBills(program)
            && applied(new Amendment(Set.of(), List.of(), added), program)
                instanceof Program updated
        ? updated
        : program;
  }

  /** Whether the relation has the present standard rules and modes, and is not private. */
  static boolean isOfferedAsInThePresent(String name, Program program) {
    Program present = RELEASES.getFirst();
    return program.relation(name) instanceof Relation own
        && !(own.export() instanceof Export.Private)
        && own.modes().equals(requireNonNull(present.relation(name)).modes())
        && shapesOf(name, program).equals(shapesOf(name, present));
  }

  private static Set<Rule> shapesOf(String name, Program program) {
    return program.relation(name) instanceof Relation relation
        ? relation.rules().stream().map(Rewrite::shapeOf).collect(toSet())
        : Set.of();
  }

  private static Program withPresentJudging(Program written) {
    Match present = KNOWN.getFirst().matchWith(written);
    if (present.shared.containsAll(present.release.judging)) {
      return written;
    }
    Match nearest =
        Collections.min(
            KNOWN.stream().map(each -> each.matchWith(written)).toList(),
            comparingLong(Match::distance));
    Amendment update = nearest.release.update;
    if (update.added().isEmpty() || 3 * nearest.shared.size() < nearest.release.judging.size()) {
      return written;
    }
    RenamedRelations names = nearest.names;
    if (nearest.shared.containsAll(update.dropped())
        && applied(withNames(update, names), written) instanceof Program updated) {
      return updated;
    }
    return safeguards(names, written).stream()
        .flatMap(each -> Stream.ofNullable(applied(withNames(each, names), written)))
        .findFirst()
        .orElse(written);
  }

  /** From the one that fails the fewest sound parts to the one that fails them all. */
  private static List<Amendment> safeguards(RenamedRelations names, Program written) {
    List<Amendment> all = new ArrayList<>();
    if (written.relation(names.apply("revoked")) instanceof Relation revoked) {
      List<Column> columns =
          revoked.declaration() instanceof Declaration declared ? declared.columns() : List.of();
      int part =
          names.isFollowed("revoked")
              ? 0
              : columns.stream().map(Column::name).toList().indexOf("part");
      if (part == 0
          && revoked.arity() > DAY
          && (columns.isEmpty() || columns.get(DAY).type() == Type.DATE)) {
        all.add(caution(revoked.arity(), arityOf(names.apply("certificate"), written)));
      }
      if (part >= 0) {
        String atom =
            "revoked(%sP%s)"
                .formatted("_, ".repeat(part), ", _".repeat(revoked.arity() - part - 1));
        all.add(
            findingIf(
                atom,
                "revoked, under outdated standard rules",
                "revoked(0%s).".formatted(", 0".repeat(revoked.arity() - 1))));
      }
    }
    all.add(findingIf("P = P", "its maker's outdated standard rules may hide a revocation", ""));
    return all;
  }

  private static Amendment withNames(Amendment amendment, UnaryOperator<String> names) {
    return new Amendment(
        amendment.dropped().stream().map(rule -> renamed(rule, names)).collect(toSet()),
        amendment.helpers(),
        amendment.added().stream().map(rule -> renamed(rule, names)).toList());
  }

  /** Null if the member's own rules do not fit it. */
  private static @Nullable Program applied(Amendment amendment, Program written) {
    try {
      return amendment.applyTo(written);
    } catch (InvalidException _) {
      return null;
    }
  }

  private static Amendment caution(int inRevoked, int certificateColumns) {
    int inCertificate = Math.max(4, certificateColumns);
    Program rules =
        Program.parseAsWritten(
            CAUTIOUS_RULES
                    .replace("Day...", "Day" + ", _".repeat(inRevoked - 3))
                    .replace("Issued...", "Issued" + ", _".repeat(inCertificate - 4))
                + """
                .mode standard__lifted(+, +).
                revoked(part%s). certificate(part%s). basis(part, raw). accepted(standard).
                """
                    .formatted(
                        ", 0001-01-01".repeat(inRevoked - 1),
                        ", 0001-01-01".repeat(inCertificate - 1)));
    Relation lifted = requireNonNull(rules.relation(PREFIX + "lifted"));
    List<Rule> added = new ArrayList<>(requireNonNull(rules.relation(EVIDENCE)).rules());
    if (certificateColumns == inCertificate) { // Otherwise none has a day of issue.
      added.addAll(lifted.rules());
    }
    return new Amendment(Set.of(), List.of(helper(lifted.name(), lifted)), added);
  }

  /**
   * Its row is a revocation to a waiver, whatever its status says.
   *
   * @param stubs facts for the relations that the body reads, so that it can be parsed
   */
  private static Amendment findingIf(String body, String status, String stubs) {
    Program rules =
        Program.parseAsWritten(
            """
            .mode evidence(+, ?, ?, ?, ?, ?, ?).
            evidence(P, "%s", unknown, 0, "", revoked, 0001-01-01) :- %s.
            %s
            """
                .formatted(status, body, stubs));
    return new Amendment(Set.of(), List.of(), requireNonNull(rules.relation(EVIDENCE)).rules());
  }

  private static int arityOf(String name, Program program) {
    return program.relation(name) instanceof Relation relation ? relation.arity() : 0;
  }

  private static Relation helper(String name, Relation like) {
    return new Relation(name, like.arity(), null, List.of(), new Export.Private(), like.modes());
  }

  /** By their shapes. */
  private static Map<Rule, Rule> judgingRules(Program release) {
    Map<Rule, Rule> rules = new LinkedHashMap<>();
    judgingRelations(release)
        .forEach(each -> each.rules().forEach(rule -> rules.put(Rewrite.shapeOf(rule), rule)));
    return rules;
  }

  /** All on which {@code evidence} rests, but the standards that a member chooses to accept. */
  private static List<Relation> judgingRelations(Program release) {
    Map<String, Relation> found = new LinkedHashMap<>();
    for (Deque<String> next = new ArrayDeque<>(List.of(EVIDENCE));
        next.poll() instanceof String name; ) {
      Relation relation = requireNonNull(release.relation(name));
      if (!name.equals("accepted") && found.put(name, relation) == null) {
        for (Rule rule : relation.rules()) {
          Use.in(rule.body()).forEach(use -> next.add(use.atom().relation()));
        }
      }
    }
    return List.copyOf(found.values());
  }
}
