package org.peerlog.datalog.proof;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.proof.Proof.By;
import org.peerlog.datalog.proof.Proof.Claim;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * A query that asks many claims at once, each of its own peer. It has a row for each that is true.
 *
 * <pre>
 * claim(0, b, 1, 2).  claim(1, c, 2, 3).
 * step(Peer, X, Y) :- reach@Peer(X, Y).
 * asked(N) :- claim(N, Peer, X, Y), step(Peer, X, Y).
 * asked(2) :- not banned@c(2, _).
 * ?- asked(N).
 * </pre>
 *
 * <p>The values go through variables, as in the calls that peers make of each other. So those calls
 * and the origin's meet in one table, and each claim is derived once.
 *
 * @param size how many claims it asks
 * @param isOfAbsences otherwise it has none
 */
public record ClaimQuery(Query query, int size, boolean isOfAbsences) {
  private static final Span NOWHERE = new Span(0, 0);

  /** No text can have a name that begins so. */
  private static final String OWN = "#";

  private static final String ASKED = OWN + "asked";
  private static final Term.Variable NUMBER = new Term.Variable("N", NOWHERE);

  private record Signature(String relation, int arity) {}

  /** Another member may have made the claim up. */
  static boolean canAsk(Claim claim) {
    return claim.peer() instanceof Text
        && claim.arguments().size() <= LanguageLimits.COLUMNS
        && (claim.by() == By.ABSENCE
            || (claim.by() == By.RULE && claim.arguments().stream().allMatch(Optional::isPresent)));
  }

  /** Whether it is a step of such a query's own rules. */
  static boolean isScaffolding(Claim claim) {
    return claim.relation().startsWith(OWN);
  }

  static ClaimQuery of(List<Claim> claims) {
    List<Rule> asked = new ArrayList<>();
    Map<Signature, List<List<Term>>> atoms = new LinkedHashMap<>();
    for (int i = 0; i < claims.size(); i++) {
      Claim claim = claims.get(i);
      Term number = new Term.Constant(Value.of(i));
      Term peer = new Term.Constant(claim.peer());
      if (claim.by() == By.ABSENCE) {
        var atom = new Atom(claim.relation(), peer, termsOf(claim), NOWHERE);
        asked.add(new Rule(own(ASKED, List.of(number)), List.of(new Literal.Negation(atom))));
      } else {
        atoms
            .computeIfAbsent(
                new Signature(claim.relation(), claim.arguments().size()), _ -> new ArrayList<>())
            .add(Stream.concat(Stream.of(number, peer), termsOf(claim).stream()).toList());
      }
    }
    List<Relation> relations = new ArrayList<>();
    atoms.forEach(
        (signature, rows) -> {
          List<Term> values =
              IntStream.rangeClosed(0, signature.arity)
                  .<Term>mapToObj(i -> new Term.Variable("V" + i, NOWHERE))
                  .toList();
          var call =
              new Atom(
                  signature.relation, values.getFirst(), values.subList(1, values.size()), NOWHERE);
          Atom step = own(OWN + "step" + relations.size(), values);
          Atom listed =
              own(
                  OWN + "claim" + relations.size(),
                  Stream.concat(Stream.of(NUMBER), values.stream()).toList());
          relations.add(relationOf(List.of(new Rule(step, List.of(call)))));
          relations.add(
              relationOf(
                  rows.stream()
                      .map(row -> new Rule(own(listed.relation(), row), List.of()))
                      .toList()));
          asked.add(new Rule(own(ASKED, List.of(NUMBER)), List.of(listed, step)));
        });
    relations.add(relationOf(asked));
    var query = new Query(relations, List.of(own(ASKED, List.of(NUMBER))), List.of(NUMBER));
    return new ClaimQuery(query, claims.size(), atoms.isEmpty());
  }

  private static List<Term> termsOf(Claim claim) {
    List<Term> terms = new ArrayList<>();
    for (Optional<Value> argument : claim.arguments()) {
      terms.add(
          argument.isPresent()
              ? new Term.Constant(argument.get())
              : new Term.Variable("_#" + terms.size(), NOWHERE));
    }
    return terms;
  }

  private static Atom own(String relation, List<Term> arguments) {
    return new Atom(relation, null, arguments, NOWHERE);
  }

  private static Relation relationOf(List<Rule> rules) {
    Atom head = rules.getFirst().head();
    return new Relation(
        head.relation(), head.arguments().size(), null, rules, new Export.Private(), Modes.ANY);
  }
}
