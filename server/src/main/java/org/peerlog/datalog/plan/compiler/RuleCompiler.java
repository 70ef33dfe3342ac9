package org.peerlog.datalog.plan.compiler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.LocalGoal;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.plan.compiler.OrderedLiteral.Remainder;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.value.Value;

/** Turns one rule, under one adornment of its head, into steps. */
final class RuleCompiler {
  /** The fuel for a step or a rule's head, and for each of a step's operands. */
  private static final long STEP_STEPS = 10;

  private static final long STEP_BYTES = 320;
  private static final long OPERAND_BYTES = 40;

  /** Each refinement reads the rest of the body again, so they nest only this deeply. */
  private static final int MOST_REFINEMENTS = 8;

  private static final Operand YES = new Operand.Constant(Value.of(1));

  private final Context context;
  private final Slots slots = new Slots();
  private final List<StepTree.Placed> steps = new ArrayList<>();
  private final List<List<StepTree.Placed>> forks = new ArrayList<>();
  private final Premises premises;
  private final Literal.Atom conclusion;
  private final List<Term> answer;
  private final Deque<OrderedLiteral> rest = new ArrayDeque<>();

  /** For each variable, how many of the rest's literals, and of the head's columns, have it. */
  private final Map<String, Integer> laterUses = new HashMap<>();

  private int refinementDepth;
  private int slotsPlaced;

  /**
   * @param mayForward whether the goal's callers have a return address to pass on
   * @param seeksFailure whether the body is to have an answer where its arithmetic fails, and not
   *     where it holds. That is how an aggregate is tried.
   */
  record Context(
      Scope scope,
      String relation,
      Plan.Source source,
      Evidence evidence,
      boolean mayForward,
      boolean seeksFailure) {
    Context(
        Scope scope, String relation, Plan.Source source, Evidence evidence, boolean mayForward) {
      this(scope, relation, source, evidence, mayForward, /* seeksFailure= */ false);
    }

    Context withoutForwarding() {
      return new Context(scope, relation, source, evidence, /* mayForward= */ false, seeksFailure);
    }
  }

  /** Starts with the steps that match the binding against the head. */
  RuleCompiler(Context context, List<? extends Term> head, Adornment adornment) {
    Fuel.spend(STEP_STEPS + head.size(), 0);
    this.context = context;
    premises = new Premises(context.evidence(), slots, this::add);
    conclusion = new Literal.Atom(context.relation(), null, List.copyOf(head), Planner.NOWHERE);
    var wanted = new Term[adornment.wanted()];
    Map<Operand, Term> given = new LinkedHashMap<>();
    for (int i = 0; i < head.size(); i++) {
      if (adornment.isGiven(i)) {
        given.put(slots.allocate(adornment.column(i) == Adornment.FIXED), head.get(i));
      } else if (adornment.column(i) != Adornment.IGNORED) {
        wanted[adornment.column(i)] = head.get(i);
      }
    }
    answer = List.of(wanted);
    slotsPlaced = slots.count();
    given.forEach((slot, term) -> unify(term, slot));
  }

  /** The ordinary case: the body's steps, and those that leave it where a try fails. */
  static List<List<StepTree.Placed>> compile(
      Context context, List<? extends Term> head, Adornment adornment, List<Literal> body) {
    return compile(context, head, adornment, new Remainder(body));
  }

  private static List<List<StepTree.Placed>> compile(
      Context context, List<? extends Term> head, Adornment adornment, Remainder body) {
    Set<String> given =
        IntStream.range(0, head.size())
            .filter(adornment::isGiven)
            .boxed()
            .flatMap(column -> Variables.in(head.get(column)))
            .collect(Collectors.toSet());
    return new RuleCompiler(context, head, adornment)
        .ways(BodyOrder.of(context.scope(), body, given));
  }

  private List<List<StepTree.Placed>> ways(List<OrderedLiteral> order) {
    List<StepTree.Placed> usual = body(order);
    return context.seeksFailure()
        ? forks
        : Stream.concat(Stream.of(usual), forks.stream()).toList();
  }

