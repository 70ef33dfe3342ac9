package org.peerlog.plan;

import java.util.List;

/**
 * How to evaluate one goal. A frame starts with the peer's name and then the binding. Equal only to
 * itself.
 */
public final class Plan {
  private final Goal goal;
  private final Source source;
  private final boolean selfContained;
  private final boolean isPublic;
  private final boolean joinsCalls;
  private final StepTree tree;
  private final List<Lead> leads;

  /**
   * Whose rules these are.
   *
   * @param relation the ordinal of the rules' head, which names it opaquely in a chain of negations
   * @param isQueryText whether a client wrote them, rather than the peer's owner
   * @param inBraces whether they are an aggregate's body. A negation there lies under the aggregate
   *     of the same rule, which is no cycle, so it needs a name of its own.
   */
  public record Source(int relation, boolean isQueryText, boolean inBraces) {
    Source(int relation, boolean isQueryText) {
      this(relation, isQueryText, false);
    }

    Source braces() {
      return new Source(relation, isQueryText, true);
    }
  }

  Plan(
      Goal goal,
      Source source,
      boolean selfContained,
      boolean isPublic,
      boolean joinsCalls,
      StepTree tree,
      List<Lead> leads) {
    this.leads = leads;
    this.joinsCalls = joinsCalls;
    this.isPublic = isPublic;
    this.goal = goal;
    this.source = source;
    this.selfContained = selfContained;
    this.tree = tree;
  }

  public Goal goal() {
    return goal;
  }

  public Source source() {
    return source;
  }

  /** Whether it needs no other peer and no recursion, and so can be finished on the spot. */
  public boolean isSelfContained() {
    return selfContained;
  }

  /** Whether some rule ends in a {@link Step.Forward}. Such a goal keeps no answers of its own. */
  public boolean forwards() {
    return tree.forwards();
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

  public List<Lead> leads() {
    return leads;
  }

  public Branch[] roots() {
    return tree.roots();
  }

  public int frameSize() {
    return tree.frameSize();
  }

  public int callSites() {
    return tree.callSites();
  }
}
