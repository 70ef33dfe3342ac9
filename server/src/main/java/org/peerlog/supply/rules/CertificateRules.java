package org.peerlog.supply.rules;

import java.util.List;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;

/**
 * Knows two usual kinds of a member's own rules for {@code certificate_of}, under which a part's
 * certificates still tell on which days it passes. So no auditor need ask about each day.
 */
final class CertificateRules {
  private static final String RELATION = "certificate_of";
  private static final int COLUMNS = 4;
  private static final int MOST_CERTIFIERS = 8;

  /** Another peer's relation. */
  record Certifier(Term peer, String relation) {}

  private CertificateRules() {}

  /** Those that are asked about every part, so that any audit of the peer needs them anyway. */
  static List<Certifier> certifiersOf(Program program) {
    if (!(program.relation(RELATION) instanceof Relation relation)) {
      return List.of();
    }
    return relation.rules().stream()
        .filter(
            rule ->
                isCertificate(rule.head())
                    && rule.head().arguments().getFirst() instanceof Term.Variable)
        .map(rule -> withoutLapse(rule).body().stream().filter(each -> !isListing(each)).toList())
        .<Certifier>mapMulti(
            (body, found) -> {
              if (body.size() == 1
                  && body.getFirst() instanceof Atom call
                  && call.peer() instanceof Term.Constant peer) {
                found.accept(new Certifier(peer, call.relation()));
              }
            })
        .distinct()
        .limit(MOST_CERTIFIERS)
        .toList();
  }

  /** Without a test that only drops a certificate once its own last day has passed. */
  static Rule withoutLapse(Rule rule) {
    if (!isCertificate(rule.head())
        || !(rule.head().arguments().getLast() instanceof Term.Variable until)) {
      return rule;
    }
    return new Rule(
        rule.head(), rule.body().stream().filter(each -> !isLapse(each, until)).toList());
  }

  private static boolean isLapse(Literal literal, Term.Variable until) {
    return literal instanceof Comparison(var operator, var left, var right, var _)
        && (operator == Comparison.Operator.AT_LEAST
            ? isUntilAndToday(left, right, until)
            : operator == Comparison.Operator.AT_MOST && isUntilAndToday(right, left, until));
  }

  private static boolean isUntilAndToday(
      Expression later, Expression earlier, Term.Variable until) {
    return earlier instanceof Term.Today
        && later instanceof Term.Variable given
        && given.name().equals(until.name());
  }

  private static boolean isCertificate(Atom head) {
    return head.relation().equals(RELATION) && head.arguments().size() == COLUMNS;
  }

  private static boolean isListing(Literal literal) {
    return literal instanceof Atom atom && atom.peer() == null && atom.relation().equals("part");
  }
}
