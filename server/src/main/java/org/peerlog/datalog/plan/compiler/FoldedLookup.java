package org.peerlog.datalog.plan.compiler;

import java.util.Deque;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Term;

/**
 * A lookup whose comparisons include {@code Key = fold(Column)}, and which the store can narrow by
 * that key. The comparison still follows it, so no answer depends on the narrowing.
 */
record FoldedLookup(Index index, Term lead, Term key) {
  static @Nullable FoldedLookup of(
      Declaration declaration, Literal.Atom atom, Deque<OrderedLiteral> rest, Set<String> bound) {
    for (OrderedLiteral next : rest) {
      if (!(next.literal() instanceof Literal.Comparison test)) {
        break;
      }
      if (of(declaration, atom, test, bound) instanceof FoldedLookup folded) {
        return folded;
      }
    }
    return null;
  }

  private static @Nullable FoldedLookup of(
      Declaration declaration, Literal.Atom atom, Literal.Comparison test, Set<String> bound) {
    if (!(test.operator() == Literal.Comparison.Operator.EQUAL
        && test.left() instanceof Term key
        && Variables.areBound(key, bound)
        && test.right() instanceof Expression.Call call
        && call.function() == Expression.Function.FOLD
        && call.arguments().getFirst() instanceof Term.Variable text)) {
      return null;
    }
    for (Index index : declaration.indexes()) {
      int column = ProgramExtension.installed().foldedColumn(index);
      if (column >= 0
          && atom.arguments().get(column) instanceof Term.Variable its
          && its.name().equals(text.name())
          && atom.arguments().get(index.columns().getFirst()) instanceof Term lead
          && Variables.areBound(lead, bound)) {
        return new FoldedLookup(index.folding(column), lead, key);
      }
    }
    return null;
  }
}
