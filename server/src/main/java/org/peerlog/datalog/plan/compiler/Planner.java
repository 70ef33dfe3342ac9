package org.peerlog.datalog.plan.compiler;

import static java.util.Objects.requireNonNull;
import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.value.Text;

/** The plans for one program, each made when first asked for. Safe for many threads. */
public final class Planner {
  /** The place of what the planner makes up. */
  static final Span NOWHERE = new Span(0, 0);

  /** What a plan holds apart from its steps, and what is spent on each of its columns. */
  private static final int PLAN_BYTES = 512;

  private static final int COLUMN_STEPS = 4;

  private final Program program;
  private final Scope scope;
  private final PlanCache plans;

  /** Queries that have been planned ahead, and are not over. */
  private final Map<Query, PreparedQuery> prepared =
      Collections.synchronizedMap(new IdentityHashMap<>(2));

  /** In a query's planner, the last plan of its body. */
  private volatile @Nullable Plan body;

  private final AtomicReference<@Nullable Planner> asWritten = new AtomicReference<>();

  private final Map<ProgramExtension.Group, Planner> forDerived = new ConcurrentHashMap<>(2);

  public Planner(Program program) {
    this(program, /* asWritten= */ false);
  }

  /** The planner that all of this process's queries share for that program. */
  public static Planner of(Program program) {
    return program.attachment(Planner.class, Planner::new);
  }

  private Planner(Program program, boolean asWritten) {
    this.program = program;
    this.plans = new PlanCache(program.planBytes(), program::countAttached);
    this.scope =
        new Scope(
            program.relations(),
            null,
            _ -> false,
            atom -> program.modes(atom.relation(), atom.arguments().size()),
            asWritten,
            this::plan);
  }

  /** It shares the written rules' plans, and the bound on what is kept of them. */
  private Planner(Planner written, ProgramExtension.Group derived) {
    program = written.program;
    plans = written.plans;
    scope = new Scope(derived, written.scope, this::plan);
  }

  private Planner(Planner outer, Query query, Program current, Predicate<String> mayRead) {
    program = outer.program;
    plans = new PlanCache(Long.MAX_VALUE, _ -> {}); // The query pays for them.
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
    if (asWritten.get() == null) {
      asWritten.compareAndSet(null, new Planner(program, /* asWritten= */ true));
    }
    return requireNonNull(asWritten.get());
  }

  /**
   * A planner for a query's own rules and body.
   *
   * @param current the peer's newest rules, whose modes restrict a query of any version
   * @param mayRead which of this program's relations the asker may see
   */
  public Planner forQuery(Query query, Program current, Predicate<String> mayRead) {
    return prepared.get(query.shape()) instanceof PreparedQuery ready
            && ready.suits(current, mayRead)
        ? ready.planner()
        : new Planner(this, query, current, mayRead);
  }

  /**
   * Makes every plan that the query's own text could need, now, and keeps them for {@link
   * #forQuery} until {@link #forget}. So a large query is planned where that can be paused and
   * cancelled, and never on a thread that evaluates.
   */
  public void prepare(Query query, Evidence evidence, Program current, Predicate<String> mayRead) {
    for (Planner planner : List.of(this, asWritten())) {
      planner.prepared.put(query, PreparedQuery.of(planner, query, evidence, current, mayRead));
    }
  }

  /**
   * Lets all queries of this shape share their plans, until {@link #forget}. This program must be
   * its peer's newest.
   *
   * @param evidence for which to make every plan now, or null to make each on first use
   */
  public void share(Query shape, @Nullable Evidence evidence, Predicate<String> mayRead) {
    prepared.put(shape, PreparedQuery.of(this, shape, evidence, program, mayRead));
  }

  boolean defines(String relation) {
    return scope.own(relation) != null;
  }

  /** Which relations the text of a query that is asked at that peer may read there. */
  public static Predicate<String> readableAt(
      Text peer, Program program, Program current, boolean isOwner) {
    return name ->
        isOwner
            || (current.relation(name) != null
                && current.exportsSince(program, name, export -> export.admits(peer, peer, peer)));
  }

  public void forget(Query query) {
    prepared.remove(query);
    if (asWritten.get() instanceof Planner other) {
      other.prepared.remove(query);
    }
  }

