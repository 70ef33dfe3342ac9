package org.peerlog.plan.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.language.Program;
import org.peerlog.language.Query;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Modes;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.ast.Rule;
import org.peerlog.language.ast.Term;
import org.peerlog.language.error.Span;
import org.peerlog.plan.Adornment;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;

/** The plans for one program, each made when first asked for. Safe for many threads. */
public final class Planner {
  /** The place of what the planner makes up. */
  static final Span NOWHERE = new Span(0, 0);

  /** Callers choose the adornments, so there could be very many. */
  private static final int MAX_PLANS = 10_000;

  private final Program program;
  private final Scope scope;
  private final Map<Goal, Plan> plans = new ConcurrentHashMap<>();
  private volatile @Nullable Planner asWritten;

  public Planner(Program program) {
    this(program, /* asWritten= */ false);
  }

  private Planner(Program program, boolean asWritten) {
    this.program = program;
    this.scope =
        new Scope(
            program.relations(),
            null,
            _ -> false,
            atom -> program.modes(atom.relation(), atom.arguments().size()),
            asWritten,
            this::plan);
  }

  private Planner(Planner outer, Query query, Program current, Predicate<String> mayRead) {
    program = outer.program;
    Function<Literal.Atom, Modes> modes =
        atom ->
            mayRead.test(atom.relation()) && program.relation(atom.relation()) != null
                ? modes(current, atom.relation(), atom.arguments().size())
                : Modes.ANY;
    // A query that can't fit the modes reads no relation that has some, except by a call. Each call
    // is checked when it is made, so the ones that don't fit are refused.
    Predicate<String> mayReadDirectly =
        query.fits(modes)
            ? mayRead
            : mayRead.and(
                name ->
                    program.relation(name) instanceof Relation relation
                        && modes(current, name, relation.arity()).equals(Modes.ANY));
    scope =
        new Scope(
            query.relations(),
            outer.scope,
            mayReadDirectly,
            modes,
            outer.scope.isAsWritten(),
            this::plan);
  }

  /**
   * A planner for the same program that gives every call each value that the rule has for it.
   *
   * <p>Ordinary plans sometimes leave out a value that would only slow a call down (see {@link
   * Generalization} and {@link BodyOrder}). They respect this peer's modes, but can't know those of
   * other peers. So a query in which a call fits no mode is run once more with these plans, and
   * only their refusals count.
   */
  public Planner asWritten() {
    Planner known = asWritten;
    if (known == null) {
      known = new Planner(program, /* asWritten= */ true);
      asWritten = known;
    }
    return known;
  }

  /**
   * A planner for a query's own rules and body.
   *
   * @param current the peer's newest rules, whose modes restrict a query of any version
   * @param mayRead which of this program's relations the asker may see
   */
  public Planner forQuery(Query query, Program current, Predicate<String> mayRead) {
    return new Planner(this, query, current, mayRead);
  }

  /**
   * The plan for a call that comes from outside this program's rules: from another peer, or from a
   * query's text. It is null if {@link #plan(Goal)} is, or if the call fits none of the current
   * modes. Exports are for the caller to check.
   */
  public @Nullable Plan planForOutsider(Goal goal, Program current) {
    return current.equals(program) || fits(goal, current) ? plan(goal) : null;
  }

  /** What to tell the asker if the goal's relation exists but the call fits no mode; else null. */
  public @Nullable String modeRefusal(Goal goal, Program current) {
    Adornment call = goal.adornment();
    if (!(program.relation(goal.relation()) instanceof Relation relation)
        || relation.arity() != call.arity()) {
      return null;
    }
    Program strict = fits(goal, program) ? current : program;
    return fits(goal, strict) || !(strict.relation(goal.relation()) instanceof Relation restricted)
        ? null
        : "it was asked %s, but answers only %s, where each + is a value that the caller gives"
            .formatted(
                Modes.pattern(goal.relation(), call.arity(), call::isGiven),
                restricted.modes().describe(goal.relation(), restricted.arity()));
  }

  private static boolean fits(Goal goal, Program program) {
    return program
        .modes(goal.relation(), goal.adornment().arity())
        .accept(goal.adornment()::isGiven);
  }

  private Modes modes(Program current, String relation, int arity) {
    return program.modes(relation, arity).and(current.modes(relation, arity));
  }

