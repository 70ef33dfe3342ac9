package org.peerlog.plan.compiler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Term;
import org.peerlog.memory.Fuel;
import org.peerlog.plan.Adornment;
import org.peerlog.plan.Callee;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.plan.LocalGoal;
import org.peerlog.plan.Operand;
import org.peerlog.plan.Operands;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.plan.Target;
import org.peerlog.proof.Proof;
import org.peerlog.value.Value;

/** Turns one rule, under one adornment of its head, into steps. */
final class RuleCompiler {
  /** The fuel for a step or a rule's head, and for each of a step's operands. */
  private static final long STEP_STEPS = 10;

  private static final long STEP_BYTES = 320;
  private static final long OPERAND_BYTES = 40;

  private final Context context;
  private final Slots slots = new Slots();
  private final List<StepTree.Placed> steps = new ArrayList<>();
  private final Premises premises;
  private final Literal.Atom conclusion;
  private final List<Term> answer;
  private final Deque<Literal> rest = new ArrayDeque<>();
  private int slotsPlaced;

  /**
   * @param mayForward whether the goal's callers have a return address to pass on
   */
  record Context(
      Scope scope, String relation, Plan.Source source, Evidence evidence, boolean mayForward) {}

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

  /** The ordinary case: the body in its best order. */
  List<StepTree.Placed> body(List<Literal> body) {
    rest.addAll(BodyOrder.of(context.scope(), body, slots.bound()));
    while (!rest.isEmpty()) {
      switch (rest.removeFirst()) {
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
        context.relation().equals(Plan.QUERY) ? Proof.By.QUERY : Proof.By.RULE, conclusion);
    return emit();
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
    List<Operand> key =
        choice.index().columns().stream()
            .limit(choice.keyWidth())
            .map(column -> slots.operand(atom.arguments().get(column)))
            .toList();
    add(new Step.Lookup(choice.index(), new Operands(key), slots.match(atom.arguments()), negated));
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
   * not wait for a peer that has nothing to do with it. The forms rely on that.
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
    Plan body =
        inline(
            context.source().braces(),
            aggregate.groups(),
            groups.stream().map(this::given).toList(),
            aggregate.terms(),
            aggregate.body());
    return target(
        new Callee.Inline(body),
        groups,
        Operand.Slot.SELF,
        body.isSelfContained() ? new LocalGoal(body.goal(), _ -> body) : null);
  }

  private void call(Literal.Atom atom) {
    List<String> needed = Stream.concat(neededLater(), Variables.in(atom)).toList();
    Fuel.spend(needed.size() * (1L + atom.arguments().size() / 16), 0);
    List<Integer> wanted =
        IntStream.range(0, atom.arguments().size())
            .filter(
                i ->
                    atom.arguments().get(i) instanceof Term.Variable variable
                        && !slots.isBound(variable)
                        && Collections.frequency(needed, variable.name()) > 1)
            .boxed()
            .toList();
    Target target = target(atom, wanted, Set.of(), context.evidence());
    List<Term> columns = wanted.stream().map(atom.arguments()::get).toList();
    Map<String, Term> found = new LinkedHashMap<>();
    columns.forEach(term -> Variables.in(term).forEach(name -> found.put(name, term)));
    boolean refines =
        context.evidence() == Evidence.NONE
            && target.traced()
            && !columns.isEmpty()
            && !context.scope().isSelfContained(atom);
    List<Literal> refinement = refines ? takeWhatNeedsOnly(found) : List.of();
    if (refinement.isEmpty()) {
      add(
          new Step.Call(
              target,
              slots.match(Stream.concat(columns.stream(), premises.ofCall().stream()).toList()),
              0,
              null));
    } else {
      found.keySet().retainAll(neededLater().toList());
      List<Term> kept = List.copyOf(found.values());
      Plan plan =
          inline(
              context.source(),
              columns,
              Collections.nCopies(columns.size(), Adornment.BOUND),
              kept,
              refinement);
      add(new Step.Call(target, slots.match(kept), 0, plan));
    }
  }

  /**
   * Takes the next literals that need nothing bound before the call, and adds what they bind to
   * {@code found}. A tail call is better left to be forwarded.
   */
  private List<Literal> takeWhatNeedsOnly(Map<String, Term> found) {
    List<Literal> taken = new ArrayList<>();
    while (!rest.isEmpty() && Variables.in(rest.getFirst()).noneMatch(slots.bound()::contains)) {
      Set<String> bound = new HashSet<>(slots.bound());
      bound.addAll(found.keySet());
      Fuel.spend(bound.size(), 0);
      if (found.size()
              + Variables.in(rest.getFirst())
                  .distinct()
                  .filter(name -> !found.containsKey(name))
                  .count()
          > Adornment.MOST_WANTED) {
        break; // They would all be columns of the refinement's answer.
      }
      if (rest.size() == 1
          && rest.getFirst() instanceof Literal.Atom last
          && isTailCall(last, bound)) {
        break;
      }
      Literal literal = rest.removeFirst();
      Variables.in(literal)
          .forEach(name -> found.putIfAbsent(name, new Term.Variable(name, Planner.NOWHERE)));
      taken.add(literal);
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

  /** A proof shows the whole head, even the columns that the caller ignores. */
  private Stream<String> neededLater() {
    List<Term> shown = context.evidence() == Evidence.NONE ? answer : conclusion.arguments();
    return Stream.concat(rest.stream().flatMap(Variables::in), Variables.in(shown));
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

  private Plan inline(
      Plan.Source source,
      List<? extends Term> inputs,
      List<Byte> given,
      List<Term> outputs,
      List<Literal> body) {
    return Planner.anonymous(
        new Context(context.scope(), context.relation(), source, Evidence.NONE, true),
        given,
        List.of(
            new Planner.Alternative(
                Stream.concat(inputs.stream(), outputs.stream()).toList(), body)));
  }

  private void add(Step step) {
    long operands = step.operands().count();
    Fuel.spend(STEP_STEPS + operands, STEP_BYTES + OPERAND_BYTES * operands);
    steps.add(new StepTree.Placed(StepInterner.step(step), slotsPlaced, slots.count()));
    slotsPlaced = slots.count();
  }
}