  /**
   * The plan for a call that comes from outside this program's rules: from another peer, or from a
   * query's text. It is null if {@link #plan(Goal)} is, or if the call fits none of the current
   * modes. Exports are for the caller to check.
   */
  public @Nullable Plan planForOutsider(Goal goal, Program current) {
    if (!current.equals(program) && !fits(goal, current)) {
      return null;
    }
    Goal own = answering(goal, program);
    return plan(renamed(own, ProgramExtension.installed().allowedBy(own.relation(), current)));
  }

  /** See {@link ProgramExtension#answering}. */
  private static Goal answering(Goal goal, Program rules) {
    return renamed(goal, ProgramExtension.installed().answering(goal.relation(), rules));
  }

  private static Goal renamed(Goal goal, String name) {
    return name.equals(goal.relation()) ? goal : new Goal(name, goal.adornment(), goal.evidence());
  }

  /** What to tell the asker if the goal's relation exists but the call fits no mode; else null. */
  public @Nullable String modeRefusal(Goal goal, Program current) {
    Adornment call = goal.adornment();
    if (!(program.callable(goal.relation()) instanceof Relation relation)
        || relation.arity() != call.arity()) {
      return null;
    }
    Program strict = fits(goal, program) ? current : program;
    return fits(goal, strict) || !(strict.callable(goal.relation()) instanceof Relation restricted)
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
    if (body instanceof Plan known && known.goal().evidence() == evidence) {
      return known;
    }
    var context =
        new RuleCompiler.Context(scope, Plan.QUERY, new Plan.Source(0, true), evidence, false);
    Plan plan =
        anonymous(
            context, List.of(), evidence == Evidence.NONE ? alternatives(query) : asIs(query));
    body = plan;
    return plan;
  }

  /**
   * A body that only names a union of the query's rules is planned as those rules, so that their
   * rows need no table and their second calls can be continuations. A recursive one needs its
   * table.
   */
  private List<Alternative> alternatives(Query query) {
    if (query.body().size() == 1
        && query.body().getFirst() instanceof Literal.Atom atom
        && Scope.isLocal(atom)
        && atom.arguments().size() == query.columns().size()
        && scope.own(atom.relation()) instanceof Relation union
        && union.rules().size() > 1
        && query.relations().stream()
            .flatMap(relation -> relation.rules().stream())
            .flatMap(rule -> rule.body().stream())
            .noneMatch(
                each ->
                    each instanceof Literal.Atom used && used.relation().equals(union.name()))) {
      return union.rules().stream()
          .map(rule -> new Alternative(rule.head().arguments(), rule.body()))
          .toList();
    }
    return asIs(query);
  }

  private static List<Alternative> asIs(Query query) {
    return List.of(new Alternative(List.copyOf(query.columns()), query.body()));
  }

  /** A rule without a name, whose head is the inputs and then the outputs. */
  record Alternative(List<Term> head, List<Literal> body) {}

  /** Null if there is no such relation of that arity, or if the goal fits none of its modes. */
  public @Nullable Plan plan(Goal goal) {
    Plan known = plans.ifKept(goal);
    if (known != null) {
      return known;
    }
    Relation relation = scope.own(goal.relation());
    if (relation == null) {
      return planDerived(goal);
    }
    if (relation.arity() != goal.adornment().arity()
        || !relation.modes().accept(goal.adornment()::isGiven)) {
      return null;
    }
    return plans.get(goal, () -> compile(relation, goal));
  }

  private @Nullable Plan planDerived(Goal goal) {
    if ((goal.evidence() != Evidence.NONE
            && !ProgramExtension.installed().hasProof(goal.relation()))
        || !(ProgramExtension.installed().groupOf(program, goal.relation())
            instanceof ProgramExtension.Group derived)
        || program.callable(goal.relation()) == null) {
      return null;
    }
    Goal answering = answering(goal, program);
    if (!answering.equals(goal)) {
      return plan(answering);
    }
    if (!forDerived.containsKey(derived)) { // Making one spends fuel, so no lock may be held.
      forDerived.putIfAbsent(derived, new Planner(this, derived));
    }
    return requireNonNull(forDerived.get(derived)).plan(goal);
  }