  private List<StepTree.Placed> body(List<OrderedLiteral> order) {
    rest.addAll(order);
    order.forEach(each -> countUses(each.variables(), 1));
    // A proof shows the whole head, even the columns that the caller ignores.
    countUses(
        Variables.in(context.evidence() == Evidence.NONE ? answer : conclusion.arguments())
            .toList(),
        1);
    while (!rest.isEmpty()) {
      OrderedLiteral next = takeNext();
      if (next.ifItFails() instanceof Remainder remainder) {
        forkIfItFails(next.literal(), List.of(callOf(remainder, next.variables())));
        continue;
      }
      if (context.seeksFailure() && WaitingLiteral.hasArithmetic(next.literal())) {
        forkIfItFails(next.literal(), List.of());
      }
      switch (next.literal()) {
        case Literal.Atom atom when context.scope().stored(atom) instanceof Declaration stored ->
            lookup(stored, atom, false);
        case Literal.Atom atom when among(atom, false) instanceof Step step -> add(step);
        case Literal.Atom atom when rest.isEmpty() && isTailCall(atom, slots.bound()) -> {
          add(new Step.Forward(target(atom, placesIn(atom, answer), Set.of(), Evidence.NONE)));
          return steps;
        }
        case Literal.Atom atom -> call(unfolded(atom));
        case Literal.Negation(var atom)
            when context.scope().stored(atom) instanceof Declaration stored ->
            lookup(stored, atom, true);
        case Literal.Negation(var atom) when among(atom, true) instanceof Step step -> add(step);
        case Literal.Negation(var atom) -> {
          add(new Step.Await(target(unfolded(atom), List.of(), Set.of(), Evidence.NONE), null, 0));
          premises.absence(atom);
        }
        case Literal.Comparison comparison -> compare(comparison);
        case Literal.Aggregate aggregate -> aggregate(aggregate);
      }
    }
    premises.conclude(
        context.relation().equals(Plan.QUERY) ? Proof.By.QUERY : Proof.By.RULE, conclusion, order);
    return emit();
  }

  private OrderedLiteral takeNext() {
    OrderedLiteral next = rest.removeFirst();
    countUses(next.variables(), -1);
    return next;
  }

  private void countUses(List<String> variables, int change) {
    Fuel.spend(1L + variables.size() / 2, 0);
    variables.forEach(name -> laterUses.merge(name, change, Integer::sum));
  }

  private boolean isNeededLater(String variable) {
    return laterUses.getOrDefault(variable, 0) > 0;
  }

  /** A frame for which the literal's arithmetic fails takes these steps, and not the body's. */
  private void forkIfItFails(Literal literal, List<Step> otherwise) {
    if (literal instanceof Literal.Comparison comparison) {
      forkUnless(
          new Operand.Arithmetic(
              Expression.Operator.MULTIPLY,
              isComputable(comparison.left()),
              isComputable(comparison.right())),
          otherwise);
      return;
    }
    var aggregate = (Literal.Aggregate) literal;
    if (aggregate.body().stream().anyMatch(WaitingLiteral::hasArithmetic)) {
      Target failure = failureIn(aggregate);
      fork(
          new Step.Call(failure, slots.match(List.of()), 0, null),
          otherwise,
          new Step.Await(failure, null, 0));
    }
    if (aggregate.fold() == Literal.Aggregate.Fold.SUM) {
      Target terms = braces(aggregate);
      Operand.Slot addsUp = slots.allocate(false);
      add(new Step.Await(terms, aggregate.fold(), addsUp.index(), /* isTry= */ true));
      forkUnless(addsUp, otherwise);
    }
  }

  private void forkUnless(Operand isComputable, List<Step> otherwise) {
    fork(
        new Step.Test(Literal.Comparison.Operator.NOT_EQUAL, isComputable, YES),
        otherwise,
        new Step.Test(Literal.Comparison.Operator.EQUAL, isComputable, YES));
  }

  private void fork(Step fails, List<Step> otherwise, Step succeeds) {
    int shared = steps.size();
    int slotsShared = slotsPlaced;
    Fuel.spend(shared / 4, (long) Integer.BYTES * shared);
    add(fails);
    otherwise.forEach(this::add);
    if (context.seeksFailure()) {
      add(new Step.Emit(new Operands(List.of())));
    }
    forks.add(List.copyOf(steps));
    steps.subList(shared, steps.size()).clear();
    slotsPlaced = slotsShared;
    add(succeeds);
  }

  private Operand isComputable(Expression side) {
    return side instanceof Term ? YES : new Operand.IsComputable(slots.operand(side));
  }

  /** A call that has an answer if any arithmetic in the aggregate's braces fails. */
  private Target failureIn(Literal.Aggregate aggregate) {
    List<Operand> groups = aggregate.groups().stream().map(slots::operand).toList();
    Plan plan =
        withoutColumns(
            inner(context.source().braces(), /* seeksFailure= */ true),
            aggregate.groups(),
            groups.stream().map(this::given).toList(),
            new Remainder(aggregate.body()));
    return inline(plan, groups);
  }

