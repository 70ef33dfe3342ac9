package org.peerlog.datalog.plan;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.value.KeyedHash;
import org.peerlog.datalog.value.Value;

/** One thing to do with a frame. The frames that survive it go on to the next. */
public sealed interface Step {
  /** Joins with stored facts, or if negated, goes on only when there are none. */
  record Lookup(Index index, Operands key, Match match, boolean negated) implements Step {
    @Override
    public int hashCode() {
      return KeyedHash.ofParts(
          List.of(
              index.ordinal(),
              index.relation(),
              KeyedHash.ofParts(index.columns()),
              key,
              match,
              negated));
    }
  }

  record Test(Literal.Comparison.Operator operator, Operand left, Operand right) implements Step {
    public boolean holds(Value[] frame) {
      return Functions.compare(operator, valueOf(left, frame), valueOf(right, frame));
    }

    /** A call through the interface costs several times as much as these tests. */
    private static Value valueOf(Operand operand, Value[] frame) {
      if (operand instanceof Operand.Slot slot) {
        return frame[slot.index()];
      }
      return operand instanceof Operand.Constant constant ? constant.value() : operand.in(frame);
    }
  }

  /** A call of a relation that is only a list of constants. */
  record InList(Operands value, Set<Value> constants, boolean negated) implements Step {
    public boolean holds(Value[] frame) {
      return constants.contains(value.at(0, frame)) != negated;
    }
  }

  record Assign(int slot, Operand value) implements Step {}

  /**
   * Joins with a call's answers as they come.
   *
   * @param probes how many leading columns of an answer are already known, and so worth hashing
   * @param refinement the steps after the call that need only its answer. They are run once for
   *     each distinct answer, not once for each binding that reaches it; {@code match} then applies
   *     to what they give.
   */
  record Call(Target target, Match match, int probes, @Nullable Plan refinement) implements Step {}

  /**
   * A negation or an aggregate: decided only once the call is complete.
   *
   * @param fold null for a negation
   * @param slot where the aggregate's value goes
   * @param isTry whether the slot only gets 1 if the fold can be computed, and otherwise 0
   */
  record Await(Target target, Literal.Aggregate.@Nullable Fold fold, int slot, boolean isTry)
      implements Step {
    public Await(Target target, Literal.Aggregate.@Nullable Fold fold, int slot) {
      this(target, fold, slot, /* isTry= */ false);
    }
  }

  /** A tail call, whose answers are the head's: the callee is given our own return address. */
  record Forward(Target target) implements Step {}

  /**
   * Puts one step of a proof in a slot.
   *
   * @param reveals the relations that it tells something about
   * @param revealsOthers whether some of those may be another peer's
   * @param rule null unless it has several premises. The body begins with those, in their order.
   */
  record Cite(
      int slot,
      Proof.By by,
      Operand peer,
      String relation,
      List<Optional<Operand>> arguments,
      List<Operand> premises,
      List<String> reveals,
      boolean revealsOthers,
      @Nullable Rule rule)
      implements Step {
    @Override
    public int hashCode() {
      return KeyedHash.ofParts(
          List.of(
              slot,
              by,
              peer,
              relation,
              KeyedHash.ofParts(arguments),
              KeyedHash.ofParts(premises),
              KeyedHash.ofParts(reveals),
              rule == null
                  ? 0
                  : KeyedHash.ofParts(
                      rule.body().stream()
                          .flatMap(Literal::atoms)
                          .map(Literal.Atom::span)
                          .toList())));
    }
  }

  record Emit(Operands answer) implements Step {}

  /** All that the step reads. */
  default Stream<Operand> operands() {
    return switch (this) {
      case Lookup lookup -> lookup.match().operands();
      case Test test -> Stream.of(test.left(), test.right());
      case InList among -> among.value().stream();
      case Assign assign -> Stream.of(assign.value());
      case Call call -> Stream.concat(call.target().arguments().stream(), call.match().operands());
      case Await await -> await.target().arguments().stream();
      case Forward forward -> forward.target().arguments().stream();
      case Cite cite ->
          Stream.of(
                  Stream.of(Operand.Slot.SELF, cite.peer()),
                  cite.arguments().stream().flatMap(Optional::stream),
                  cite.premises().stream())
              .flatMap(each -> each);
      case Emit emit -> emit.answer().stream();
    };
  }
}
