package org.peerlog.supply.install;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.RuleChanges;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.supply.rules.StandardRelease;
import org.peerlog.supply.rules.TraceRules;

/** Finds the relations of a new program that let more be read than the installed one does. */
public final class Widening {
  private static final Export ANYONE = new Export.Public();

  /** That a relation gains rows, or that it loses some. */
  private record Effect(String relation, boolean isGain) {}

  /** Members change what its relations hold in ordinary use, so those count as no guards. */
  private static final Program STANDARD = Program.parse(StandardRules.text());

  private final Program installed;

  /** Who may see each effect without learning a secret. Anyone, if it is absent. */
  private final Map<Effect, Export> audiences = new HashMap<>();

  private final Map<Effect, List<Effect>> consequences = new HashMap<>();
  private final ArrayDeque<Effect> narrowed = new ArrayDeque<>();

  /** What the install does to the member's own relations, by more than a load could. */
  private final Set<Effect> ownEffects = new HashSet<>();

  private Widening(Program installed, Program next) {
    this.installed = installed;
    for (Relation now : next.relations()) {
      now.rules().forEach(rule -> rule.body().forEach(each -> noteUse(now.name(), each)));
      noteChanges(now);
    }
    followOwnEffects();
    for (Relation now : next.relations()) {
      if (isOwn(now.name())) {
        for (Rule rule : now.rules()) {
          judgeGuards(rule, gainOf(now.name()));
          judgeGuards(rule, lossOf(now.name()));
        }
      }
    }
    if (StandardRelease.storesUnits(next)) { // The forms show these to whoever reads a bill.
      for (String shown : List.of(StandardRelease.UNITS, "bill_unit", StandardRelease.DIVISORS)) {
        consequences
            .computeIfAbsent(gainOf(shown), _ -> new ArrayList<>())
            .add(gainOf("component"));
      }
    }
    if (TraceRules.areIn(next)) {
      for (String shown : List.of("lot_input", "notice", "declaration")) {
        consequences
            .computeIfAbsent(gainOf(shown), _ -> new ArrayList<>())
            .add(gainOf("component"));
      }
    }
    while (narrowed.poll() instanceof Effect cause) {
      consequences.getOrDefault(cause, List.of()).forEach(each -> narrow(each, audienceOf(cause)));
    }
  }

  /** Those that go to more peers, ask less of their callers, or show more of another relation. */
  static List<String> between(Program installed, Program next) {
    if (installed.relations().isEmpty()) {
      return List.of();
    }
    var effects = new Widening(installed, next);
    return next.relations().stream()
        .filter(
            now ->
                (installed.relation(now.name()) instanceof Relation was && isWider(was, now))
                    || !effects.audienceOf(gainOf(now.name())).includes(now.export()))
        .map(Relation::name)
        .toList();
  }

  public static boolean isWider(Relation was, Relation now) {
    return !was.export().includes(now.export())
        || (!(now.export() instanceof Export.Private) && isLooser(was.modes(), now.modes()));
  }

  private static boolean isLooser(Modes was, Modes now) {
    return now.alternatives().stream()
        .anyMatch(mode -> !was.accept(column -> (mode >>> column & 1) != 0));
  }

  /** Remote atoms count too, since the peer that they name may be the rule's own. */
  private void noteUse(String caller, Literal literal) {
    for (Literal.Atom atom : literal.atoms().toList()) {
      for (Effect cause : List.of(gainOf(atom.relation()), lossOf(atom.relation()))) {
        List<Effect> effects = consequences.computeIfAbsent(cause, _ -> new ArrayList<>());
        Stream.of(gainOf(caller), lossOf(caller))
            .filter(effect -> leadsTo(cause, literal, effect))
            .forEach(effects::add);
      }
    }
  }

  private static boolean leadsTo(Effect cause, Literal through, Effect effect) {
    return cause.isGain == effect.isGain
        ? !(through instanceof Literal.Negation)
        : !(through instanceof Literal.Atom);
  }

