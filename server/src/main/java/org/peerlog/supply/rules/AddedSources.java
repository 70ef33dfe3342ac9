package org.peerlog.supply.rules;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Rewrite;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.value.Value;

/**
 * Derives what a peer's own rules for {@code source} add to its bills. Of the usual pair of rules,
 * one for a link and one for all below it, it takes only the first. The origin climbs the rest, so
 * the rows do not grow with all that is below each link.
 *
 * <p>Invariant: every row is a row of {@code source}. What the origin must know of rules of other
 * kinds is in their {@link Kind}, which the sparse dossier has.
 */
public final class AddedSources {
  private static final Span NOWHERE = new Span(0, 0);

  /** How a part's sources follow from the rows and its lines. */
  public enum Kind {
    /** They are those, and all that is inside them. */
    FOLLOWED(""),
    /** The rows are all that the peer's own rules give: what is inside them is no source. */
    NOT_FOLLOWED("not followed"),
    /** The rows are all its sources, and its lines are none. */
    LINES_WITHHELD("lines withheld");

    private final String mark;

    Kind(String mark) {
      this.mark = mark;
    }

    public Value mark() {
      return Value.of(mark);
    }
  }

  private AddedSources() {}

  /** For a form that goes on into all that these give. */
  static List<Rule> rules(Relation source, String name) {
    return renamed(linksOf(source), name).toList();
  }

  static List<Rule> rules(Relation source, String name, Kind kind) {
    List<Term> columns = List.of(variable("A"), variable("P"), variable("M"));
    return switch (kind) {
      case FOLLOWED -> rules(source, name);
      case NOT_FOLLOWED -> renamed(ownRulesOf(source), name).toList();
      case LINES_WITHHELD ->
          List.of(
              new Rule(
                  new Atom(name, null, columns, NOWHERE),
                  List.of(new Atom(source.name(), null, columns, NOWHERE))));
    };
  }

  /**
   * @param mayShowLinks false if the rows may not tell which sources are direct
   */
  static Kind kindOf(Relation source, boolean mayShowLinks) {
    List<Rule> own = ownRulesOf(source);
    if (!DatedRules.hasStandardRules(source) || (!own.isEmpty() && !mayShowLinks)) {
      return Kind.LINES_WITHHELD;
    }
    Set<Rule> followed =
        own.stream().flatMap(rule -> Stream.ofNullable(linkFollowedBy(rule))).collect(toSet());
    return linksOf(source).stream().map(Rewrite::shapeOf).allMatch(followed::contains)
        ? Kind.FOLLOWED
        : Kind.NOT_FOLLOWED;
  }

  private static List<Rule> ownRulesOf(Relation source) {
    return source.rules().stream().filter(rule -> !DatedRules.isStandard(rule)).toList();
  }

  /** Its own rules, but for those that pass on the sources of what another rule gives. */
  private static List<Rule> linksOf(Relation source) {
    Set<Rule> shapes = source.rules().stream().map(Rewrite::shapeOf).collect(toSet());
    return source.rules().stream()
        .filter(rule -> !DatedRules.isStandard(rule) && !shapes.contains(linkFollowedBy(rule)))
        .toList();
  }

  private static Stream<Rule> renamed(List<Rule> rules, String name) {
    return rules.stream()
        .map(
            rule ->
                new Rule(
                    new Atom(name, null, rule.head().arguments(), rule.head().span()),
                    rule.body()));
  }

  private static Term variable(String name) {
    return new Term.Variable(name, NOWHERE);
  }

  /** If it passes on the sources of some parts: the shape of the rule that would give those. */
  private static @Nullable Rule linkFollowedBy(Rule rule) {
    Atom head = rule.head();
    List<Literal> body = rule.body();
    if (body.isEmpty() || !(body.getLast() instanceof Atom last) || !passesOn(rule, last)) {
      return null;
    }
    List<Term> link =
        List.of(
            head.arguments().getFirst(),
            last.arguments().getFirst(),
            requireNonNullElse(last.peer(), new Term.Self()));
    return Rewrite.shapeOf(
        new Rule(
            new Atom(head.relation(), null, link, head.span()), body.subList(0, body.size() - 1)));
  }

  /** Whether the rule gives the last call's answers as they are. */
  private static boolean passesOn(Rule rule, Atom last) {
    if (!last.relation().equals(rule.head().relation()) || last.arguments().size() != 3) {
      return false;
    }
    List<String> variables = Rewrite.variablesIn(rule);
    for (int column = 1; column < 3; column++) {
      if (!(last.arguments().get(column) instanceof Term.Variable answer)
          || !isNamed(rule.head().arguments().get(column), answer.name())
          || Collections.frequency(variables, answer.name()) != 2) {
        return false;
      }
    }
    return true;
  }

  private static boolean isNamed(Term term, String name) {
    return term instanceof Term.Variable variable && variable.name().equals(name);
  }
}
