package org.peerlog.supply.rules;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Rewrite;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.check.Use;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.CertificateRules.Certifier;

/**
 * Derives the relations with which one query can ask a program about many days. Each relation gets
 * a <i>twin</i>, whose added last column takes the place of {@code today}, also in the calls that
 * it makes to other peers. A relation is <i>dated</i> if it reads {@code today} or asks another
 * peer, at any depth.
 *
 * <p>Invariant: a twin has its relation's export and modes. So it tells a caller only what that
 * caller could learn by asking the relation with another {@code today}.
 */
final class DatedRules {
  private static final Span NOWHERE = new Span(0, 0);
  private static final Term.Variable DAY = new Term.Variable("day#", NOWHERE);

  /** Fails for a caller that gives anything but a date. */
  private static final Literal DAY_IS_A_DATE =
      new Comparison(
          Comparison.Operator.AT_LEAST,
          DAY,
          new Term.Constant(requireNonNull(Date.parse("0001-01-01"))),
          NOWHERE);

  private static final long RELATION_BYTES = 400;
  private static final long TERM_BYTES = 48;

  /** Under these, an auditor can foresee from a part's certificates on which days it passes. */
  private static final List<Program> STANDARD =
      Fuel.paidBy((_, _) -> {}, EarlierRules::everyVersion);

  private final Program program;
  private final Set<String> dated = new HashSet<>();

  /** The peer that such a call names may turn out to be this one. */
  private final Set<String> calledWithAPeer = new HashSet<>();

  /** Calls to these are taken to give the same answers on every day. */
  private final List<Certifier> steady;

  DatedRules(Program program) {
    this(program, List.of());
  }

  private DatedRules(Program program, List<Certifier> steady) {
    this.program = program;
    this.steady = steady;
    Map<String, List<String>> users = new HashMap<>();
    Deque<String> found = new ArrayDeque<>();
    for (Relation relation : program.relations()) {
      for (Rule rule : relation.rules()) {
        if (isDatedInItself(rule)) {
          found.add(relation.name());
        }
        for (Use use : Use.in(rule.body())) {
          users.computeIfAbsent(use.atom().relation(), _ -> new ArrayList<>()).add(relation.name());
        }
      }
    }
    while (found.poll() instanceof String name) {
      if (dated.add(name)) {
        found.addAll(users.getOrDefault(name, List.of()));
      }
    }
  }

  /** The twins that anything could call, and what they need. */
  List<Relation> twins() {
    List<Relation> made = new ArrayList<>();
    for (Relation relation : program.relations()) {
      boolean mayBeCalled =
          !(relation.export() instanceof Export.Private)
              || dated.contains(relation.name())
              || calledWithAPeer.contains(relation.name());
      if (mayBeCalled && hasTwin(relation.name(), relation.arity())) {
        Fuel.spend(10L + relation.arity(), RELATION_BYTES + TERM_BYTES * relation.arity());
        addTwin(relation, made);
        if (!(relation.export() instanceof Export.Private)
            || calledWithAPeer.contains(relation.name())) {
          Fuel.spend(10, RELATION_BYTES);
          String name = FormRelations.STEADY + relation.name();
          Rule fact =
              new Rule(number(name, null, dated.contains(relation.name()) ? 0 : 1), List.of());
          made.add(new Relation(name, 1, null, List.of(fact), relation.export(), Modes.ANY));
        }
      }
    }
    return made;
  }

  /**
   * {@link FormRelations#IS_DATED}, unless there is no {@code accepted} to take its export from.
   */
  Optional<Relation> isDatedRelation() {
    if (!(program.relation("accepted") instanceof Relation accepted)) {
      return Optional.empty();
    }
    // A call to a certifier shows its name, which only those who may ask for evidence may learn.
    List<Certifier> certifiers =
        program.relation("evidence") instanceof Relation evidence
                && evidence.export().includes(accepted.export())
            ? CertificateRules.certifiersOf(program)
            : List.of();
    int ifSteady =
        certifiers.isEmpty() ? datedness() : new DatedRules(program, certifiers).datedness();
    List<Rule> rules = new ArrayList<>();
    List<Literal> allAreSteady = new ArrayList<>();
    if (!certifiers.isEmpty() && ifSteady < datedness()) {
      Atom otherwise = number(FormRelations.IS_DATED, null, datedness());
      for (Certifier each : certifiers) {
        String name = FormRelations.STEADY + each.relation();
        allAreSteady.add(number(name, each.peer(), 1));
        rules.add(new Rule(otherwise, List.of(number(name, each.peer(), 0))));
      }
    }
    rules.add(new Rule(number(FormRelations.IS_DATED, null, ifSteady), allAreSteady));
    return Optional.of(
        new Relation(FormRelations.IS_DATED, 1, null, rules, accepted.export(), Modes.ANY));
  }

  private static Atom number(String relation, @Nullable Term peer, int value) {
    return new Atom(relation, peer, List.of(new Term.Constant(Value.of(value))), NOWHERE);
  }

