package org.peerlog.plan.compiler;

import java.util.Set;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Index;
import org.peerlog.language.ast.Literal;

/**
 * The index whose leading columns an atom binds most of, and how many that is. None means a scan.
 */
record IndexChoice(Index index, int keyWidth) {
  static IndexChoice best(Declaration declaration, Literal.Atom atom, Set<String> bound) {
    IndexChoice best = new IndexChoice(declaration.indexes().getFirst(), 0);
    for (Index index : declaration.indexes()) {
      int width =
          (int)
              index.columns().stream()
                  .takeWhile(column -> Variables.areBound(atom.arguments().get(column), bound))
                  .count();
      if (width > best.keyWidth) {
        best = new IndexChoice(index, width);
      }
    }
    return best;
  }

  boolean isScan() {
    return keyWidth == 0 && !index.columns().isEmpty();
  }
}
