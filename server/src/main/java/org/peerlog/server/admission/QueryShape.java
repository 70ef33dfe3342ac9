package org.peerlog.server.admission;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Term;

/**
 * Tells apart queries that probably differ in cost.
 *
 * @param relations a hash of those that it names
 * @param isLocal whether it surely needs no peer but the one where it is asked. No other node's
 *     load can then delay it.
 */
record QueryShape(int relations, boolean isLocal) {
  static QueryShape of(Question question) {
    int hash = question.wantsProof() ? 1 : 0;
    for (Relation relation : question.query().relations()) {
      hash = 31 * hash + relation.name().hashCode();
    }
    for (Literal literal : question.query().body()) {
      hash = 31 * hash + (literal instanceof Literal.Atom atom ? atom.relation().hashCode() : 1);
    }
    return new QueryShape(
        hash,
        question.readBy() instanceof Question.ReadBy read && isLocal(question, read.program()));
  }

  private static boolean isLocal(Question question, Program program) {
    var here = new Term.Constant(question.origin().name());
    var unread = new ArrayDeque<>(question.query().body());
    for (Relation relation : question.query().relations()) {
      relation.rules().forEach(rule -> unread.addAll(rule.body()));
    }
    Set<String> seen = new HashSet<>();
    while (unread.poll() instanceof Literal literal) {
      for (Literal.Atom atom : literal.atoms().toList()) {
        if (atom.peer() != null && !here.equals(atom.peer())) {
          return false;
        }
        if (seen.add(atom.relation())
            && program.relation(atom.relation()) instanceof Relation called) {
          called.rules().forEach(rule -> unread.addAll(rule.body()));
        }
      }
    }
    return true;
  }
}
