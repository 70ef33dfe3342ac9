package org.peerlog.language;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayDeque;
import java.util.ArrayList;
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
import org.jspecify.annotations.Nullable;
import org.peerlog.language.ast.Expression;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Literal.Aggregate;
import org.peerlog.language.ast.Literal.Atom;
import org.peerlog.language.ast.Literal.Comparison;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.ast.Rule;
import org.peerlog.language.ast.Term;
import org.peerlog.memory.Fuel;
import org.peerlog.value.Value;

/**
 * Which values in a program's rules a proof or a verdict may show to one reader. It is a taint
 * analysis. A column is <i>exposed</i> if the reader may call its relation, or if a rule copies it
 * into an exposed column, as {@code source} does with the parts of a private bill. Any other column
 * is secret, and so is what a rule joins to it. A mode may still keep a column's values from the
 * reader, who must therefore also be able to get that very row, from what the rule's head tells it.
 */
public final class Exposure {
  private final Program program;
  private final Value self;
  private final Predicate<String> isReadable;
  private final Map<String, BitSet> exposed = new HashMap<>();

  /** The columns in which one of the program's own rules may pass a secret to a relation. */
  private final Map<String, BitSet> givenSecrets = new HashMap<>();

  /** The readable relations' rules, by the first private relation that each reads. */
  private final Map<String, List<Rule>> exporters = new HashMap<>();

  /**
   * @param self the name of the program's peer
   * @param isReadable whether the reader may call one of the program's relations
   */
  public Exposure(Program program, Value self, Predicate<String> isReadable) {
    this.program = program;
    this.self = self;
    this.isReadable = isReadable;
    var changed = new ArrayDeque<>(program.relations());
    while (changed.poll() instanceof Relation relation) {
      for (Rule rule : relation.rules()) {
        Set<String> shown = shownByHead(rule);
        for (Literal literal : rule.body()) {
          if (literal instanceof Atom atom
              && localRelation(atom) instanceof Relation source
              && isPrivate(atom)
              && expose(atom, shown)) {
            changed.add(source);
          }
        }
      }
    }
    program.relations().stream()
        .filter(relation -> isReadable.test(relation.name()))
        .forEach(relation -> relation.rules().forEach(this::noteExporter));
    changed.addAll(program.relations());
    while (changed.poll() instanceof Relation relation) {
      relation.rules().forEach(rule -> changed.addAll(passSecrets(rule)));
    }
  }

