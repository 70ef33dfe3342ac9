package org.peerlog.datalog.language.check;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;

/**
 * A body's use of one of its own peer's relations.
 *
 * @param strict whether it is under a negation or an aggregate, and so must be complete first
 */
public record Use(Atom atom, boolean strict) {
  public static List<Use> in(List<Literal> body) {
    List<Use> uses = new ArrayList<>();
    collect(body, false, uses);
    return uses;
  }

  private static void collect(List<Literal> body, boolean strict, List<Use> uses) {
    for (Literal literal : body) {
      switch (literal) {
        case Atom atom -> {
          if (atom.peer() == null) {
            uses.add(new Use(atom, strict));
          }
        }
        case Literal.Negation(var atom) -> collect(List.of(atom), true, uses);
        case Literal.Aggregate aggregate -> collect(aggregate.body(), true, uses);
        case Literal.Comparison _ -> {}
      }
    }
  }
}
