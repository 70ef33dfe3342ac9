package org.peerlog.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.oracle.NaiveFixpoint;
import org.peerlog.simulation.oracle.PeerState;

/**
 * Puts all that a proof claims to the oracle, as one query from the same asker. That is true only
 * if every claim is true, and is one that the asker may read.
 */
final class ProofJudge implements Proof.Visitor {
  private static final Span NOWHERE = new Span(0, 0);

  private final Audit audit;
  private final Map<Text, PeerState> states;
  private final Text origin;
  private final List<Literal> claims = new ArrayList<>();
  private final Deque<Step> path = new ArrayDeque<>();

  /**
   * @param relayed whether it passed through a peer other than its author and the origin
   */
  private record Step(Proof.Claim claim, boolean relayed, List<Proof.Claim> premises) {}

  private ProofJudge(Audit audit, Map<Text, PeerState> states) {
    this.audit = audit;
    this.states = states;
    this.origin = audit.question.origin().name();
  }

  static void judge(Audit audit, Map<Text, PeerState> states, Text proof) {
    var judge = new ProofJudge(audit, states);
    Proof.visit(proof, judge);
    var all = new Query(audit.question.query().relations(), judge.claims, List.of());
    for (var truth :
        NaiveFixpoint.solve(
            states, judge.origin, audit.question.isOwner(), all, audit.question.today())) {
      audit.require(!truth.isEmpty(), "a proof shows what is false or private", judge.claims);
    }
  }

  @Override
  public void enter(Proof.Claim claim) {
    Step parent = path.peek();
    audit.require((parent == null) == (claim.by() == Proof.By.QUERY), "the query is not the root");
    boolean relayed = false;
    if (parent != null) {
      parent.premises.add(claim);
      Value caller = parent.claim.peer();
      relayed =
          parent.relayed
              || (!caller.equals(origin)
                  && !caller.equals(claim.peer())
                  && claim.by() != Proof.By.ABSENCE);
    }
    path.push(new Step(claim, relayed, new ArrayList<>()));
    if (claim.by() == Proof.By.RULE
        || claim.by() == Proof.By.FACT
        || claim.by() == Proof.By.ABSENCE) {
      claims.add(claim.by() == Proof.By.ABSENCE ? new Literal.Negation(atom(claim)) : atom(claim));
      audit.require(
          !relayed || stateOf(claim).mayBePublic(claim.relation()),
          "a step that not all may read was relayed",
          claim);
    }
  }

  @Override
  public void leave() {
    Step step = path.pop();
    Proof.Claim claim = step.claim;
    boolean fits =
        switch (claim.by()) {
          case QUERY -> explains(step, audit.question.query().body());
          case REPEATED, RULE_SHARING_STEPS -> false; // These proofs are far too small for that.
          case RULE ->
              relationOf(claim).rules().stream().anyMatch(rule -> explains(step, rule.body()));
          case FACT ->
              step.premises.isEmpty()
                  && stateOf(claim)
                      .facts()
                      .getOrDefault(claim.relation(), List.of())
                      .contains(
                          claim.arguments().stream().map(value -> value.orElseThrow()).toList());
          case WITHHELD ->
              step.premises.isEmpty() && claim.relation().isEmpty() && claim.arguments().isEmpty();
          case ABSENCE, AGGREGATE -> step.premises.isEmpty();
        };
    audit.require(fits, "a step is no stored fact, or follows no rule", step);
  }

  /**
   * One premise for each literal but comparisons, and none about a relation that the body lacks.
   */
  private static boolean explains(Step step, List<Literal> body) {
    List<Literal> literals =
        body.stream().filter(each -> !(each instanceof Literal.Comparison)).toList();
    return literals.size() == step.premises.size()
        && step.premises.stream()
            .allMatch(premise -> literals.stream().anyMatch(literal -> isAbout(premise, literal)));
  }

  private static boolean isAbout(Proof.Claim premise, Literal literal) {
    return switch (premise.by()) {
      case RULE, FACT ->
          literal instanceof Literal.Atom atom && atom.relation().equals(premise.relation());
      case ABSENCE ->
          literal instanceof Literal.Negation(var atom)
              && atom.relation().equals(premise.relation());
      case AGGREGATE -> literal instanceof Literal.Aggregate;
      case WITHHELD -> true;
      case QUERY, REPEATED, RULE_SHARING_STEPS -> false;
    };
  }

  private Literal.Atom atom(Proof.Claim claim) {
    List<Term> arguments = new ArrayList<>();
    for (var value : claim.arguments()) {
      arguments.add(
          value.isPresent()
              ? new Term.Constant(value.get())
              : new Term.Variable("_#" + claims.size() + "#" + arguments.size(), NOWHERE));
    }
    return new Literal.Atom(
        claim.relation(),
        claim.peer().equals(origin) ? null : new Term.Constant(claim.peer()),
        arguments,
        NOWHERE);
  }

  private Relation relationOf(Proof.Claim claim) {
    return audit.question.query().relations().stream()
        .filter(own -> own.name().equals(claim.relation()))
        .findAny()
        .orElseGet(() -> requireNonNull(stateOf(claim).program().relation(claim.relation())));
  }

  private PeerState stateOf(Proof.Claim claim) {
    return requireNonNull(states.get((Text) claim.peer()), "a peer that the verdict does not list");
  }
}
