package org.peerlog.datalog.language;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Aggregate;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;

/**
 * Which values in a program's rules a proof or a verdict may show to one reader. It is a taint
 * analysis. What a rule takes from a relation that the reader may not call is <i>secret</i>, and so
 * is what it joins to that, unless a readable rule gives that very row from what the reader knows.
 * The reader of a proof knows the rule's whole head. That of a verdict knows only what a mode made
 * it give, since a call that fails yields no row.
 */
public final class Exposure {
  public static final long BYTES_PER_RELATION = 128;

  private static final long MOST_KEPT_BYTES = 256 << 10;

  private final Program program;
  private final Value self;
  private final Predicate<String> isReadable;

  /** For each relation that the reader's calls can reach, where a rule may pass it a secret. */
  private final Map<String, BitSet> givenSecrets;

  /** The readable relations' rules, by the first private relation that each reads. */
  private final Map<String, List<Rule>> exporters;

  /** All that an analysis depends on besides its program, which several peers may share. */
  private record Inputs(Value self, Set<String> readable) {}

  /** A program's analyses. None changes once it is made. */
  private record Kept(Map<Inputs, Exposure> byInputs) {}

  /**
   * @param self the name of the program's peer
   * @param isReadable whether the reader may call one of the program's relations
   */
  public static Exposure of(Program program, Value self, Predicate<String> isReadable) {
    Set<String> readable =
        program.relations().stream()
            .map(Relation::name)
            .filter(isReadable)
            .collect(toCollection(HashSet::new));
    var kept = program.attachment(Kept.class, _ -> new Kept(new ConcurrentHashMap<>())).byInputs;
    var inputs = new Inputs(self, readable);
    Exposure analysis = kept.get(inputs);
    if (analysis == null) {
      analysis = new Exposure(program, inputs);
      long bytes = BYTES_PER_RELATION * (1 + program.relations().size());
      if (bytes * (kept.size() + 1) <= MOST_KEPT_BYTES
          && kept.putIfAbsent(inputs, analysis) == null) {
        program.countAttached(bytes);
      }
    }
    return new Exposure(analysis, isReadable);
  }

  private Exposure(Exposure analysis, Predicate<String> isReadable) {
    this.program = analysis.program;
    this.self = analysis.self;
    this.isReadable = isReadable;
    this.givenSecrets = analysis.givenSecrets;
    this.exporters = analysis.exporters;
  }

  private Exposure(Program program, Inputs inputs) {
    this.program = program;
    this.self = inputs.self;
    this.isReadable = inputs.readable::contains;
    this.givenSecrets = new HashMap<>();
    this.exporters = new HashMap<>();
    var changed = new ArrayDeque<Relation>();
    for (Relation relation : program.relations()) {
      if (isReadable.test(relation.name())) {
        relation.rules().forEach(this::noteExporter);
        givenSecrets.put(relation.name(), new BitSet());
        changed.add(relation);
      }
    }
    while (changed.poll() instanceof Relation relation) {
      relation.rules().forEach(rule -> changed.addAll(passSecrets(relation, rule)));
    }
  }

  /**
   * Whether the name after the {@code @} is no secret wherever those relations, or the local ones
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
              && ProgramExtension.installed().writtenName(atom.relation()).equals(relation)
              && secretsAt(atom, caller, rule).contains(name.name())) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** The places in the body of the literals that would show a secret which the head does not. */
  public BitSet revealingLiterals(Rule rule) {
    Set<String> secret = secretsBeside(rule, withEquals(rule, variables(rule.head())), Set.of());
    var revealing = new BitSet();
    for (int i = 0; i < rule.body().size(); i++) {
      revealing.set(i, variables(rule.body().get(i)).anyMatch(secret::contains));
    }
    return revealing;
  }

  /** The variables that depend on private facts, and that the known ones do not lead to. */
  private Set<String> secretsBeside(Rule rule, Set<String> known, Set<String> passed) {
    Set<String> harmless = new HashSet<>(known);
    harmless.addAll(exportedBeside(rule, known));
    harmless.removeAll(passed);
    Set<String> secret = new HashSet<>(passed);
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

  /** The variables that may hold a secret when one of the relation's rules makes that call. */
  private Set<String> secretsAt(Atom call, Relation relation, Rule rule) {
    var rest =
        new Rule(
            rule.head(),
            rule.body().stream()
                .flatMap(Exposure::withInnerLiterals)
                .filter(each -> !each.equals(call))
                .toList());
    BitSet inputs = givenSecrets.getOrDefault(relation.name(), new BitSet());
    Stream<String> given =
        variables(
            rule.head(),
            column -> !inputs.get(column) && !relation.modes().accept(other -> other != column));
    return secretsBeside(
        rest, withEquals(rest, given), variables(rule.head(), inputs::get).collect(toSet()));
  }

  private static Stream<Literal> withInnerLiterals(Literal literal) {
    return literal instanceof Aggregate aggregate
        ? Stream.concat(Stream.of(literal), aggregate.body().stream())
        : Stream.of(literal);
  }

  /** Returns the relations for which that is news. */
  private List<Relation> passSecrets(Relation relation, Rule rule) {
    List<Relation> told = new ArrayList<>();
    for (Atom atom : atomsOf(rule)) {
      if (possibleCallee(atom) instanceof Relation callee && !callee.rules().isEmpty()) {
        Set<String> secret = secretsAt(atom, relation, rule);
        var columns = (BitSet) givenSecrets.getOrDefault(callee.name(), new BitSet()).clone();
        IntStream.range(0, atom.arguments().size())
            .filter(i -> names(atom.arguments().get(i)).anyMatch(secret::contains))
            .forEach(columns::set);
        if (!columns.equals(givenSecrets.put(callee.name(), columns))) {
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

  /** A variable after the {@code @} may name this very peer. */
  private @Nullable Relation possibleCallee(Atom atom) {
    return atom.peer() instanceof Term.Variable
        ? program.relation(atom.relation())
        : localRelation(atom);
  }

  private boolean isPrivate(Atom atom) {
    return possibleCallee(atom) != null && !isReadable.test(atom.relation());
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