  /** It is given {@code self} too, since a plan with no binding would pass for a query's body. */
  private Step callOf(Remainder remainder, List<String> inputs) {
    List<Term> head = new ArrayList<>(List.of(new Term.Self()));
    inputs.forEach(name -> head.add(new Term.Variable(name, Planner.NOWHERE)));
    List<Operand> binding = head.stream().map(slots::operand).toList();
    List<Byte> given = binding.stream().map(this::given).toList();
    Context inner = inner(context.source(), context.seeksFailure());
    var callee =
        new Callee.Deferred(
            Planner.anonymousGoal(inner, given, 0),
            () -> withoutColumns(inner, head, given, remainder));
    return new Step.Call(
        target(callee, binding, Operand.Slot.SELF, null), slots.match(List.of()), 0, null);
  }

  /** A plan that only has an answer, or has none. */
  private static Plan withoutColumns(
      Context context, List<? extends Term> head, List<Byte> given, Remainder body) {
    return Planner.anonymous(
        context,
        given,
        0,
        context.scope().isSelfContained(body.literals()),
        adornment -> compile(context, head, adornment, body));
  }

  /** The head's own stored facts. */
  List<StepTree.Placed> facts(Declaration declaration, Literal.Atom head) {
    lookup(declaration, head, false);
    return emit();
  }

  /** The head's own answers, asked for with some given columns left free and then filtered. */
  List<StepTree.Placed> generalized(Literal.Atom head, NavigableSet<Integer> freed) {
    List<Integer> wanted = new ArrayList<>(freed);
    answer.forEach(term -> wanted.add(head.arguments().indexOf(term)));
    Target target = target(head, wanted, freed, Evidence.NONE);
    add(
        new Step.Call(
            target,
            slots.match(wanted.stream().map(head.arguments()::get).toList()),
            freed.size(),
            null));
    return emit();
  }

  private List<StepTree.Placed> emit() {
    add(
        new Step.Emit(
            new Operands(
                Stream.concat(answer.stream(), premises.last().stream())
                    .map(slots::operand)
                    .toList())));
    return steps;
  }

  /** The test that takes the place of the atom's call, if there is one. */
  private @Nullable Step among(Literal.Atom atom, boolean negated) {
    return context.evidence() == Evidence.NONE
            && context.scope().list(atom) instanceof Set<Value> constants
            && atom.arguments().getFirst() instanceof Term term
            && slots.isBound(term)
        ? new Step.InList(new Operands(List.of(slots.operand(term))), constants, negated)
        : null;
  }

  /** A proof follows the rules as they are written. */
  private Literal.Atom unfolded(Literal.Atom atom) {
    return context.evidence() == Evidence.NONE
        ? Aliases.unfold(atom, context.scope(), slots.bound())
        : atom;
  }

  private void lookup(Declaration declaration, Literal.Atom atom, boolean negated) {
    IndexChoice choice = IndexChoice.best(declaration, atom, slots.bound());
    Index index = choice.index();
    Stream<Term> terms =
        index.columns().stream().limit(choice.keyWidth()).map(atom.arguments()::get);
    if (!negated
        && FoldedLookup.of(declaration, atom, rest, slots.bound()) instanceof FoldedLookup folded) {
      index = folded.index();
      terms = Stream.of(folded.lead(), folded.key());
    }
    var key = new Operands(terms.map(slots::operand).toList());
    add(new Step.Lookup(index, key, slots.match(atom.arguments()), negated));
    if (negated) {
      premises.absence(atom);
    } else {
      premises.fact(atom);
    }
  }

  private void compare(Literal.Comparison comparison) {
    if (!slots.isBound(comparison.left())) {
      assign((Term) comparison.left(), slots.operand(comparison.right()));
    } else if (!slots.isBound(comparison.right())) {
      assign((Term) comparison.right(), slots.operand(comparison.left()));
    } else {
      add(
          new Step.Test(
              comparison.operator(),
              slots.operand(comparison.left()),
              slots.operand(comparison.right())));
    }
  }

  private void assign(Term variable, Operand value) {
    if (value instanceof Operand.Arithmetic || value instanceof Operand.Call) {
      Operand.Slot slot = slots.allocate(false);
      add(new Step.Assign(slot.index(), value));
      unify(variable, slot);
    } else {
      unify(variable, value);
    }
  }

  private void unify(Term term, Operand value) {
    if (term instanceof Term.Variable variable && !slots.isBound(variable)) {
      slots.bind(variable, value);
    } else {
      add(new Step.Test(Literal.Comparison.Operator.EQUAL, value, slots.operand(term)));
    }
  }