  /**
   * Whether the name after the {@code @} is exposed wherever those relations, or the local ones
   * under them, call that one. A caller that the program lacks stands for any.
   */
  public boolean showsCalleeOf(List<String> callers, String relation) {
    var waiting = new ArrayDeque<Relation>();
    for (String name : callers) {
      waiting.addAll(
          program.relation(name) instanceof Relation known ? List.of(known) : program.relations());
    }
    Set<String> seen = new HashSet<>();
    while (waiting.poll() instanceof Relation caller) {
      for (Rule rule : seen.add(caller.name()) ? caller.rules() : List.<Rule>of()) {
        for (Atom atom : atomsOf(rule)) {
          if (localRelation(atom) instanceof Relation local) {
            waiting.add(local);
          } else if (atom.peer() instanceof Term.Variable name
              && FormRelations.writtenName(atom.relation()).equals(relation)
              && !exposedVariables(rule).contains(name.name())) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** The places in the body of the literals that would show a secret which the head does not. */
  public BitSet revealingLiterals(Rule rule) {
    Set<String> secret = secretsBeside(rule, withEquals(rule, variables(rule.head())));
    var revealing = new BitSet();
    for (int i = 0; i < rule.body().size(); i++) {
      revealing.set(i, variables(rule.body().get(i)).anyMatch(secret::contains));
    }
    return revealing;
  }

  /** The variables that depend on private facts, and that the known ones do not lead to. */
  private Set<String> secretsBeside(Rule rule, Set<String> known) {
    Set<String> harmless = new HashSet<>(known);
    harmless.addAll(exportedBeside(rule, known));
    Set<String> secret = new HashSet<>();
    for (Literal literal : rule.body()) {
      if (literal.atoms().anyMatch(this::isPrivate)) {
        variables(literal).forEach(secret::add);
      }
    }
    secret.removeAll(harmless);
    spread(secret, rule.body(), harmless);
    return secret;
  }

  private void noteExporter(Rule rule) {
    atomsOf(rule).stream()
        .filter(this::isPrivate)
        .findFirst()
        .ifPresent(
            first -> exporters.computeIfAbsent(first.relation(), _ -> new ArrayList<>()).add(rule));
  }

  /**
   * The variables whose values a readable rule gives to one who has the known ones, and that no
   * other private fact has picked out.
   */
  private Set<String> exportedBeside(Rule rule, Set<String> known) {
    Set<String> given = new HashSet<>();
    for (String name : atomsOf(rule).stream().map(Atom::relation).distinct().toList()) {
      for (Rule exporter : exporters.getOrDefault(name, List.of())) {
        if (Subsumption.of(exporter, rule.body()) instanceof Subsumption(var head, var matched)
            && localRelation(exporter.head()) instanceof Relation relation
            && relation.modes().accept(i -> names(head.get(i)).allMatch(known::contains))) {
          Set<String> more =
              head.stream().flatMap(Exposure::names).collect(toCollection(HashSet::new));
          rule.body().stream()
              .filter(
                  each -> !matched.contains(each) && positiveAtoms(each).anyMatch(this::isPrivate))
              .flatMap(Exposure::variables)
              .forEach(more::remove);
          given.addAll(more);
        }
      }
    }
    return given;
  }

  private Set<String> exposedVariables(Rule rule) {
    Set<String> secret = new HashSet<>();
    Set<String> readable = new HashSet<>();
    BitSet inputs = givenSecrets.getOrDefault(rule.head().relation(), new BitSet());
    Set<String> passed = variables(rule.head(), inputs::get).collect(toCollection(HashSet::new));
    for (Atom atom : rule.body().stream().flatMap(Exposure::positiveAtoms).toList()) {
      variables(atom, column -> isExposed(atom, column)).forEach(readable::add);
      variables(atom, column -> !isExposed(atom, column)).forEach(secret::add);
      if (localRelation(atom) instanceof Relation table && table.rules().isEmpty()) {
        variables(atom, column -> isExposed(atom, column)).forEach(passed::remove);
      }
    }
    readable.removeAll(secret);
    readable.removeAll(secretsBeside(rule, shownByHead(rule)));
    variables(rule.head(), column -> isExposed(rule.head(), column)).forEach(readable::add);
    return withEquals(rule, readable.stream().filter(name -> !passed.contains(name)));
  }

  /** Returns the relations for which that is news. */
  private List<Relation> passSecrets(Rule rule) {
    Set<String> shown = exposedVariables(rule);
    List<Relation> told = new ArrayList<>();
    for (Atom atom : atomsOf(rule)) {
      if (localRelation(atom) instanceof Relation callee) {
        BitSet columns = givenSecrets.computeIfAbsent(callee.name(), _ -> new BitSet());
        int before = columns.cardinality();
        for (int i = 0; i < atom.arguments().size(); i++) {
          if (atom.arguments().get(i) instanceof Term.Variable each
              && !each.isAnonymous()
              && !shown.contains(each.name())) {
            columns.set(i);
          }
        }
        if (columns.cardinality() > before) {
          told.add(callee);
        }
      }
    }
    return told;
  }

  private @Nullable Relation localRelation(Atom atom) {
    boolean isOwn = atom.peer() == null || atom.peer().equals(new Term.Constant(self));
    return isOwn ? program.relation(atom.relation()) : null;
  }

  private static List<Atom> atomsOf(Rule rule) {
    Fuel.spend(rule.body().size(), 0);
    return rule.body().stream().flatMap(Literal::atoms).toList();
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

  /** A variable after the {@code @} may name this very peer. */
  private boolean isPrivate(Atom atom) {
    return (localRelation(atom) != null || atom.peer() instanceof Term.Variable)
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