  private Plan compile(Relation relation, Goal goal) {
    Fuel.spend((long) COLUMN_STEPS * relation.arity(), PLAN_BYTES);
    for (Rule rule : relation.rules()) {
      Fuel.spend(1L + rule.body().size(), 0); // Each is read, even if none is compiled.
    }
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
    boolean joinsCalls = false;
    if (isPlain && !freed.isEmpty()) {
      joinsCalls = relation.rules().stream().anyMatch(rule -> calls(rule) > 0);
      rules.add(new RuleCompiler(context, columns, adornment).generalized(head, freed));
    } else {
      if (relation.declaration() != null) {
        rules.add(
            new RuleCompiler(context, columns, adornment).facts(relation.declaration(), head));
      }
      Set<String> joined = joinedBeforeLeaving(relation);
      for (Rule rule : relation.rules()) {
        var ofRule = mayForward(rule, joined) ? context : context.withoutForwarding();
        for (var steps :
            RuleCompiler.compile(ofRule, rule.head().arguments(), adornment, rule.body())) {
          rules.add(steps);
          joinsCalls |= calls(rule) > (forwardsAway(rule, steps.getLast().step()) ? 1 : 0);
        }
      }
    }
    Plan.Steps tree = StepTree.of(rules, adornment.given());
    return new Plan(
        StepInterner.of(goal),
        context.source(),
        scope.isSelfContained(relation),
        scope.staysAtPeer(head),
        relation.export() instanceof Export.Public,
        joinsCalls,
        tree);
  }

  /** Only those that can reach another peer. Recursion within this one is nobody else's word. */
  private long calls(Rule rule) {
    return rule.body().stream().filter(literal -> !scope.staysAtPeer(literal)).count();
  }

  /** Whether the rule's last step is a tail call that can reach another peer. */
  private boolean forwardsAway(Rule rule, Step last) {
    return last instanceof Step.Forward(Target target)
        && !(target.peer().equals(Operand.Slot.SELF)
            && localCalls(rule).anyMatch(target.callee().goal().relation()::equals));
  }

  /** The relations of a body that need no other peer, but are not self-contained. */
  private Stream<String> localCalls(Rule rule) {
    return rule.body().stream()
        .filter(literal -> !scope.isSelfContained(literal) && scope.staysAtPeer(literal))
        .flatMap(Scope::atomsIn)
        .map(Literal.Atom::relation);
  }

  private Set<String> joinedBeforeLeaving(Relation relation) {
    return relation.rules().stream()
        .filter(rule -> calls(rule) > 0)
        .flatMap(this::localCalls)
        .collect(Collectors.toSet());
  }

  /**
   * In a closure across peers, one rule answers with a local step and another follows it. If the
   * first forwarded to that step, the two could not share it, nor send each row as one tuple.
   */
  private boolean mayForward(Rule rule, Set<String> joined) {
    return calls(rule) > 0 || localCalls(rule).noneMatch(joined::contains);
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

  /**
   * @param given how each of the inputs is given
   */
  static Plan anonymous(RuleCompiler.Context context, List<Byte> given, List<Alternative> rules) {
    return anonymous(
        context,
        given,
        rules.getFirst().head.size() - given.size(),
        rules.stream().allMatch(rule -> context.scope().isSelfContained(rule.body)),
        adornment ->
            rules.stream()
                .flatMap(
                    rule -> RuleCompiler.compile(context, rule.head, adornment, rule.body).stream())
                .toList());
  }

  static Plan anonymous(
      RuleCompiler.Context context,
      List<Byte> given,
      int outputs,
      boolean isSelfContained,
      Function<Adornment, List<List<StepTree.Placed>>> compiler) {
    Goal goal = anonymousGoal(context, given, outputs);
    return new Plan(
        goal,
        context.source(),
        isSelfContained,
        /* staysAtPeer= */ isSelfContained,
        false,
        !isSelfContained,
        StepTree.of(compiler.apply(goal.adornment()), given.size()));
  }

  static Goal anonymousGoal(RuleCompiler.Context context, List<Byte> given, int outputs) {
    var columns = new byte[given.size() + outputs];
    check(outputs <= Adornment.MOST_WANTED, "a plan with %s columns", outputs);
    Fuel.spend((long) COLUMN_STEPS * columns.length, PLAN_BYTES);
    for (int i = 0; i < columns.length; i++) {
      columns[i] = i < given.size() ? given.get(i) : (byte) (i - given.size());
    }
    return StepInterner.of(
        new Goal(context.relation(), new Adornment(columns), context.evidence()));
  }
}
