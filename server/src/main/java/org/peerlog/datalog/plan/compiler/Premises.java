package org.peerlog.datalog.plan.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.proof.Proof;

/**
 * The steps that build one rule's proof as its body is evaluated. Where no proof is wanted, there
 * are none.
 */
final class Premises {
  private final Slots slots;
  private final Consumer<Step> steps;
  private final boolean wanted;
  private final List<Term> proofs = new ArrayList<>();

  /** What each of the proofs is of. */
  private final List<Literal> proved = new ArrayList<>();

  Premises(Evidence evidence, Slots slots, Consumer<Step> steps) {
    this.wanted = evidence != Evidence.NONE;
    this.slots = slots;
    this.steps = steps;
  }

  /** The extra column that a call's answers have, if any. */
  List<Term> ofCall(Literal.Atom atom) {
    proved.add(atom);
    return wanted ? List.of(fresh()) : List.of();
  }

  void fact(Literal.Atom atom) {
    proved.add(atom);
    cite(Proof.By.FACT, atom, List.of(atom), List.of(), null);
  }

  void absence(Literal.Atom atom) {
    proved.add(new Literal.Negation(atom));
    cite(Proof.By.ABSENCE, atom, List.of(atom), List.of(), null);
  }

  void aggregate(Literal.Aggregate aggregate) {
    var claim =
        new Literal.Atom(
            aggregate.fold().name().toLowerCase(Locale.ROOT),
            null,
            List.of(aggregate.result()),
            aggregate.span());
    proved.add(aggregate);
    cite(Proof.By.AGGREGATE, claim, aggregate.atoms().toList(), List.of(), null);
  }

  /** Concludes the head from all premises so far. */
  void conclude(Proof.By by, Literal.Atom head, List<OrderedLiteral> body) {
    if (!wanted) {
      return;
    }
    Stream<Literal> comparisons =
        body.stream().map(OrderedLiteral::literal).filter(Literal.Comparison.class::isInstance);
    var rule = new Rule(head, Stream.concat(proved.stream(), comparisons).toList());
    List<Operand> premises = proofs.stream().map(slots::operand).toList();
    cite(by, head, List.of(head), premises, premises.size() > 1 ? rule : null);
  }

  /** The extra column of an answer, if any. */
  List<Term> last() {
    return wanted ? List.of(proofs.getLast()) : List.of();
  }

  private void cite(
      Proof.By by,
      Literal.Atom claim,
      List<Literal.Atom> reveals,
      List<Operand> premises,
      @Nullable Rule rule) {
    if (!wanted) {
      return;
    }
    List<Optional<Operand>> arguments =
        claim.arguments().stream()
            .map(
                term ->
                    by == Proof.By.ABSENCE
                            && term instanceof Term.Variable variable
                            && variable.isAnonymous()
                        ? Optional.<Operand>empty()
                        : Optional.of(slots.operand(term)))
            .toList();
    Operand.Slot slot = slots.allocate(false);
    slots.bind(fresh(), slot);
    steps.accept(
        new Step.Cite(
            slot.index(),
            by,
            slots.peerOf(claim),
            claim.relation(),
            arguments,
            premises,
            reveals.stream().map(Literal.Atom::relation).toList(),
            !reveals.stream().allMatch(Scope::isLocal),
            rule));
  }

  private Term.Variable fresh() {
    var variable = new Term.Variable("proof#" + proofs.size(), Planner.NOWHERE);
    proofs.add(variable);
    return variable;
  }
}
