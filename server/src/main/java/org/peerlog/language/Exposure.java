package org.peerlog.language;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.language.ast.Expression;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Literal.Aggregate;
import org.peerlog.language.ast.Literal.Atom;
import org.peerlog.language.ast.Literal.Comparison;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.ast.Rule;
import org.peerlog.language.ast.Term;
import org.peerlog.memory.Fuel;

/**
 * Which values in a program's rules a proof or a verdict may show to one reader. It is a taint
 * analysis. A column is <i>exposed</i> if the reader may call its relation, or if a rule copies it
 * into an exposed column, as {@code source} does with the parts of a private bill. Any other column
 * is secret, and so is what a rule joins to it.
 */
public final class Exposure {
  private final Program program;
  private final Predicate<String> isReadable;
  private final Map<String, BitSet> exposed = new HashMap<>();

  /** The relations that some rule calls at a peer whose name is secret. */
  private final Set<String> calledBySecretName = new HashSet<>();

  /**
   * @param isReadable whether the reader may call one of the program's relations
   */
  public Exposure(Program program, Predicate<String> isReadable) {
    this.program = program;
    this.isReadable = isReadable;
    var changed = new ArrayDeque<>(program.relations());
    while (changed.poll() instanceof Relation relation) {
      for (Rule rule : relation.rules()) {
        Set<String> shown = shownByHead(rule);
        for (Literal literal : rule.body()) {
          if (literal instanceof Atom atom
              && program.relation(atom.relation()) instanceof Relation source
              && isPrivate(atom)
              && expose(atom, shown)) {
            changed.add(source);
          }
        }
      }
    }
    program.relations().forEach(relation -> relation.rules().forEach(this::findSecretCallees));
  }

  /** Whether the name after the {@code @} is exposed in every call of that relation. */
  public boolean showsCalleeOf(String relation) {
    return !calledBySecretName.contains(relation);
  }

  /** The places in the body of the literals that would show a secret which the head does not. */
  public BitSet revealingLiterals(Rule rule) {
    Set<String> harmless = withEquals(rule, variables(rule.head()));
    Set<String> secret = new HashSet<>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Atom atom && isPrivate(atom)) {
        variables(atom, column -> isExposed(atom, column)).forEach(harmless::add);
      }
      if (literal.atoms().anyMatch(this::isPrivate)) {
        variables(literal).forEach(secret::add);
      }
    }
    secret.removeAll(harmless);
    spread(secret, rule.body(), harmless);
    var revealing = new BitSet();
    for (int i = 0; i < rule.body().size(); i++) {
      revealing.set(i, variables(rule.body().get(i)).anyMatch(secret::contains));
    }
    return revealing;
  }

  private void findSecretCallees(Rule rule) {
    Set<String> shown = shownByHead(rule);
    Set<String> secret = new HashSet<>();
    Set<String> readable = new HashSet<>();
    for (Atom atom : rule.body().stream().flatMap(Exposure::positiveAtoms).toList()) {
      variables(atom, column -> isExposed(atom, column)).forEach(readable::add);
      variables(atom, column -> !isExposed(atom, column)).forEach(secret::add);
    }
    shown.addAll(withEquals(rule, readable.stream().filter(name -> !secret.contains(name))));
    for (Atom atom : rule.body().stream().flatMap(Literal::atoms).toList()) {
      if (atom.peer() instanceof Term.Variable name && !shown.contains(name.name())) {
        calledBySecretName.add(FormRelations.writtenName(atom.relation()));
      }
    }
  }

  /** Returns whether that is news. */
  private boolean expose(Atom atom, Set<String> shown) {
    BitSet columns = exposed.computeIfAbsent(atom.relation(), _ -> new BitSet());
    int before = columns.cardinality();
    for (int i = 0; i < atom.arguments().size(); i++) {
      if (atom.arguments().get(i) instanceof Term.Variable each && shown.contains(each.name())) {
        columns.set(i);
      }
    }
    return columns.cardinality() > before;
  }

  private boolean isPrivate(Atom atom) {
    return atom.peer() == null
        && program.relation(atom.relation()) != null
        && !isReadable.test(atom.relation());
  }

  private boolean isExposed(Atom atom, int column) {
    return !isPrivate(atom)
        || (exposed.get(atom.relation()) instanceof BitSet columns && columns.get(column));
  }

  private Set<String> shownByHead(Rule rule) {
    return withEquals(rule, variables(rule.head(), column -> isExposed(rule.head(), column)));
  }

  /** Those variables, and all that the rule's equations give from them alone. */
  private static Set<String> withEquals(Rule rule, Stream<String> variables) {
    Set<String> known = variables.collect(toCollection(HashSet::new));
    for (int before = -1; before < known.size(); ) {
      before = known.size();
      Fuel.spend(1L + rule.body().size(), 0);
      for (Literal literal : rule.body()) {
        if (literal instanceof Comparison(var operator, var left, var right, var _)
            && operator == Comparison.Operator.EQUAL) {
          define(left, right, known);
          define(right, left, known);
        }
      }
    }
    return known;
  }

  private static void define(Expression target, Expression value, Set<String> known) {
    if (target instanceof Term.Variable variable && names(value).allMatch(known::contains)) {
      known.add(variable.name());
    }
  }

  /** Adds every variable that shares a literal with a secret one. */
  private static void spread(Set<String> secret, List<Literal> body, Set<String> harmless) {
    for (int before = 0; before < secret.size(); ) {
      before = secret.size();
      Fuel.spend(body.size(), 0);
      for (Literal literal : body) {
        if (variables(literal).anyMatch(secret::contains)) {
          variables(literal).filter(name -> !harmless.contains(name)).forEach(secret::add);
        }
      }
    }
  }

  private static Stream<Atom> positiveAtoms(Literal literal) {
    return switch (literal) {
      case Atom atom -> Stream.of(atom);
      case Aggregate aggregate -> aggregate.body().stream().flatMap(Exposure::positiveAtoms);
      case Literal.Negation _, Comparison _ -> Stream.empty();
    };
  }

  /** Those whose values its step in a proof would show, or which it compares. */
  private static Stream<String> variables(Literal literal) {
    return switch (literal) {
      case Atom atom -> variables(atom, _ -> true);
      case Literal.Negation(Atom atom) -> variables(atom, _ -> true);
      case Comparison both -> Stream.concat(names(both.left()), names(both.right()));
      case Aggregate aggregate ->
          Stream.concat(
              names(aggregate.result()), aggregate.groups().stream().map(Term.Variable::name));
    };
  }

  private static Stream<String> variables(Atom atom, IntPredicate columns) {
    return IntStream.range(0, atom.arguments().size())
        .filter(columns)
        .mapToObj(atom.arguments()::get)
        .flatMap(Exposure::names);
  }

  private static Stream<String> names(Expression expression) {
    return expression.variables().map(Term.Variable::name);
  }
}
