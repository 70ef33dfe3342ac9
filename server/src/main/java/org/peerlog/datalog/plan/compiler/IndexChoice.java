package org.peerlog.datalog.plan.compiler;

import java.util.Set;
import java.util.function.Predicate;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.memory.Fuel;

/**
 * The index whose leading columns an atom binds most of, and how many that is. None means a scan.
 * Of two that tie, it is one that allows a skip scan.
 */
record IndexChoice(Index index, int keyWidth) {
  static IndexChoice best(Declaration declaration, Literal.Atom atom, Set<String> bound) {
    IndexChoice best = new IndexChoice(declaration.indexes().getFirst(), 0);
    for (Index index : declaration.indexes()) {
      int width = 0;
      while (width < index.columns().size()
          && Variables.areBound(atom.arguments().get(index.columns().get(width)), bound)) {
        width++;
      }
      Fuel.spend(1L + width / 4, 0);
      var choice = new IndexChoice(index, width);
      if (width > best.keyWidth
          || (width == best.keyWidth
              && choice.allowsSkipScan(atom)
              && !best.allowsSkipScan(atom))) {
        best = choice;
      }
    }
    return best;
  }

  /** Whether the atom wants only the column that follows the key. */
  private boolean allowsSkipScan(Literal.Atom atom) {
    return keyWidth > 0
        && index.columns().stream()
            .skip(keyWidth + 1L)
            .allMatch(
                column ->
                    atom.arguments().get(column) instanceof Term.Variable each
                        && each.isAnonymous());
  }

  /** Whether the atom would be a lookup and not a scan, if these variables were bound. */
  static boolean exists(Declaration declaration, Literal.Atom atom, Predicate<String> isBound) {
    Fuel.spend(1L + declaration.indexes().size() / 4, 0);
    for (Index index : declaration.indexes()) {
      if (index.columns().isEmpty()
          || Variables.isBound(atom.arguments().get(index.columns().getFirst()), isBound)) {
        return true;
      }
    }
    return false;
  }
}
