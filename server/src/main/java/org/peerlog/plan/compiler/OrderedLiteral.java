package org.peerlog.plan.compiler;

import java.util.List;
import org.peerlog.language.ast.Literal;

/**
 * A literal in its place in a body's order.
 *
 * @param variables each that it reads or binds, once
 */
record OrderedLiteral(Literal literal, List<String> variables, Role role) {
  enum Role {
    APPLY,
    /** Goes on only if the arithmetic of this {@code =} has a result, and binds nothing. */
    IF_COMPUTABLE,
    IF_NOT_COMPUTABLE
  }
}