  private void noteChanges(Relation now) {
    Relation was = installed.relation(now.name());
    var changes = RuleChanges.between(was == null ? List.of() : was.rules(), now.rules());
    List<Literal> added = changes.added().stream().flatMap(rule -> rule.body().stream()).toList();
    Stream.concat(added.stream(), changes.conditions().stream())
        .flatMap(Literal::atoms)
        .map(this::readersOfAll)
        .forEach(
            readers -> {
              narrow(gainOf(now.name()), readers);
              narrow(lossOf(now.name()), readers);
            });
    // No load changes such a relation, and it may be what guards a secret in another's rule.
    if (was != null && was.declaration() == null) {
      if (!changes.added().stream().allMatch(Widening::isFact)) {
        narrow(gainOf(now.name()), was.export());
      }
      if (changes.mayLoseRows()) {
        narrow(lossOf(now.name()), was.export());
      }
    }
    if (was != null && isOwn(now.name())) {
      boolean changesAFact = changes.mayLoseRows() && !changes.added().isEmpty();
      if (changesAFact || !changes.added().stream().allMatch(Widening::isFact)) {
        ownEffects.add(gainOf(now.name()));
      }
      if (changes.mayLoseRows()) {
        ownEffects.add(lossOf(now.name()));
      }
    }
  }

  private void followOwnEffects() {
    var waiting = new ArrayDeque<>(ownEffects);
    while (waiting.poll() instanceof Effect cause) {
      for (Effect each : consequences.getOrDefault(cause, List.of())) {
        if (isOwn(each.relation) && ownEffects.add(each)) {
          waiting.add(each);
        }
      }
    }
  }

  /** A rule whose guard has changed shows other rows of the rest that it reads. */
  private void judgeGuards(Rule rule, Effect effect) {
    List<String> guards = new ArrayList<>();
    for (Literal literal : rule.body()) {
      literal
          .atoms()
          .map(Literal.Atom::relation)
          .filter(
              read ->
                  Stream.of(gainOf(read), lossOf(read))
                      .anyMatch(
                          cause -> ownEffects.contains(cause) && leadsTo(cause, literal, effect)))
          .forEach(guards::add);
    }
    boolean hasOtherGuard = guards.stream().anyMatch(guard -> !guard.equals(effect.relation));
    if (!guards.isEmpty()) {
      rule.body().stream()
          .flatMap(Literal::atoms)
          .filter(atom -> hasOtherGuard || !atom.relation().equals(effect.relation))
          .filter(atom -> guards.size() > 1 || !guards.contains(atom.relation()))
          .forEach(atom -> narrow(effect, readersOfAll(atom)));
    }
  }

  private static boolean isOwn(String relation) {
    return STANDARD.relation(relation) == null;
  }

  private static boolean isFact(Rule rule) {
    return rule.body().isEmpty()
        && rule.head().arguments().stream().noneMatch(Term.Variable.class::isInstance);
  }

  private Export readersOfAll(Literal.Atom atom) {
    if (!(installed.relation(atom.relation()) instanceof Relation read)) {
      return ANYONE;
    }
    // A mode shows only what a caller can name, and a rule could name the rest.
    return read.modes().accept(_ -> false) ? read.export() : new Export.Private();
  }

  private void narrow(Effect effect, Export readers) {
    if (!readers.includes(audienceOf(effect))) {
      audiences.put(effect, audienceOf(effect).intersection(readers));
      narrowed.add(effect);
    }
  }

  private Export audienceOf(Effect effect) {
    return audiences.getOrDefault(effect, ANYONE);
  }

  private static Effect gainOf(String relation) {
    return new Effect(relation, /* isGain= */ true);
  }

  private static Effect lossOf(String relation) {
    return new Effect(relation, /* isGain= */ false);
  }
}