  /** The plan of the query's body, which takes an empty binding. */
  public Plan plan(Query query, Evidence evidence) {
    var context =
        new RuleCompiler.Context(scope, Plan.QUERY, new Plan.Source(0, true), evidence, false);
    return anonymous(context, List.of(), List.of(), List.copyOf(query.columns()), query.body());
  }

  /** Null if there is no such relation of that arity, or if the goal fits none of its modes. */
  public @Nullable Plan plan(Goal goal) {
    Plan known = plans.get(goal);
    if (known != null) {
      return known;
    }
    Relation relation = scope.own(goal.relation());
    if (relation == null
        || relation.arity() != goal.adornment().arity()
        || !relation.modes().accept(goal.adornment()::isGiven)) {
      return null;
    }
    if (plans.size() >= MAX_PLANS) {
      plans.clear();
    }
    Plan compiled = compile(relation, goal); // Outside the map, since it may ask for other plans.
    return plans.putIfAbsent(goal, compiled) instanceof Plan first ? first : compiled;
  }

  private Plan compile(Relation relation, Goal goal) {
    Adornment adornment = goal.adornment();
    // A proof follows the rules as they are written, without short cuts.
    boolean isPlain = goal.evidence() == Evidence.NONE;
    var context =
        new RuleCompiler.Context(
            scope,
            relation.name(),
            scope.sourceOf(relation),
            goal.evidence(),
            isPlain && !readsOwnAnswers(relation));
    List<Term> columns =
        IntStream.range(0, relation.arity())
            .<Term>mapToObj(i -> new Term.Variable("#" + i, NOWHERE))
            .toList();
    var head = new Literal.Atom(relation.name(), null, columns, NOWHERE);
    NavigableSet<Integer> freed = Generalization.of(scope, relation, adornment);
    List<List<StepTree.Placed>> rules = new ArrayList<>();
    if (isPlain && !freed.isEmpty()) {
      rules.add(new RuleCompiler(context, columns, adornment).generalized(head, freed));
    } else {
      if (relation.declaration() != null) {
        rules.add(
            new RuleCompiler(context, columns, adornment).facts(relation.declaration(), head));
      }
      for (Rule rule : relation.rules()) {
        rules.add(new RuleCompiler(context, rule.head().arguments(), adornment).body(rule.body()));
      }
    }
    Plan.Steps tree = StepTree.of(rules, adornment.given());
    return new Plan(
        StepInterner.of(goal),
        context.source(),
        scope.isSelfContained(relation),
        relation.export() instanceof Export.Public,
        rules.stream().filter(steps -> steps.getLast().step() instanceof Step.Forward).count()
            < calls(relation),
        tree);
  }

  private long calls(Relation relation) {
    return relation.rules().stream()
        .flatMap(rule -> rule.body().stream())
        .filter(literal -> !scope.isSelfContained(literal))
        .count();
  }

  /**
   * Left and non-linear recursion need a table of their answers, so forwarding would only do the
   * work twice.
   */
  private boolean readsOwnAnswers(Relation relation) {
    for (Rule rule : relation.rules()) {
      List<Literal> calls =
          rule.body().stream().filter(literal -> !scope.isSelfContained(literal)).toList();
      for (int i = 0; i < calls.size() - 1; i++) {
        if (Generalization.recursion(rule, calls.get(i)) instanceof Literal.Atom atom
            && Scope.isLocal(atom)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The plan of a rule without a name, whose head is the inputs and then the outputs. */
  static Plan anonymous(
      RuleCompiler.Context context,
      List<? extends Term> inputs,
      List<Byte> given,
      List<Term> outputs,
      List<Literal> body) {
    List<Term> head = Stream.concat(inputs.stream(), outputs.stream()).toList();
    var columns = new byte[head.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = i < inputs.size() ? given.get(i) : (byte) (i - inputs.size());
    }
    var adornment = new Adornment(columns);
    var steps = new RuleCompiler(context, head, adornment).body(body);
    return new Plan(
        StepInterner.of(new Goal(context.relation(), adornment, context.evidence())),
        context.source(),
        context.scope().isSelfContained(body),
        false,
        !context.scope().isSelfContained(body),
        StepTree.of(List.of(steps), inputs.size()));
  }
}
