package org.peerlog.server.http.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Value;

/**
 * Narrows a query's own rules to one way of deriving its goal. A proof of a call with free columns
 * would prove every answer of it. So ordinary queries first choose a rule for each claim, from the
 * top down, and values for that rule's variables.
 *
 * <p>Invariant: a relation is narrowed only once all its uses are positive atoms of the goal or of
 * chosen rules, and each of those keeps a rule that derives it. So the goal stays true, and
 * whatever is recursive, negated or aggregated stays whole.
 */
final class Derivation {
  /** The rules below the last search are proved the costly way. */
  private static final int MOST_SEARCHES = 32;

  /** This runs on an event loop, so a query with more literals and arguments is left whole. */
  private static final int MOST_SIZE = 1_000;

  /** No text can have such a name. */
  private static final String SOUGHT = "sought#";

  private final List<Literal> goal;
  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final Set<String> narrowed = new HashSet<>();

  /** The positive atoms of the goal and of the chosen rules, with their values. */
  private final List<Atom> claims = new ArrayList<>();

  /** Of the relation that is being narrowed: the claims that have no rule yet, and the rules. */
  private final Deque<Atom> open = new ArrayDeque<>();

  private final List<Rule> chosen = new ArrayList<>();
  private int searchesLeft;

  /**
   * @param ground see {@link Query#filledIn}
   */
  Derivation(Query ground) {
    goal = ground.body();
    ground.relations().forEach(each -> relations.put(each.name(), each));
    if (!relations.isEmpty() && isSmall()) {
      searchesLeft = MOST_SEARCHES;
      addClaims(goal);
    }
  }

  /** A query of which any row will do for {@link #choose}, or null if no choice is left. */
  @Nullable Query nextSearch() {
    if (open.isEmpty() && searchesLeft > 0) {
      beginNextRelation();
    }
    return open.isEmpty() ? null : searchFor(open.getFirst());
  }

  void choose(Value[] found) {
    Atom claim = open.removeFirst();
    Relation relation = relationOf(claim);
    Rule rule = relation.rules().get((int) ((Int) found[0]).value());
    List<Literal> body = new ArrayList<>();
    for (Term variable : hiddenVariables(rule)) {
      body.add(equation(variable, new Term.Constant(found[body.size() + 1]), rule));
    }
    body.addAll(bodyFor(claim, rule));
    chosen.add(new Rule(rule.head(), body));
    addClaims(body);
    if (open.isEmpty()) {
      relations.put(relation.name(), withRules(relation, List.copyOf(chosen)));
      chosen.clear();
    }
  }

  Query query() {
    return new Query(List.copyOf(relations.values()), goal, List.of());
  }

  private boolean isSmall() {
    return Stream.concat(
                goal.stream(),
                relations.values().stream()
                    .flatMap(relation -> relation.rules().stream())
                    .flatMap(rule -> Stream.concat(Stream.of(rule.head()), rule.body().stream())))
            .flatMap(
                each -> Stream.concat(Stream.of(each), each.atoms().flatMap(Derivation::terms)))
            .limit(MOST_SIZE + 1)
            .count()
        <= MOST_SIZE;
  }

  private void beginNextRelation() {
    Map<String, List<Atom>> uses =
        Stream.concat(Stream.of(goal), rulesBelow(goal).stream().map(Rule::body))
            .flatMap(this::calls)
            .collect(groupingBy(Atom::relation));
    Map<String, List<Atom>> known = claims.stream().collect(groupingBy(Atom::relation));
    for (Relation relation : relations.values()) {
      if (known.get(relation.name()) instanceof List<Atom> its
          && its.size() == uses.getOrDefault(relation.name(), List.of()).size()
          && its.size() <= searchesLeft
          && widthOf(relation) <= LanguageLimits.COLUMNS
          && rulesBelow(its).stream().anyMatch(rule -> !hiddenVariables(rule).isEmpty())
          && narrowed.add(relation.name())) {
        searchesLeft -= its.size();
        open.addAll(its);
        return;
      }
    }
  }

