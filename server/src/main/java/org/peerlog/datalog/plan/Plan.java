package org.peerlog.datalog.plan;

import static java.util.Objects.requireNonNullElse;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;

/**
 * How to evaluate one goal. A frame starts with the peer's name, the query's date and subject, and
 * then the binding. Equal only to itself.
 */
public final class Plan {
  /** Stands for the name of a query's body. */
  public static final String QUERY = "?-";

  /** The slot of a frame at which the binding starts. */
  public static final int BINDING_SLOT = 3;

  private static final AtomicLong SERIALS = new AtomicLong();

  private final Goal goal;
  private final Source source;
  private final boolean selfContained;
  private final boolean staysAtPeer;
  private final boolean isPublic;
  private final boolean joinsCalls;
  private final boolean forwards;
  private final int bindingWidth;
  private final int answerWidth;
  private final int frameSize;
  private final Branch[] calls;
  private final Branch[] roots;
  private final boolean readsFacts;
  private final int shapeHash;
  private final long serial = SERIALS.incrementAndGet();
  private final @Nullable Continuation continuation;
  private volatile @Nullable Object attachment;

  /**
   * Whose rules these are.
   *
   * @param relation the ordinal of the rules' head, which names it opaquely in a chain of negations
   * @param isQueryText whether a client wrote them, rather than the peer's owner
   * @param inBraces whether they are an aggregate's body. A negation there lies under the aggregate
   *     of the same rule, which is no cycle, so it needs a name of its own.
   */
  public record Source(int relation, boolean isQueryText, boolean inBraces) {
    public Source(int relation, boolean isQueryText) {
      this(relation, isQueryText, false);
    }

    public Source braces() {
      return new Source(relation, isQueryText, true);
    }
  }

  /**
   * The steps of all its rules.
   *
   * @param calls the branches that make calls, by their call site
   * @param forwards whether some rule ends in a {@link Step.Forward}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and read for every binding.
  public record Steps(
      Branch[] roots, int frameSize, Branch[] calls, boolean forwards, boolean readsFacts) {}

  public Plan(
      Goal goal,
      Source source,
      boolean selfContained,
      boolean staysAtPeer,
      boolean isPublic,
      boolean joinsCalls,
      Steps steps) {
    this.joinsCalls = joinsCalls;
    this.staysAtPeer = staysAtPeer;
    this.isPublic = isPublic;
    this.goal = goal;
    this.source = source;
    this.selfContained = selfContained;
    this.bindingWidth = goal.adornment().given();
    this.answerWidth = goal.answerWidth();
    this.forwards = steps.forwards();
    this.frameSize = steps.frameSize();
    this.calls = steps.calls();
    this.readsFacts = steps.readsFacts();
    this.shapeHash = (goal.hashCode() * 31 + frameSize) * 31 + calls.length;
    this.roots = steps.roots();
    this.continuation =
        isQueryBody() && goal.evidence() == Evidence.NONE && roots.length > 0
            ? Continuation.after(roots[0])
            : null;
  }

  /** What the evaluator has made of it, and keeps for as long as the plan lasts. */
  public @Nullable Object attachment() {
    return attachment;
  }

  /** Returns the first that any thread has given. */
  public synchronized Object attach(Object made) {
    Object first = requireNonNullElse(attachment, made);
    attachment = first;
    return first;
  }

  public Goal goal() {
    return goal;
  }

  public Source source() {
    return source;
  }

  /** Whether it is a query's body, which is evaluated once, and whose answers are the rows. */
  public boolean isQueryBody() {
    return goal.relation().equals(QUERY) && !source.inBraces() && bindingWidth == 0;
  }

  /** Null unless it is a query's body that begins with two such calls. */
  public @Nullable Continuation continuation() {
    return continuation;
  }

  /** Whether it needs no other peer and no recursion, and so can be evaluated inline. */
  public boolean isSelfContained() {
    return selfContained;
  }

  /** Whether it is known to need no other peer. It may still be recursive. */
  public boolean staysAtPeer() {
    return staysAtPeer;
  }

  /** Whether some rule ends in a {@link Step.Forward}. Such a goal keeps no answers of its own. */
  public boolean forwards() {
    return forwards;
  }

  /** Whether the program that it was made from exports its relation to all. */
  public boolean isPublic() {
    return isPublic;
  }

  /**
   * Whether its own answers may rest on what another peer has told this one. Tail calls don't
   * count, since their answers never come back here.
   */
  public boolean joinsCalls() {
    return joinsCalls;
  }

  /** Whether it looks anything up, itself or in a call that is evaluated inline. */
  public boolean readsFacts() {
    return readsFacts;
  }

  /** Whether its answers are just the stored facts that match its binding, one for each. */
  public boolean givesStoredFacts() {
    Adornment adornment = goal.adornment();
    return roots.length == 1
        && roots[0].step() instanceof Step.Lookup lookup
        && lookup.index().relation().equals(goal.relation())
        && selfContained
        && adornment.given() + adornment.wanted() == adornment.arity();
  }

  /** No other plan in this process has the same. */
  public long serial() {
    return serial;
  }

  /** Tells most of one program's plans apart, and is the same in every run. */
  public int shapeHash() {
    return shapeHash;
  }

  public Branch[] roots() {
    return roots;
  }

  public int frameSize() {
    return frameSize;
  }

  public int bindingWidth() {
    return bindingWidth;
  }

  public int answerWidth() {
    return answerWidth;
  }

  /** A frame whose binding is still to be filled in. */
  public Value[] newFrame(Value peer, Date today) {
    var frame = new Value[frameSize];
    frame[0] = peer;
    frame[1] = today;
    return frame;
  }

  /** The frame for a call whose binding is in its caller's frame. */
  public Value[] newFrame(Value peer, Date today, Operands binding, Value[] callers) {
    Value[] frame = newFrame(peer, today);
    frame[Operand.Slot.SUBJECT.index()] = Operand.Slot.SUBJECT.in(callers);
    for (int i = 0; i < bindingWidth; i++) {
      frame[BINDING_SLOT + i] = binding.at(i, callers);
    }
    return frame;
  }

  public int callSites() {
    return calls.length;
  }

  /** The branch whose {@link Branch#callSite} this is. */
  public Branch callSite(int number) {
    return calls[number];
  }
}
