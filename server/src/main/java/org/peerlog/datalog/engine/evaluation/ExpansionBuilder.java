package org.peerlog.datalog.engine.evaluation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.EvaluationException;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/** Encodes the effects of one {@link Expansion} as the interpreter finds them. */
final class ExpansionBuilder extends Output {
  /** What a rule keeps while it waits for a call: any number of variables, and their proofs. */
  private static final int MOST_KEPT_BYTES = 2 * SizeLimits.PROOF_BYTES;

  private final Usage usage;
  private final ByteWriter effects;
  private final Directory directory;
  private final Row view = new Row();
  private boolean makesCalls;
  private List<Paused> paused = List.of();
  private List<String> errors = List.of();

  // The last effect.
  private int lastKind = -1;
  private int lastCallSite;
  private int lastStart;
  private Value[] lastRow = Value.NONE;

  // A self-contained goal's answers may be sent with no table to drop the repeats.
  private Value @Nullable [] firstAnswer;
  private @Nullable Set<List<Value>> answers;

  /**
   * @param effects an empty buffer
   */
  ExpansionBuilder(Plan plan, Usage usage, int fuelLimit, ByteWriter effects, Directory directory) {
    super(plan, fuelLimit);
    this.directory = directory;
    this.usage = usage;
    this.effects = effects;
  }

  Expansion build(Expansion reused) {
    return reused
        .set(effects.array(), 0, effects.size(), usage.fuel, !makesCalls)
        .leaving(paused, errors);
  }

  @Override
  public void answer(Operands columns, Value[] frame) {
    usage.fuel++;
    Value[] answer = columns.in(frame);
    if (admits(answer, plan.goal().adornment().wanted())
        && (!plan.isSelfContained() || plan.isQueryBody() || isNew(answer))) {
      add(Expansion.ANSWER, 0, answer);
    }
  }

  @Override
  public void call(Branch branch, Target target, Value[] frame) {
    usage.fuel++;
    Value[] arguments = target.arguments().in(frame);
    if (!admits(arguments, arguments.length - 1)) { // The last is the name of the peer to ask.
      return;
    }
    makesCalls = true;
    boolean forwards = branch.step() instanceof Step.Forward;
    add(forwards ? Expansion.FORWARD : Expansion.SUSPEND, branch.callSite(), arguments);
    if (!forwards) {
      put(kept(branch, frame));
    }
  }

  @Override
  public void pause(Paused rest) {
    if (paused.isEmpty()) {
      paused = new ArrayList<>();
    }
    paused.add(rest);
  }

  @Override
  public void fail(EvaluationException error) {
    if (errors.isEmpty()) {
      errors = new ArrayList<>();
    }
    if (!errors.contains(error.getMessage())) {
      errors.add(requireNonNull(error.getMessage()));
    }
  }

  /** An answer and a tail call that follow each other, with equal rows, become one effect. */
  private void add(int kind, int callSite, Value[] row) {
    boolean pairs =
        (kind == Expansion.ANSWER && lastKind == Expansion.FORWARD)
            || (kind == Expansion.FORWARD && lastKind == Expansion.ANSWER);
    if (pairs && Arrays.equals(row, lastRow)) {
      effects.truncate(lastStart);
      lastKind = Expansion.ANSWER_AND_FORWARD;
      lastCallSite = Math.max(callSite, lastCallSite);
    } else {
      lastKind = kind;
      lastCallSite = callSite;
    }
    lastStart = effects.size();
    lastRow = row;
    effects.putVarint((long) lastCallSite << Expansion.KIND_BITS | lastKind);
    Row encoded = put(row);
    if (lastKind != Expansion.ANSWER) {
      int start = encoded.from();
      Row name = encoded.dropFirst(row.length - 1);
      int peerId = directory.peer(name) instanceof Peer peer ? peer.id() : Arguments.UNRESOLVED;
      effects.putVarint(name.from() - start).putVarint(peerId + 1L);
    }
  }

  private boolean isNew(Value[] answer) {
    if (firstAnswer == null) {
      firstAnswer = answer;
      return true;
    }
    if (answers == null) {
      answers = new HashSet<>(List.of(keyOf(firstAnswer)));
    }
    return answers.add(keyOf(answer));
  }

  /** Leaves out the proof, if there is one. */
  private List<Value> keyOf(Value[] answer) {
    return Arrays.asList(answer).subList(0, plan.goal().adornment().wanted());
  }

  private static Value[] kept(Branch branch, Value[] frame) {
    int[] live = branch.live();
    Value[] probes =
        branch.step() instanceof Step.Call call
            ? call.match().leading(call.probes(), frame)
            : Value.NONE;
    Value[] kept = Arrays.copyOf(probes, probes.length + live.length);
    for (int i = 0; i < live.length; i++) {
      kept[probes.length + i] = frame[live[i]];
    }
    return kept;
  }

  private Row put(Value[] row) {
    long bytes = 0;
    for (Value value : row) {
      bytes += value.mostEncodedBytes();
    }
    if (bytes > MOST_KEPT_BYTES) {
      throw MemoryLimitException.tooLarge();
    }
    usage.allocate(2 * bytes); // The buffer doubles as it grows.
    int length = effects.putRow(row);
    return view.wrap(effects.array(), effects.size() - length, effects.size());
  }
}
