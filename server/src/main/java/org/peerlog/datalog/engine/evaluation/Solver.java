package org.peerlog.datalog.engine.evaluation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/**
 * Evaluates one subgoal wholly on the stack, with all the calls that it makes at its own peer, even
 * recursive ones. A call to another peer is answered from what that peer has told this one. If it
 * has not been asked yet, the result is void, and {@link #neededCall} says what to ask.
 *
 * <p>Recursion is by <i>linear tabling</i>: a call that meets itself takes the answers so far, and
 * the outermost call of the cycle is run again until a pass finds nothing new.
 *
 * <p>Invariant: it gives exactly the answers that tables would, or else throws {@link
 * InlineCall.Abandoned}. So it never reports a failure, and leaves all that is doubtful to them.
 */
final class Solver extends Interpreter {
  /** No call that may be recursive begins below so many steps, which bounds the stack. */
  private static final int MOST_NESTED_STEPS = 256;

  private static final int BUCKETS = 32;
  private static final int NO_CYCLE = Integer.MAX_VALUE;

  private final int fuelLimit;
  private final Row told;

  /** Every call so far, in chains by plan. */
  private final @Nullable Call[] calls = new Call[BUCKETS];

  /**
   * By its index's ordinal, the last lookup of one value. A subgoal's rules share most of theirs.
   */
  private final @Nullable Read[] reads = new Read[BUCKETS];

  /** A bit for each index that is empty, and that the usage is known to rest on as such. */
  private long emptyIndexes;

  /** The rules whose negations and aggregates are being decided. */
  private final List<Plan.Source> negating = new ArrayList<>(0);

  /** The last value that was looked up alone. Most of a subgoal's lookups have the same. */
  private @Nullable Value lead;

  private int leadHash;
  private @Nullable Value subject;
  private @Nullable Row neededCall;
  private int depth;

  /** The depth of the outermost unfinished call whose answers the present one has used. */
  private int cycleDepth = NO_CYCLE;

  private int passesWithNews;

  private record Read(int index, Value key, boolean isDistinct, Page page) {}

  private final class Call extends InlineCall {
    final Routine routine;
    final @Nullable Call next;

    /** Its place on the stack, or 0 if it is not running. */
    int runsAt;

    /** Null until it has them all. */
    @Nullable Page allAnswers;

    Call(Routine routine, Value[] frame, @Nullable Call next) {
      super(routine.plan, routine.answerWidth, routine.wanted, frame, Solver.this.fuelLimit);
      this.routine = routine;
      this.next = next;
    }

    /** Only tail calls come here. */
    @Override
    public void call(Branch branch, Target target, Value[] from) {
      Page found = inline(target, from, this);
      for (int row = 0, width = plan.answerWidth(); row < found.rows(); row++) {
        usage.fuel++;
        add(Arrays.copyOfRange(found.cells(), row * width, (row + 1) * width));
      }
    }
  }

  /**
   * @param told pairs of rows: a {@link RemoteCall}, and all its answers as a run of rows
   */
  Solver(PeerContext peer, Usage usage, Row told) {
    super(peer, usage);
    this.fuelLimit = usage.fuel + peer.query.limits.inlineFuel();
    this.told = told;
  }

  int fuelLimit() {
    return fuelLimit;
  }

  /** The first {@link RemoteCall} whose answers it lacked, if any. */
  @Nullable Row neededCall() {
    return neededCall;
  }

  /** All the answers of a subgoal. */
  Page answers(Plan plan, Value[] frame) {
    subject = plan.bindingWidth() == 0 ? null : frame[Plan.BINDING_SLOT];
    return solve(add(Routine.of(plan), frame));
  }

  /** Runs a subgoal's rules, and leaves its own tail calls to the output. */
  void expand(Value[] frame, Output out) {
    subject = out.plan.bindingWidth() == 0 ? null : frame[Plan.BINDING_SLOT];
    run(out.plan.roots(), frame, out);
  }

  /** The same, for an output that abandons its work rather than pause. */
  void collect(Value[] frame, Output out) {
    Routine routine = Routine.of(out.plan);
    subject = routine.bindingWidth == 0 ? null : frame[Plan.BINDING_SLOT];
    Instruction.runAll(routine.first, frame, out, this);
  }

  @SuppressWarnings("ReferenceEquality") // It only saves work.
  Page read(Instruction.Lookup lookup, Value key, Output out) {
    int bucket = lookup.ordinal & (BUCKETS - 1);
    if (reads[bucket] instanceof Read last
        && last.index == lookup.ordinal
        && last.key.equals(key)
        && (lookup.isDistinct || !last.isDistinct)) {
      return last.page;
    }
    Value[] whole = {key};
    if (key != lead) {
      var _ = out.admits(whole, 1);
      lead = key;
      leadHash = KeyHashes.ofValue(key);
    }
    usage.dependOn(lookup.keyHash | KeyHashes.valuePart(leadHash));
    Page page =
        counted(
            peer.read(lookup.index, whole, lookup.isDistinct),
            Usage.isUncounted(lookup.isSecretScan, out.plan));
    reads[bucket] = new Read(lookup.ordinal, key, lookup.isDistinct, page);
    return page;
  }