  /** See {@link FormRelations#IS_DATED}. */
  int datedness() {
    if (!isForeseeable("source")) {
      return 3;
    }
    if (dated.contains("component") && dated.contains("source")) {
      return 2;
    }
    return STANDARD.getFirst().relations().stream()
            .map(Relation::name)
            .allMatch(this::isForeseeable)
        ? 0
        : 1;
  }

  /**
   * Whether only standard rules, or the lapse of a certificate, make the relation itself depend on
   * the day.
   */
  private boolean isForeseeable(String name) {
    return rulesOf(program, name)
        .filter(rule -> isDated(CertificateRules.withoutLapse(rule)))
        .allMatch(DatedRules::isStandard);
  }

  boolean hasOnlyStandardRules(String name) {
    return program.relation(name) instanceof Relation relation
        && hasStandardRules(relation)
        && relation.rules().stream().allMatch(DatedRules::isStandard);
  }

  /** Whether it stores no facts, and has all of the present standard rules for its name. */
  static boolean hasStandardRules(Relation relation) {
    List<Rule> shapes = relation.rules().stream().map(Rewrite::shapeOf).toList();
    return relation.declaration() == null
        && rulesOf(STANDARD.getFirst(), relation.name())
            .map(Rewrite::shapeOf)
            .allMatch(shapes::contains);
  }

  private static Stream<Rule> rulesOf(Program program, String name) {
    return program.relation(name) instanceof Relation relation
        ? relation.rules().stream()
        : Stream.empty();
  }

  static boolean isStandard(Rule rule) {
    return STANDARD.stream()
        .flatMap(release -> rulesOf(release, rule.head().relation()))
        .map(Rewrite::shapeOf)
        .anyMatch(Rewrite.shapeOf(rule)::equals);
  }

  private boolean isDated(Rule rule) {
    return isDatedInItself(rule)
        || Use.in(rule.body()).stream().anyMatch(use -> dated.contains(use.atom().relation()));
  }

  /** Also notes what the rule calls with a peer. */
  private boolean isDatedInItself(Rule rule) {
    List<Object> causes = new ArrayList<>();
    new Rewrite(
            term -> {
              if (term instanceof Term.Today) {
                causes.add(term);
              }
              return term;
            },
            atom -> {
              if (atom.peer() instanceof Term peer
                  && !steady.contains(new Certifier(peer, atom.relation()))) {
                causes.add(atom);
                calledWithAPeer.add(atom.relation());
              }
              return atom;
            },
            List.of())
        .of(rule);
    return !causes.isEmpty();
  }

  private static boolean hasTwin(String name, int arity) {
    return arity < LanguageLimits.COLUMNS
        && FormRelations.ON_DAY.length() + name.length() <= LanguageLimits.NAME_LENGTH;
  }

  private void addTwin(Relation relation, List<Relation> made) {
    List<Term> columns =
        IntStream.range(0, relation.arity())
            .<Term>mapToObj(i -> new Term.Variable("column#" + i, NOWHERE))
            .toList();
    Atom head = twin(atom(relation.name(), columns));
    List<Rule> rules = new ArrayList<>();
    if (!dated.contains(relation.name())) {
      rules.add(new Rule(head, List.of(atom(relation.name(), columns))));
    } else {
      if (relation.declaration() != null) {
        // The relation's own name would bring in what its rules say today.
        String stored = "stored#" + relation.name();
        made.add(
            new Relation(
                stored,
                relation.arity(),
                relation.declaration(),
                List.of(),
                new Export.Private(),
                Modes.ANY));
        rules.add(new Rule(head, List.of(atom(stored, columns))));
      }
      var onDay =
          new Rewrite(
              term -> term instanceof Term.Today ? DAY : term,
              atom -> atom.peer() != null || dated.contains(atom.relation()) ? twin(atom) : atom,
              List.of(DAY));
      for (Rule rule : relation.rules()) {
        Fuel.spend(0, TERM_BYTES * (relation.arity() + 8L * rule.body().size()));
        Rule moved = onDay.of(rule);
        rules.add(new Rule(moved.head(), with(List.of(DAY_IS_A_DATE), moved.body())));
      }
    }
    var modes =
        new Modes(
            relation.modes().alternatives().stream()
                .map(mode -> mode | 1L << relation.arity())
                .toList());
    made.add(
        new Relation(head.relation(), relation.arity() + 1, null, rules, relation.export(), modes));
  }

  /** A call that can have no twin gets a name that no peer has, and so fails if it is made. */
  private static Atom twin(Atom atom) {
    return hasTwin(atom.relation(), atom.arguments().size())
        ? new Atom(
            FormRelations.ON_DAY + atom.relation(),
            atom.peer(),
            with(atom.arguments(), List.of(DAY)),
            NOWHERE)
        : new Atom(FormRelations.ON_DAY, atom.peer(), atom.arguments(), NOWHERE);
  }

  private static Atom atom(String relation, List<Term> arguments) {
    return new Atom(relation, null, arguments, NOWHERE);
  }

  private static <T> List<T> with(List<? extends T> first, List<? extends T> more) {
    return Stream.<T>concat(first.stream(), more.stream()).toList();
  }
}
