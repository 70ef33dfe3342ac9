package org.peerlog.datalog.plan.compiler;

import java.util.Set;
import java.util.function.Predicate;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.memory.Fuel;

/**
 * The index whose leading columns an atom binds most of, and how many that is. None means a scan.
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
      if (width > best.keyWidth) {
        best = new IndexChoice(index, width);
      }
    }
    return best;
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
