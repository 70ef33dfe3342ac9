package org.peerlog.plan;

import java.util.List;
import org.peerlog.value.Date;
import org.peerlog.value.Value;

/**
 * How to evaluate one goal. A frame starts with the peer's name, the query's date, and then the
 * binding. Equal only to itself.
 */
public final class Plan {
  /** Stands for the name of a query's body. */
  public static final String QUERY = "?-";

  /** The slot of a frame at which the binding starts. */
  public static final int BINDING_SLOT = 2;

  private final Goal goal;
  private final Source source;
  private final boolean selfContained;
  private final boolean isPublic;
  private final boolean joinsCalls;
  private final boolean forwards;
  private final int bindingWidth;
  private final int answerWidth;
  private final int frameSize;
  private final int callSites;
  private final Branch[] roots;
  private final PrefetchHint[] leads;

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
   * @param forwards whether some rule ends in a {@link Step.Forward}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and read for every binding.
  public record Steps(Branch[] roots, int frameSize, int callSites, boolean forwards) {}

  public Plan(
      Goal goal,
      Source source,
      boolean selfContained,
      boolean isPublic,
      boolean joinsCalls,
      Steps steps,
      List<PrefetchHint> leads) {
    this.leads = leads.toArray(PrefetchHint[]::new);
    this.joinsCalls = joinsCalls;
    this.isPublic = isPublic;
    this.goal = goal;
    this.source = source;
    this.selfContained = selfContained;
    this.bindingWidth = goal.adornment().given();
    this.answerWidth = goal.answerWidth();
    this.forwards = steps.forwards();
    this.frameSize = steps.frameSize();
    this.callSites = steps.callSites();
    this.roots = steps.roots();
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

  /** Whether it needs no other peer and no recursion, and so can be finished on the spot. */
  public boolean isSelfContained() {
    return selfContained;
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

  public PrefetchHint[] leads() {
    return leads;
  }

  public Branch[] roots() {
    return roots;
  }

  public int bindingWidth() {
    return bindingWidth;
  }

  public int answerWidth() {
    return answerWidth;
  }

  /** The frame that its roots start from, for the binding that the array begins with. */
  public Value[] newFrame(Value peer, Date today, Value[] binding) {
    var frame = new Value[frameSize];
    frame[0] = peer;
    frame[1] = today;
    for (int i = 0; i < bindingWidth; i++) {
      frame[BINDING_SLOT + i] = binding[i];
    }
    return frame;
  }

  /** The same, for a binding that is still in its caller's frame. */
  public Value[] newFrame(Value peer, Date today, Operands binding, Value[] callers) {
    var frame = new Value[frameSize];
    frame[0] = peer;
    frame[1] = today;
    for (int i = 0; i < bindingWidth; i++) {
      frame[BINDING_SLOT + i] = binding.at(i, callers);
    }
    return frame;
  }

  public int frameSize() {
    return frameSize;
  }

  public int callSites() {
    return callSites;
  }
}
