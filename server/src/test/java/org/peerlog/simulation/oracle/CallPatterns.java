package org.peerlog.simulation.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.ast.Term.Variable;

/**
 * The least that each call of a query must give, if bodies are run in the order written. A peer
 * whose modes accept all of these has no cause to deny the query, whatever any planner prefers.
 */
public final class CallPatterns {
  private record Pattern(String relation, List<Boolean> given) {
    boolean fits(Program program) {
      return CallPatterns.fits(program.relation(relation), given);
    }
  }

  private final Query query;
  private final Collection<Program> programs;
  private final Set<Pattern> followed = new HashSet<>();

  /** Those that a peer's checker has not already fitted to its modes. */
  private final Set<Pattern> unchecked = new HashSet<>();

  public CallPatterns(Query query, Collection<Program> programs) {
    this.query = query;
    this.programs = programs;
    follow(query.body(), Stream.of(), /* isQueryText= */ true);
  }

  public boolean allFit(Program program) {
    return unchecked.stream().allMatch(pattern -> pattern.fits(program));
  }

  /** Whether a call that gives these columns fits a mode. An absent relation has none to miss. */
  static boolean fits(@Nullable Relation relation, List<Boolean> given) {
    return relation == null
        || relation.modes().alternatives().stream()
            .anyMatch(
                mode ->
                    IntStream.range(0, given.size())
                        .allMatch(column -> given.get(column) || (mode & 1L << column) == 0));
  }

  /** The columns of the atom that some order of the rule could give: all but lone variables. */
  static List<Boolean> atMost(Atom atom, List<? extends Term> head, List<Literal> body) {
    List<String> occurrences = new ArrayList<>(names(head).toList());
    body.forEach(literal -> names(literal).forEach(occurrences::add));
    return atom.arguments().stream()
        .map(
            term ->
                !(term instanceof Variable v) || Collections.frequency(occurrences, v.name()) > 1)
        .toList();
  }

  private void follow(List<Literal> body, Stream<String> given, boolean isQueryText) {
    Set<String> bound = new HashSet<>(given.toList());
    for (Literal literal : body) {
      switch (literal) {
        case Atom atom -> {
          Pattern pattern = follow(atom, bound, isQueryText);
          boolean needNotWait =
              atom.peer() == null
                  ? programs.stream().allMatch(pattern::fits)
                  : bound.containsAll(names(List.of(atom.peer())).toList());
          if (needNotWait) {
            names(atom.arguments()).forEach(bound::add);
          }
        }
        case Literal.Negation(var atom) ->
            follow(
                atom,
                Set.copyOf(names(atom).filter(name -> !Variable.isAnonymous(name)).toList()),
                isQueryText);
        case Literal.Aggregate aggregate ->
            follow(aggregate.body(), names(aggregate.groups()), isQueryText);
        case Literal.Comparison _ -> {}
      }
    }
  }

  private Pattern follow(Atom atom, Set<String> bound, boolean isQueryText) {
    var pattern =
        new Pattern(
            atom.relation(),
            atom.arguments().stream()
                .map(term -> !(term instanceof Variable v) || bound.contains(v.name()))
                .toList());
    if (isQueryText || atom.peer() != null) {
      unchecked.add(pattern);
    }
    if (followed.add(pattern)) {
      query.relations().forEach(relation -> follow(relation, pattern, true));
      programs.forEach(
          program -> program.relations().forEach(relation -> follow(relation, pattern, false)));
    }
    return pattern;
  }

  private void follow(Relation relation, Pattern pattern, boolean isQueryText) {
    if (relation.name().equals(pattern.relation) && relation.arity() == pattern.given.size()) {
      for (Rule rule : relation.rules()) {
        List<Term> given =
            IntStream.range(0, relation.arity())
                .filter(pattern.given::get)
                .mapToObj(rule.head().arguments()::get)
                .toList();
        follow(rule.body(), names(given), isQueryText);
      }
    }
  }

  private static Stream<String> names(Literal literal) {
    return switch (literal) {
      case Atom atom ->
          Stream.concat(names(atom.arguments()), names(Stream.ofNullable(atom.peer()).toList()));
      case Literal.Negation(var atom) -> names(atom);
      case Literal.Comparison test ->
          Stream.concat(test.left().variables(), test.right().variables()).map(Variable::name);
      case Literal.Aggregate aggregate ->
          Stream.of(
                  names(List.of(aggregate.result())),
                  names(aggregate.groups()),
                  names(aggregate.terms()),
                  aggregate.body().stream().flatMap(CallPatterns::names))
              .flatMap(each -> each);
    };
  }

  private static Stream<String> names(List<? extends Term> terms) {
    return terms.stream().flatMap(Term::variables).map(Variable::name);
  }
}