  /** Each row is the place of a rule that derives the claim, its hidden values, and padding. */
  private Query searchFor(Atom claim) {
    Relation relation = relationOf(claim);
    int width = widthOf(relation);
    List<Rule> ways = new ArrayList<>();
    for (Rule rule : relation.rules()) {
      List<Term> row = new ArrayList<>(List.of(new Term.Constant(Value.of(ways.size()))));
      row.addAll(hiddenVariables(rule));
      row.addAll(Collections.nCopies(width - row.size(), row.getFirst()));
      ways.add(new Rule(new Atom(SOUGHT, null, row, claim.span()), bodyFor(claim, rule)));
    }
    List<Term.Variable> columns =
        IntStream.range(0, width).mapToObj(i -> new Term.Variable("V" + i, claim.span())).toList();
    return new Query(
        Stream.concat(relations.values().stream(), Stream.of(withRules(relation, ways))).toList(),
        List.of(new Atom(SOUGHT, null, List.copyOf(columns), claim.span())),
        columns);
  }

  private void addClaims(List<Literal> body) {
    Map<String, Term> values = new HashMap<>();
    for (Literal literal : body) {
      if (literal instanceof Comparison(var operator, Term.Variable variable, Term value, _)
          && operator == Comparison.Operator.EQUAL
          && !(value instanceof Term.Variable)) {
        values.put(variable.name(), value);
      }
    }
    for (Literal literal : body) {
      if (literal instanceof Atom atom && atom.peer() == null) {
        List<Term> filled =
            terms(atom)
                .map(
                    term ->
                        term instanceof Term.Variable named
                            ? values.getOrDefault(named.name(), term)
                            : term)
                .toList();
        if (filled.stream().noneMatch(Term.Variable.class::isInstance)) {
          claims.add(new Atom(atom.relation(), null, filled, atom.span()));
        }
      }
    }
  }

  /** The query's rules that a body calls, itself or by way of others. */
  private List<Rule> rulesBelow(List<? extends Literal> body) {
    List<Rule> found = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    var unvisited = new ArrayDeque<>(calls(body).toList());
    while (unvisited.poll() instanceof Atom call) {
      if (seen.add(call.relation())) {
        for (Rule rule : relationOf(call).rules()) {
          found.add(rule);
          calls(rule.body()).forEach(unvisited::add);
        }
      }
    }
    return found;
  }

  private Stream<Atom> calls(List<? extends Literal> body) {
    return body.stream()
        .flatMap(Literal::atoms)
        .filter(atom -> atom.peer() == null && relations.containsKey(atom.relation()));
  }

  private Relation relationOf(Atom call) {
    return requireNonNull(relations.get(call.relation()));
  }

  private static List<Literal> bodyFor(Atom claim, Rule rule) {
    List<Literal> body = new ArrayList<>();
    for (Term term : rule.head().arguments()) {
      body.add(equation(term, claim.arguments().get(body.size()), rule));
    }
    body.addAll(rule.body());
    return body;
  }

  private static Literal equation(Term left, Term right, Rule rule) {
    return new Comparison(Comparison.Operator.EQUAL, left, right, rule.head().span());
  }

  private static Relation withRules(Relation like, List<Rule> rules) {
    Atom head = rules.getFirst().head();
    return new Relation(
        head.relation(), head.arguments().size(), null, rules, like.export(), like.modes());
  }

  private static int widthOf(Relation relation) {
    return 1
        + relation.rules().stream().mapToInt(rule -> hiddenVariables(rule).size()).max().orElse(0);
  }

  private static List<Term.Variable> hiddenVariables(Rule rule) {
    return hiddenVariables(rule.head().arguments(), rule.body());
  }

  /** Those of the body's positive atoms that the head lacks. */
  static List<Term.Variable> hiddenVariables(List<? extends Term> head, List<Literal> body) {
    Map<String, Term.Variable> hidden = new LinkedHashMap<>();
    for (Literal literal : body) {
      if (literal instanceof Atom atom) {
        terms(atom).flatMap(Term::variables).forEach(each -> hidden.putIfAbsent(each.name(), each));
      }
    }
    head.stream().flatMap(Term::variables).forEach(each -> hidden.remove(each.name()));
    return List.copyOf(hidden.values());
  }

  private static Stream<Term> terms(Atom atom) {
    return atom.arguments().stream();
  }
}
