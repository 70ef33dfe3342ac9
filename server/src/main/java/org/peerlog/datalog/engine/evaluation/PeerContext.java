package org.peerlog.datalog.engine.evaluation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** One peer as one query sees it: the snapshot that the query has pinned, and the work done. */
public final class PeerContext {
  /** A return address may name any peer at all, and only statistics depend on this. */
  private static final int MOST_RECIPIENTS = 1 << 12;

  private static final int TAKEN_BYTES = 48;
  private static final long MOST_TRIMMED_BYTES = 1 << 20;

  final QueryContext query;
  final Snapshot snapshot;
  final Planner planner;

  /** Null until an inline call has proved costly. */
  @Nullable InlineResults inlineResults;

  /** See {@link Message.PeerWork#isNarrowed}. */
  boolean isNarrowed;

  private final Peer peer;
  private final int id;
  private final Consumer<PeerContext> onUnreportedWork;
  private final BitSet recipients = new BitSet();
  private final List<Taken> taken = new ArrayList<>(0);
  private @Nullable Secrets secrets;
  private Map<String, Long> proofSteps = Map.of();
  private boolean isReported = true;
  private boolean isOutOfFuel;
  private final long epoch;
  private long writtenSeconds = -1;
  private long unreportedEpoch;
  private long surveyedIndexes;
  private long emptyIndexes;
  private long factsRead;
  private long tuplesShipped;

  /**
   * @param onUnreportedWork is told at once, and again at the first work after each {@link
   *     #takeWork}
   */
  public PeerContext(
      QueryContext query,
      Peer peer,
      Snapshot snapshot,
      Planner planner,
      Consumer<PeerContext> onUnreportedWork) {
    query.memory.reserve(snapshot.oldProgramBytes());
    snapshot.holdPrograms(query.memory, peer.id());
    this.query = query;
    this.peer = peer;
    this.id = peer.id();
    this.snapshot = snapshot;
    this.epoch = snapshot.epoch();
    this.unreportedEpoch = epoch;
    this.planner = planner;
    this.onUnreportedWork = onUnreportedWork;
    noteWork();
  }