  private void aggregate(Literal.Aggregate aggregate) {
    Target target = directCount(aggregate) instanceof Target direct ? direct : braces(aggregate);
    Operand.Slot result = slots.allocate(false);
    add(new Step.Await(target, aggregate.fold(), result.index()));
    unify(aggregate.result(), result);
    premises.aggregate(aggregate);
  }

  /**
   * The call for a count of one remote atom's answers, or null if the aggregate is anything else.
   * The callee can then say that it has finished, as it does for a negation, and so the count does
   * not wait for a peer that has nothing to do with it. Applications rely on that.
   */
  private @Nullable Target directCount(Literal.Aggregate aggregate) {
    if (aggregate.fold() != Literal.Aggregate.Fold.COUNT
        || aggregate.body().size() != 1
        || !(aggregate.body().getFirst() instanceof Literal.Atom atom)
        || !(atom.peer() instanceof Term.Variable peer && slots.isBound(peer))
        || Scope.isLocal(atom)) {
      return null;
    }
    List<String> groups = Variables.in(aggregate.groups()).toList();
    List<String> local = Variables.in(atom).filter(name -> !groups.contains(name)).toList();
    List<String> counted = Variables.in(aggregate.terms()).distinct().toList();
    if (counted.size() != aggregate.terms().size()
        || counted.size() > Adornment.MOST_WANTED
        || !local.containsAll(counted)
        || Set.copyOf(local).size() != local.size()
        || local.stream().anyMatch(slots.bound()::contains)) {
      return null;
    }
    return target(atom, placesIn(atom, aggregate.terms()), Set.of(), Evidence.NONE);
  }

  private Target braces(Literal.Aggregate aggregate) {
    List<Operand> groups = aggregate.groups().stream().map(slots::operand).toList();
    List<Term> head =
        Stream.<Term>concat(aggregate.groups().stream(), aggregate.terms().stream()).toList();
    Plan body =
        Planner.anonymous(
            inner(context.source().braces()),
            groups.stream().map(this::given).toList(),
            List.of(new Planner.Alternative(head, aggregate.body())));
    return inline(body, groups);
  }

  private Target inline(Plan body, List<Operand> binding) {
    return target(
        new Callee.Inline(body),
        binding,
        Operand.Slot.SELF,
        body.isSelfContained() ? new LocalGoal(body.goal(), _ -> body) : null);
  }

  private void call(Literal.Atom atom) {
    List<String> own = Variables.in(atom).toList();
    Fuel.spend(own.size() * (4L + own.size() / 16), 0);
    List<Integer> wanted =
        IntStream.range(0, atom.arguments().size())
            .filter(
                i ->
                    atom.arguments().get(i) instanceof Term.Variable variable
                        && !slots.isBound(variable)
                        && (isNeededLater(variable.name())
                            || Collections.frequency(own, variable.name()) > 1))
            .boxed()
            .toList();
    Target target = target(atom, wanted, Set.of(), context.evidence());
    List<Term> columns = wanted.stream().map(atom.arguments()::get).toList();
    Map<String, Term> found = new LinkedHashMap<>();
    columns.forEach(term -> Variables.in(term).forEach(name -> found.put(name, term)));
    boolean refines =
        context.evidence() == Evidence.NONE
            && !context.seeksFailure()
            && refinementDepth < MOST_REFINEMENTS
            && target.traced()
            && !columns.isEmpty()
            && !context.scope().isSelfContained(atom);
    List<OrderedLiteral> refinement = refines ? takeWhatNeedsOnly(found) : List.of();
    if (refinement.isEmpty()) {
      add(
          new Step.Call(
              target,
              slots.match(Stream.concat(columns.stream(), premises.ofCall(atom).stream()).toList()),
              0,
              null));
    } else {
      found.keySet().removeIf(name -> !isNeededLater(name));
      List<Term> kept = List.copyOf(found.values());
      add(new Step.Call(target, slots.match(kept), 0, refinement(columns, kept, refinement)));
    }
  }

  /** Its literals keep their order, since only the whole body says which guards which. */
  private Plan refinement(List<Term> inputs, List<Term> outputs, List<OrderedLiteral> order) {
    Context inner = inner(context.source());
    return Planner.anonymous(
        inner,
        Collections.nCopies(inputs.size(), Adornment.BOUND),
        outputs.size(),
        context.scope().isSelfContained(order.stream().flatMap(OrderedLiteral::mayRun).toList()),
        adornment -> {
          List<Term> head = Stream.concat(inputs.stream(), outputs.stream()).toList();
          var compiler = new RuleCompiler(inner, head, adornment);
          compiler.refinementDepth = refinementDepth + 1;
          return compiler.ways(order);
        });
  }

