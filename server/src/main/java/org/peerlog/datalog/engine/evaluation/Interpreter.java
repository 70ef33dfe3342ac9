package org.peerlog.datalog.engine.evaluation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.EvaluationException;
import org.peerlog.datalog.plan.Folds;
import org.peerlog.datalog.plan.Match;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Runs a plan's steps depth first over a frame, which is the array of a rule's variables. One
 * interpreter makes one expansion. It reads the peer's facts and evaluates simple local calls
 * inline; all else goes to its {@link Output}.
 */
@SuppressWarnings("IfChainToSwitch") // A switch on types is several times slower until compiled.
class Interpreter {
  /** A lookup costs about as much as this many rows. */
  static final int LOOKUP_FUEL = 4;

  /** An inline call that costs more is remembered for the rest of the query. */
  static final int CHEAP_FUEL = 48;

  /** Several rules of one relation often make the same inline call. */
  private static final int RECENT_CALLS = 8;

  final PeerContext peer;
  final Usage usage;
  private final List<InlineCall> recent = new ArrayList<>(0);

  /** How many steps are on the stack. */
  int nestedSteps;

  Interpreter(PeerContext peer, Usage usage) {
    this.peer = peer;
    this.usage = usage;
  }

  void run(Branch[] branches, Value[] frame, Output out) {
    run(branches, 0, frame, out);
  }

  void resume(Paused paused, Output out) {
    switch (paused) {
      case Paused.InJoin(var branch, var match, var negated, var page, var row, var frame) ->
          join(branch, match, negated, page, row, frame, out);
      case Paused.BetweenBranches(var branches, var next, var frame) ->
          run(branches, next, frame, out);
    }
  }

  private void run(Branch[] branches, int first, Value[] frame, Output out) {
    for (int i = first; i < branches.length; i++) {
      if (i > first && usage.fuel >= out.fuelLimit) {
        out.pause(new Paused.BetweenBranches(branches, i, frame.clone()));
        return;
      }
      nestedSteps++;
      run(branches[i], frame, out);
      nestedSteps--;
    }
  }

  private void run(Branch branch, Value[] frame, Output out) {
    Step step = branch.step();
    if (step instanceof Step.Emit emit) {
      out.answer(emit.answer(), frame);
    } else if (step instanceof Step.Lookup lookup) {
      if (lookUp(branch, lookup, frame, out) instanceof Page page) {
        join(branch, lookup.match(), lookup.negated(), page, 0, frame, out);
      }
    } else if (step instanceof Step.Forward forward) {
      out.call(branch, forward.target(), frame);
    } else if (step instanceof Step.Call call) {
      Page answers =
          call.refinement() == null
              ? inline(call.target(), frame, out)
              : refined(call, call.refinement(), frame, out);
      if (answers != null) {
        join(branch, call.match(), false, answers, 0, frame, out);
      } else {
        out.call(branch, call.target(), frame);
      }
    } else {
      run(filter(branch, frame, out), frame, out);
    }
  }

  /** Goes on with each matching row; or, if negated, goes on once if there is none. */
  private void join(
      Branch branch,
      Match match,
      boolean negated,
      Page firstPage,
      int firstRow,
      Value[] frame,
      Output out) {
    Page page = firstPage;
    int row = firstRow;
    while (true) {
      if (row < page.rows()) {
        usage.fuel++;
        if (match.apply(page.cells(), match.width() * row++, frame)) {
          if (negated) {
            return;
          }
          run(branch.next(), frame, out);
          if (branch.once()) {
            return;
          }
        }
      } else if (page.rest() != null) {
        page = counted(branch, peer.nextPage(page), false, out);
        row = 0;
      }
      if (row == page.rows() && page.rest() == null) {
        break;
      }
      if (usage.fuel >= out.fuelLimit) {
        out.pause(new Paused.InJoin(branch, match, negated, page, row, frame.clone()));
        return;
      }
    }
    if (negated) {
      run(branch.next(), frame, out);
    }
  }

  /** For the steps that let a frame through at most once: the branches that it goes on to now. */
  final Branch[] filter(Branch branch, Value[] frame, Output out) {
    Step step = branch.step();
    usage.fuel++;
    try {
      if (step instanceof Step.Test test) {
        return test.holds(frame) ? branch.next() : Branch.NONE;
      } else if (step instanceof Step.InList list) {
        return list.holds(frame) ? branch.next() : Branch.NONE;
      } else if (step instanceof Step.Await await) {
        return await(branch, await, frame, out);
      } else if (step instanceof Step.Assign assign) {
        frame[assign.slot()] = assign.value().in(frame);
      } else {
        var cite = (Step.Cite) step;
        frame[cite.slot()] = ProofSteps.cite(cite, peer, out.plan, frame);
        usage.allocate(frame[cite.slot()].mostEncodedBytes());
      }
      return branch.next();
    } catch (EvaluationException e) {
      out.fail(e);
      return Branch.NONE;
    }
  }

