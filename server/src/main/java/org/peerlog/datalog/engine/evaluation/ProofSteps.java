package org.peerlog.datalog.engine.evaluation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.proof.SharedSteps;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * Writes down one step of a proof, at the peer that took it. What is private is withheld here, so
 * it never leaves.
 */
final class ProofSteps {
  private ProofSteps() {}

  static Text cite(Step.Cite step, PeerContext context, Plan plan, Value[] frame) {
    Value own = context.name();
    Value peer = step.peer().in(frame);
    boolean direct = plan.goal().evidence() == Evidence.DIRECT;
    if ((step.revealsOthers() && !direct)
        || (peer.equals(own)
            && !step.reveals().stream().allMatch(name -> mayShow(name, context, direct)))) {
      return Proof.withheld(own);
    }
    List<Text> premises = new ArrayList<>();
    BitSet revealing =
        step.rule() instanceof Rule rule && !(direct && context.isAskedByOwner())
            ? context
                .secrets()
                .revealingLiterals(rule, direct, name -> mayShow(name, context, direct))
            : new BitSet(0);
    for (Operand premise : step.premises()) {
      premises.add(
          !revealing.get(premises.size()) && premise.in(frame) instanceof Text text
              ? text
              : Proof.withheld(own));
    }
    if (peer.equals(own) && !context.isAskedByOwner() && !plan.source().isQueryText()) {
      step.reveals().forEach(context::countProofStep);
    }
    List<Optional<Value>> arguments =
        step.arguments().stream()
            .map(argument -> argument.map(operand -> operand.in(frame)))
            .toList();
    var claim = new Proof.Claim(step.by(), peer, step.relation(), arguments);
    return withinLimit(claim, premises);
  }

  /** Shared premises are written out each time, for as long as that fits. */
  private static Text withinLimit(Proof.Claim claim, List<Text> premises) {
    long bytes = premises.stream().mapToLong(each -> each.utf8().length).sum();
    if (bytes < SizeLimits.PROOF_BYTES
        && premises.stream().noneMatch(SharedSteps::areIn)
        && Proof.of(claim, premises) instanceof Text tree
        && tree.mostEncodedBytes() <= SizeLimits.PROOF_BYTES) {
      return tree;
    }
    if (SharedSteps.givenOnce(claim, premises) instanceof Text shared
        && shared.mostEncodedBytes() <= SizeLimits.PROOF_BYTES) {
      return shared;
    }
    throw MemoryLimitException.tooLarge();
  }

  private static boolean mayShow(String name, PeerContext context, boolean direct) {
    if (context.snapshot.program().callable(name) == null || (direct && context.isAskedByOwner())) {
      return true;
    }
    return direct
        ? Exports.isExportedTo(context, name, context.query.origin)
        : Exports.isPublic(context, name);
  }
}