  /**
   * Takes the next literals that need nothing bound before the call, and adds what they bind to
   * {@code found}. A tail call is better left to be forwarded.
   */
  private List<OrderedLiteral> takeWhatNeedsOnly(Map<String, Term> found) {
    List<OrderedLiteral> taken = new ArrayList<>();
    while (rest.peekFirst() instanceof OrderedLiteral next
        && next.variables().stream().noneMatch(slots.bound()::contains)) {
      long added = next.variables().stream().filter(name -> !found.containsKey(name)).count();
      if (found.size() + added > Adornment.MOST_WANTED) {
        break; // They would all be columns of the refinement's answer.
      }
      // It has none of the variables that were bound before the call.
      if (rest.size() == 1
          && next.literal() instanceof Literal.Atom last
          && isTailCall(last, found.keySet())) {
        break;
      }
      taken.add(takeNext());
      next.variables()
          .forEach(name -> found.putIfAbsent(name, new Term.Variable(name, Planner.NOWHERE)));
    }
    return taken;
  }

  /**
   * Whether the atom's answers, as they are, are the head's. A call with every column given is not
   * counted: it has at most one answer, so a table serves any number of callers at no more cost.
   */
  private boolean isTailCall(Literal.Atom atom, Set<String> bound) {
    List<String> free = Variables.in(atom).filter(name -> !bound.contains(name)).toList();
    Set<String> wanted = Variables.in(answer).collect(Collectors.toSet());
    return context.mayForward()
        && !context.scope().isSelfContained(atom)
        && !answer.isEmpty()
        && wanted.size() == answer.size()
        && free.containsAll(wanted)
        && Set.copyOf(free).size() == free.size();
  }

  private static List<Integer> placesIn(Literal.Atom atom, List<Term> variables) {
    List<String> names =
        atom.arguments().stream()
            .map(term -> term instanceof Term.Variable variable ? variable.name() : "")
            .toList();
    return Variables.in(variables).map(names::indexOf).toList();
  }

  /**
   * A call that wants these columns back, in this order, and gives all that is bound and not {@code
   * withheld}.
   */
  private Target target(
      Literal.Atom atom, List<Integer> wanted, Set<Integer> withheld, Evidence evidence) {
    var columns = new byte[atom.arguments().size()];
    List<Operand> binding = new ArrayList<>();
    for (int i = 0; i < columns.length; i++) {
      if (slots.isBound(atom.arguments().get(i)) && !withheld.contains(i)) {
        binding.add(slots.operand(atom.arguments().get(i)));
        columns[i] = given(binding.getLast());
      } else {
        columns[i] = wanted.contains(i) ? (byte) wanted.indexOf(i) : Adornment.IGNORED;
      }
    }
    var goal = StepInterner.of(new Goal(atom.relation(), new Adornment(columns), evidence));
    boolean isOfQuery =
        context.source().isQueryText()
            && Scope.isLocal(atom)
            && context.scope().own(atom.relation()) != null;
    return target(
        isOfQuery ? new Callee.OfQuery(goal) : new Callee.Named(goal),
        binding,
        slots.peerOf(atom),
        context.scope().localGoal(atom, goal));
  }

  private Target target(
      Callee callee, List<Operand> binding, Operand peer, @Nullable LocalGoal local) {
    List<Operand> arguments = Stream.concat(binding.stream(), Stream.of(peer)).toList();
    return new Target(
        callee,
        StepInterner.of(new Operands(arguments)),
        !arguments.stream().allMatch(slots::isFixed),
        local);
  }

  private byte given(Operand operand) {
    return slots.isFixed(operand) ? Adornment.FIXED : Adornment.BOUND;
  }

  private Context inner(Plan.Source source) {
    return inner(source, /* seeksFailure= */ false);
  }

  private Context inner(Plan.Source source, boolean seeksFailure) {
    return new Context(
        context.scope(), context.relation(), source, Evidence.NONE, true, seeksFailure);
  }

  private void add(Step step) {
    long operands = step.operands().count();
    Fuel.spend(STEP_STEPS + operands, STEP_BYTES + OPERAND_BYTES * operands);
    steps.add(new StepTree.Placed(StepInterner.step(step), slotsPlaced, slots.count()));
    slotsPlaced = slots.count();
  }
}