  /** The same snapshot, with its work counted afresh and told to another listener. */
  public PeerContext reportingTo(Consumer<PeerContext> listener) {
    return new PeerContext(query, peer, snapshot, planner, listener);
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  public Peer peer() {
    return peer;
  }

  public int id() {
    return id;
  }

  public Text name() {
    return peer.name();
  }

  public Missing missing(Missing.Reason reason, String detail) {
    return new Missing(peer.name().toString(), reason, detail);
  }

  /**
   * Gives up on this peer's rules for the rest of the attempt, if they are too costly to plan or to
   * run. The rows that other peers on its node have found are then not lost with them.
   *
   * @throws MemoryLimitException the same one, if the whole site must give up
   */
  public void giveUp(MemoryLimitException cause) {
    if (!cause.isOutOfFuel()) {
      throw cause;
    }
    isOutOfFuel = true;
  }

  public boolean isOutOfFuel() {
    return isOutOfFuel;
  }

  public Missing outOfFuel() {
    return missing(Missing.Reason.LIMIT, "its rules are too costly to plan or to run");
  }

  /** Counts a binding or an answer that this peer sends to another. */
  public void countTuple() {
    countTuples(1);
  }

  public void countTuples(int count) {
    tuplesShipped += count;
    noteWork();
  }

  /** Notes that this peer sends that one something before the next report. */
  public void countMessage(int toPeer) {
    recipients.set(toPeer % MOST_RECIPIENTS);
    noteWork();
  }

  /** How many peers it has sent something since this was last asked. */
  public int takeMessages() {
    int count = recipients.cardinality();
    recipients.clear();
    return count;
  }

  /** See {@link Message.PeerWork#writtenSeconds}. */
  public long writtenSeconds() {
    if (writtenSeconds < 0) {
      writtenSeconds = snapshot.servedMillis() / 1000;
    }
    return writtenSeconds;
  }

  /** The next report is to give the version's epoch, as the first did. */
  public void repeatEpoch() {
    unreportedEpoch = epoch;
  }

  /** The work since the last report. */
  public Message.PeerWork takeWork() {
    var work =
        new Message.PeerWork(
            id,
            snapshot.version(),
            unreportedEpoch,
            factsRead,
            tuplesShipped,
            LossAges.NONE,
            isNarrowed);
    unreportedEpoch = 0;
    factsRead = 0;
    tuplesShipped = 0;
    isReported = true;
    return work;
  }

  /** What that caller has taken through a plan. The result may be kept. */
  public Taken takenBy(int caller, Plan plan) {
    for (Taken each : taken) {
      if (each.caller() == caller && each.plan() == plan) {
        return each;
      }
    }
    query.memory.reserve(TAKEN_BYTES);
    taken.add(new Taken(caller, plan));
    return taken.getLast();
  }

  public List<Taken> taken() {
    return taken;
  }

  /** By relation, how many steps of proofs have shown its rows since this was last asked. */
  public Map<String, Long> takeProofSteps() {
    Map<String, Long> steps = proofSteps;
    proofSteps = Map.of();
    return steps;
  }

  void countProofStep(String relation) {
    if (proofSteps.isEmpty()) {
      proofSteps = new LinkedHashMap<>();
    }
    if (snapshot.program().relation(relation) != null) {
      proofSteps.merge(relation, 1L, Long::sum);
    }
  }

  boolean isAskedByOwner() {
    return query.isOwners && id == query.origin.id();
  }

  Secrets secrets() {
    if (secrets == null) {
      secrets = new Secrets(snapshot.program(), name(), query.memory);
    }
    return secrets;
  }

  Value[] frameFor(Plan plan, Row binding) {
    Value[] frame = newFrame(plan);
    ByteReader in = binding.reader();
    for (int i = 0; i < plan.bindingWidth(); i++) {
      frame[Plan.BINDING_SLOT + i] = in.getValue();
    }
    return frame;
  }

  Value[] frameFor(Plan plan, Value[] binding) {
    Value[] frame = newFrame(plan);
    for (int i = 0; i < plan.bindingWidth(); i++) {
      frame[Plan.BINDING_SLOT + i] = binding[i];
    }
    return frame;
  }

  /** Since the last report. */
  long factsRead() {
    return factsRead;
  }

  void countFacts(int facts) {
    factsRead += facts;
    noteWork();
  }

  /** Forgets what costly inline calls have given, if that takes much memory. It costs only time. */
  public void trimInlineResults() {
    if (inlineResults != null && inlineResults.bytes() > MOST_TRIMMED_BYTES) {
      query.memory.release(inlineResults.bytes());
      inlineResults = null;
    }
  }

  InlineResults inlineResults() {
    if (inlineResults == null) {
      inlineResults = new InlineResults(query.memory);
    }
    return inlineResults;
  }

  /** A frame whose binding is still to be filled in. */
  Value[] newFrame(Plan plan) {
    Value[] frame = plan.newFrame(name(), query.today);
    frame[Operand.Slot.SUBJECT.index()] = query.subject;
    return frame;
  }

  Page read(Index index, Value[] key, boolean distinct) {
    try {
      if (index.foldedColumn() >= 0) {
        return snapshot.readFolded(index, key[0], key[1]);
      }
      return distinct ? snapshot.readDistinct(index, key) : snapshot.read(index, key);
    } catch (UnreadableException _) {
      throw new FaultException(new FaultCause.CopyUnavailable(id));
    }
  }

  /** As {@link Snapshot#isEmpty}. It is asked only of the first 64 indexes, and once of each. */
  boolean isEmpty(Index index, int ordinal) {
    long bit = ordinal < Long.SIZE ? 1L << ordinal : 0;
    if ((surveyedIndexes & bit) != bit) {
      surveyedIndexes |= bit;
      emptyIndexes |= snapshot.isEmpty(index) ? bit : 0;
    }
    return (emptyIndexes & bit) != 0;
  }

  Page nextPage(Page page) {
    try {
      return requireNonNull(page.rest()).get();
    } catch (UnreadableException _) {
      throw new FaultException(new FaultCause.CopyUnavailable(id));
    }
  }

  private void noteWork() {
    if (isReported) {
      isReported = false;
      onUnreportedWork.accept(this);
    }
  }
}
