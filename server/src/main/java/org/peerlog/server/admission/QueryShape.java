package org.peerlog.server.admission;

import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;

/** Tells apart queries that probably differ in cost, by the relations that they name. */
final class QueryShape {
  private QueryShape() {}

  static int of(Question question) {
    int shape = question.wantsProof() ? 1 : 0;
    for (Relation relation : question.query().relations()) {
      shape = 31 * shape + relation.name().hashCode();
    }
    for (Literal literal : question.query().body()) {
      shape = 31 * shape + (literal instanceof Literal.Atom atom ? atom.relation().hashCode() : 1);
    }
    return shape;
  }
}
