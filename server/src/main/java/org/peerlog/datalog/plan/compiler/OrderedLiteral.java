package org.peerlog.datalog.plan.compiler;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Literal;

/**
 * A literal in its place in a body's order.
 *
 * @param variables each that it reads or binds, once. A try reads those that its remainder needs.
 * @param ifItFails null unless the literal is only tried here, and so binds nothing
 */
record OrderedLiteral(Literal literal, List<String> variables, @Nullable Remainder ifItFails) {
  Stream<Literal> mayRun() {
    return ifItFails == null ? Stream.of(literal) : ifItFails.literals.stream();
  }

  /**
   * What is left of a body, in written order.
   *
   * @param failed the places of those literals whose arithmetic is known to fail
   */
  record Remainder(List<Literal> literals, List<Integer> failed) {
    Remainder(List<Literal> body) {
      this(body, List.of());
    }
  }
}