  Page read(Instruction.Lookup lookup, Value[] key, Output out) {
    var _ = out.admits(key, key.length); // An instruction's output throws if not.
    usage.dependOn(lookup.index, key);
    return counted(
        peer.read(lookup.index, key, lookup.isDistinct),
        Usage.isUncounted(lookup.isSecretScan, out.plan));
  }

  Page nextPage(Page page) {
    checkFuel();
    return counted(peer.nextPage(page), /* isUncounted= */ false);
  }

  private Page counted(Page page, boolean isUncounted) {
    usage.fuel += LOOKUP_FUEL;
    if (page.rows() > 0) {
      usage.read(page, isUncounted);
    }
    return page;
  }

  void checkFuel() {
    if (usage.fuel >= fuelLimit) {
      throw new InlineCall.Abandoned();
    }
  }

  boolean isEmpty(Index index, int ordinal) {
    if (!peer.isEmpty(index, ordinal)) {
      return false;
    }
    if ((emptyIndexes & (1L << ordinal)) == 0) {
      emptyIndexes |= 1L << ordinal;
      usage.dependOn(index, Value.NONE);
    }
    return true;
  }

  @Override
  Page inline(Target target, Value[] callerFrame, Output caller) {
    if (neededCall != null) {
      return Page.EMPTY; // To throw would cost more than the rest of the work does.
    }
    if (target.local() != null) {
      return answersOf(Routine.of(target.local().plan()), null, target.arguments(), callerFrame);
    }
    if (!target.arguments().last(callerFrame).equals(peer.name())) {
      return toldAnswers(target, callerFrame);
    }
    if (nestedSteps < MOST_NESTED_STEPS
        && Exports.planOwnCall(peer, caller.plan, target.callee()) instanceof Plan plan) {
      return answersOf(Routine.of(plan), null, target.arguments(), callerFrame);
    }
    throw new InlineCall.Abandoned();
  }

  @Override
  Page refined(Step.Call step, Plan refinement, Value[] callerFrame, Output caller) {
    return refine(inline(step.target(), callerFrame, caller), refinement);
  }

  Page refine(Page found, Plan refinement) {
    var refined = new Call(Routine.of(refinement), peer.newFrame(refinement), null);
    for (int row = 0, width = refinement.bindingWidth(); row < found.rows(); row++) {
      spend(1);
      System.arraycopy(found.cells(), row * width, refined.frame(), Plan.BINDING_SLOT, width);
      Instruction.runAll(refined.routine.first, refined.frame(), refined, this);
    }
    return refined.answers();
  }

  @Override
  Page awaited(Target target, Value[] callerFrame, Output caller) {
    if (target.local() != null) {
      return inline(target, callerFrame, caller);
    }
    if (negating.contains(caller.plan.source())) {
      throw new InlineCall.Abandoned();
    }
    negating.add(caller.plan.source());
    int outerCycle = cycleDepth;
    cycleDepth = NO_CYCLE;
    Page found = inline(target, callerFrame, caller);
    if (cycleDepth != NO_CYCLE) {
      throw new InlineCall.Abandoned();
    }
    cycleDepth = outerCycle;
    negating.removeLast();
    return found;
  }

  /**
   * @param only the binding's one value, if that is at hand
   */
  Page answersOf(Routine routine, @Nullable Value only, Operands binding, Value[] callerFrame) {
    if (neededCall != null) {
      return Page.EMPTY;
    }
    int passed = 0;
    Call call = calls[bucketOf(routine)];
    for (; call != null && !isOf(call, routine, only, binding, callerFrame); call = call.next) {
      passed++;
    }
    spend(1 + passed / BUCKETS);
    if (call == null) {
      var frame = new Value[routine.frameSize];
      for (int slot = 0; slot < Plan.BINDING_SLOT; slot++) {
        frame[slot] = callerFrame[slot];
      }
      for (int i = 0; i < routine.bindingWidth; i++) {
        frame[Plan.BINDING_SLOT + i] = only != null ? only : binding.at(i, callerFrame);
      }
      call = add(routine, frame);
      if (peer.inlineResults != null && !isAboutSubject(call)) {
        call.allAnswers = peer.inlineResults.get(routine.plan, call.frame(), usage);
      }
    }
    if (call.runsAt != 0) {
      cycleDepth = Math.min(cycleDepth, call.runsAt);
      return call.answers();
    }
    return call.allAnswers != null ? call.allAnswers : solve(call);
  }

