package org.peerlog.engine.evaluation;

import java.util.List;
import org.peerlog.plan.Branch;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.plan.Target;
import org.peerlog.value.ByteReader;
import org.peerlog.value.Row;

/**
 * What comes of running a subgoal's rules as far as they go without another subgoal's help. Given
 * the fact {@code bom(wing, spar, forge)}, the subgoal {@code source(wing, X, M)} expands to:
 *
 * <pre>
 * answer    (spar, forge)
 * forward   source(spar) to forge
 * </pre>
 *
 * <p>It depends on the peer's rules and facts, but not on who asked, and so may serve many queries.
 *
 * @param effects the encoded answers and calls, which are valid until this worker next evaluates
 * @param fuel what it cost to work out, also when it was remembered
 * @param makesCalls whether any of the effects is a call
 * @param paused the work that is left because the fuel ran out
 * @param errors why some rows could not be worked out
 */
public record Expansion(
    Plan plan,
    Row effects,
    int fuel,
    boolean makesCalls,
    List<Paused> paused,
    List<String> errors) {
  /** An effect starts with this, or else with its call site's number plus one. */
  static final int ANSWER = 0;

  /** A call's arguments are the name of the peer to ask, and then the binding. */
  public interface Handler {
    /** The same answer may come more than once. */
    void answer(Row answer);

    /** A tail call, whose answers are this subgoal's. */
    void forward(Target target, Row arguments);

    /**
     * A call whose answers the rule needs before it can go on.
     *
     * @param frame the call's probes, if it has any, and then the branch's live variables
     */
    void suspend(Branch branch, Row arguments, Row frame);
  }

  /** Whether these are all the subgoal's answers. */
  public boolean isFinal() {
    return !makesCalls && paused.isEmpty() && errors.isEmpty();
  }

  /** Whether the subgoal surely has no answers. */
  public boolean isEmpty() {
    return effects.length() == 0 && isFinal();
  }

  public void replay(Handler handler) {
    for (ByteReader in = effects.reader(); in.remaining() > 0; ) {
      int code = in.getInt();
      if (code == ANSWER) {
        handler.answer(in.getRow());
      } else if (plan.callSite(code - 1).step() instanceof Step.Forward forward) {
        handler.forward(forward.target(), in.getRow());
      } else {
        handler.suspend(plan.callSite(code - 1), in.getRow(), in.getRow());
      }
    }
  }
}