  /** A negation or an aggregate. */
  private Branch[] await(Branch branch, Step.Await await, Value[] frame, Output out) {
    if (!(awaited(await.target(), frame, out) instanceof Page answers)) {
      out.call(branch, await.target(), frame);
      return Branch.NONE;
    }
    if (await.fold() == null) {
      return answers.rows() == 0 ? branch.next() : branch.refuted();
    }
    int width = await.target().callee().goal().adornment().wanted();
    usage.fuel += answers.rows();
    if (!(Folds.apply(await, answers.cells(), answers.rows(), width) instanceof Value result)) {
      return Branch.NONE;
    }
    frame[await.slot()] = result;
    return branch.next();
  }

  /** As {@link #inline}, and then through the call's refinement. */
  @Nullable Page refined(Step.Call step, Plan refinement, Value[] callerFrame, Output caller) {
    return null;
  }

  /** As {@link #inline}, for a negation or an aggregate. */
  @Nullable Page awaited(Target target, Value[] callerFrame, Output caller) {
    return inline(target, callerFrame, caller);
  }

  /** All the answers of a call, if they can be had now and on the stack; otherwise null. */
  @Nullable Page inline(Target target, Value[] callerFrame, Output caller) {
    usage.fuel++;
    Plan plan = Exports.inlinePlan(peer, caller.plan, target, callerFrame);
    boolean isNested = caller instanceof InlineCall;
    if (plan == null || (isNested && usage.fuel > caller.fuelLimit)) {
      return null;
    }
    Value[] frame = plan.newFrame(peer.name(), peer.query.today, target.arguments(), callerFrame);
    Page answers = remembered(plan, frame);
    if (answers == null
        && (peer.inlineResults == null || !peer.inlineResults.wasAbandoned(plan, frame))) {
      int limit = isNested ? caller.fuelLimit : usage.fuel + peer.query.limits.inlineFuel();
      answers = evaluate(new InlineCall(plan, frame, limit), frame, caller);
    }
    if (answers == null) {
      usage.isRepeatable = false;
    } else if (!plan.source().isQueryText()) {
      noteOwnRead(caller.plan, plan, answers);
    }
    return answers;
  }

  private void noteOwnRead(Plan reader, Plan read, Page answers) {
    String relation = read.goal().relation();
    if (!(reader.source().isQueryText()
        && PackedRows.of(read.goal()) instanceof PackedRows packed)) {
      usage.noteOwnRead(reader, relation, 1, answers.rows());
      return;
    }
    for (int row = 0, width = read.answerWidth(); row < answers.rows(); row++) {
      packed.count(Row.of(Arrays.copyOfRange(answers.cells(), row * width, (row + 1) * width)));
    }
    List<String> shown = ProgramExtension.installed().writtenNames(relation);
    for (int i = 0; i < shown.size(); i++) {
      usage.noteOwnRead(reader, shown.get(i), 1, answers.rows() + (int) packed.takeSurplus(i));
    }
  }

  private @Nullable Page remembered(Plan plan, Value[] frame) {
    for (int i = 0; i < recent.size(); i++) {
      if (recent.get(i).isOf(plan, frame)) {
        return recent.get(i).answers();
      }
    }
    return peer.inlineResults == null ? null : peer.inlineResults.get(plan, frame, usage);
  }

  private @Nullable Page evaluate(InlineCall call, Value[] frame, Output caller) {
    int fuelBefore = usage.fuel;
    int ownReadsBefore = usage.ownReads.size();
    try {
      run(call.plan.roots(), frame, call);
    } catch (InlineCall.Abandoned _) {
      // The ordinary call will read the same facts again, and they are to be logged once.
      usage.ownReads.subList(ownReadsBefore, usage.ownReads.size()).clear();
      recent.clear();
      // A cheap call is not to blame if its caller's fuel ran out in it.
      if (!(caller instanceof InlineCall)
          || usage.fuel - fuelBefore > peer.query.limits.inlineFuel() / 2) {
        peer.inlineResults().abandon(call.plan, frame);
      }
      return null;
    }
    Page answers = call.answers();
    if (usage.fuel - fuelBefore > CHEAP_FUEL
        && !ProgramExtension.installed().makesEachCallOnce(caller.plan.goal().relation())) {
      peer.inlineResults().put(call.plan, frame, answers, /* lookups= */ null, Days.ALL);
    } else if (recent.size() < RECENT_CALLS) {
      recent.add(call);
    } else {
      recent.set(usage.fuel % RECENT_CALLS, call);
    }
    return answers;
  }

  /** Null if the key is too long, for which the rule has failed. */
  private @Nullable Page lookUp(Branch branch, Step.Lookup lookup, Value[] frame, Output out) {
    Value[] key = lookup.key().in(frame);
    if (!out.admits(key, key.length)) {
      return null;
    }
    usage.dependOn(lookup.index(), key);
    return counted(branch, peer.read(lookup.index(), key, branch.distinct()), true, out);
  }

  private Page counted(Branch branch, Page page, boolean isFirst, Output out) {
    var lookup = (Step.Lookup) branch.step();
    usage.fuel += LOOKUP_FUEL;
    boolean isSecretScan =
        branch.distinct() && ProgramExtension.installed().isScanSecret(lookup.index());
    usage.read(page, Usage.isUncounted(isSecretScan, out.plan));
    usage.noteOwnRead(out.plan, lookup.index().relation(), isFirst ? 1 : 0, page.rows());
    return page;
  }
}