  private Page solve(Call call) {
    int fuelBefore = usage.fuel;
    int outerCycle = cycleDepth;
    call.runsAt = ++depth;
    int newsBefore;
    do {
      cycleDepth = NO_CYCLE;
      newsBefore = passesWithNews;
      int rowsBefore = call.rows();
      Instruction.runAll(call.routine.first, call.frame(), call, this);
      passesWithNews += call.rows() > rowsBefore ? 1 : 0;
    } while (cycleDepth == depth && passesWithNews != newsBefore);
    Page found = call.answers();
    if (cycleDepth >= depth) {
      call.allAnswers = found;
      cycleDepth = NO_CYCLE;
      if (usage.fuel - fuelBefore > CHEAP_FUEL && isOfUseToOtherSubgoals(call)) {
        peer.inlineResults()
            .put(call.plan, call.frame(), found, usage.lookupsIfRepeatable(), usage.days);
      }
    }
    cycleDepth = Math.min(cycleDepth, outerCycle);
    call.runsAt = 0;
    depth--;
    return found;
  }

  private boolean isOfUseToOtherSubgoals(Call call) {
    return told.length() == 0 && neededCall == null && !isAboutSubject(call);
  }

  private boolean isAboutSubject(Call call) {
    for (int i = 0; i < call.routine.bindingWidth; i++) {
      if (call.frame()[Plan.BINDING_SLOT + i].equals(subject)) {
        return true;
      }
    }
    return false;
  }

  private Page toldAnswers(Target target, Value[] callerFrame) {
    Value[] arguments = target.arguments().in(callerFrame);
    Value[] binding = Arrays.copyOf(arguments, arguments.length - 1);
    if (!(peer.query.directory.peer(arguments[binding.length]) instanceof Peer callee)
        || SizeLimits.textBytes(binding, binding.length) > SizeLimits.ROW_TEXT_BYTES) {
      throw new InlineCall.Abandoned();
    }
    Goal goal = target.callee().goal();
    Row wanted = RemoteCall.encode(goal, callee.id(), binding);
    spend(1 + wanted.length() / Long.SIZE);
    var view = new Row();
    for (ByteReader in = told.reader(); in.remaining() > 0; in.getRow(view)) {
      if (in.getRow(view).equals(wanted)) {
        return decode(in.getRow(view), goal.answerWidth());
      }
    }
    Page known = fromWiderCall(goal, new RemoteCall().wrap(wanted));
    neededCall = known == null ? wanted : null;
    return known == null ? Page.EMPTY : known;
  }

  /**
   * The answers, if they follow from those of the same call with other wanted columns. Rules that
   * have been given a value often go on to ask whether there is any, which would take a round trip.
   */
  private @Nullable Page fromWiderCall(Goal goal, RemoteCall wanted) {
    var earlier = new RemoteCall();
    for (ByteReader in = told.reader(); in.remaining() > 0; ) {
      earlier.wrap(in.getRow(new Row()));
      Row answers = in.getRow(new Row());
      if (earlier.peer() == wanted.peer()
          && earlier.binding().equals(wanted.binding())
          && Goal.readFrom(earlier.goal().reader()) instanceof Goal other
          && other.relation().equals(goal.relation())
          && other.evidence() == goal.evidence()
          && other.adornment().givesSameColumnsAs(goal.adornment())) {
        if (answers.length() == 0) {
          return Page.EMPTY;
        }
        if (goal.evidence() == Evidence.NONE
            && goal.adornment().placesIn(other.adornment()) instanceof int[] places) {
          return project(decode(answers, other.answerWidth()), other.answerWidth(), places);
        }
      }
    }
    return null;
  }

  private static Page project(Page wide, int width, int[] places) {
    Set<List<Value>> rows = new LinkedHashSet<>();
    for (int row = 0; row < wide.rows(); row++) {
      int first = row * width;
      rows.add(Arrays.stream(places).mapToObj(place -> wide.cells()[first + place]).toList());
    }
    return new Page(rows.stream().flatMap(List::stream).toArray(Value[]::new), rows.size(), null);
  }

  private Page decode(Row answers, int width) {
    List<Value> cells = new ArrayList<>(width);
    int rows = 0;
    for (ByteReader in = answers.reader(); in.remaining() > 0; rows++) {
      Collections.addAll(cells, in.getRow(answers).values(width));
    }
    spend(rows);
    return new Page(cells.toArray(Value.NONE), rows, null);
  }

  private Call add(Routine routine, Value[] frame) {
    var call = new Call(routine, frame, calls[bucketOf(routine)]);
    calls[bucketOf(routine)] = call;
    return call;
  }

  private void spend(int fuel) {
    usage.fuel += fuel;
    if (usage.fuel > fuelLimit) {
      throw new InlineCall.Abandoned();
    }
  }

  private static int bucketOf(Routine routine) {
    return routine.shapeHash & (BUCKETS - 1);
  }

  private static boolean isOf(
      Call call, Routine routine, @Nullable Value only, Operands binding, Value[] callerFrame) {
    boolean isSame = call.routine == routine;
    for (int i = 0; isSame && i < routine.bindingWidth; i++) {
      isSame =
          call.frame()[Plan.BINDING_SLOT + i].equals(
              only != null ? only : binding.at(i, callerFrame));
    }
    return isSame;
  }
}
