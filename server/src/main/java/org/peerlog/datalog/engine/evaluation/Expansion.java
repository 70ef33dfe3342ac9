package org.peerlog.datalog.engine.evaluation;

import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;

/**
 * What comes of running a subgoal's rules as far as they go without another subgoal's help. Given
 * the fact {@code link(home, news, bob)}, the subgoal {@code reach(home, X, S)} expands to two
 * effects: the answer {@code (news, bob)}, and the tail call {@code reach@bob(news, X, S)}.
 *
 * <p>An expansion depends on the peer's rules and facts, but not on who asked, and so may serve
 * many queries. A worker has one of these objects, which is valid until it next evaluates.
 */
public final class Expansion {
  // An effect starts with a varint: a call site's number, and one of these in the low bits.
  static final int ANSWER = 0;
  static final int FORWARD = 1;
  static final int ANSWER_AND_FORWARD = 2;
  static final int SUSPEND = 3;
  static final int KIND_BITS = 2;

  private final Row effects = new Row();
  private int fuel;
  private boolean isFinal;
  private List<Paused> paused = List.of();
  private List<String> errors = List.of();

  private final ByteReader reader = new ByteReader(effects.bytes());
  private final Row row = new Row();
  private final Arguments arguments = new Arguments();

  /** Calls are named by their {@link org.peerlog.datalog.plan.Branch#callSite}. */
  public interface Handler {
    /** The same answer may come more than once. */
    void answer(Row answer);

    /** A tail call, whose answers are this subgoal's. */
    void forward(int callSite, Arguments arguments);

    /**
     * A tail call whose arguments are also an answer. Every step of a transitive closure is one,
     * and the two can then travel as one tuple.
     */
    void answerAndForward(int callSite, Arguments arguments);

    /**
     * A call whose answers the rule needs before it can go on.
     *
     * @param frame the call's probes, if it has any, and then the branch's live variables
     */
    void suspend(int callSite, Arguments arguments, Row frame);
  }

  /** What it cost to work out, also if it was remembered. */
  public int fuel() {
    return fuel;
  }

  /** The work that is left because the fuel ran out. */
  public List<Paused> paused() {
    return paused;
  }

  /** Why some rows could not be worked out. */
  public List<String> errors() {
    return errors;
  }

  /** Whether its answers are all that the subgoal has. */
  public boolean isFinal() {
    return isFinal;
  }

  /** Whether the subgoal surely has no answers. */
  public boolean isEmpty() {
    return isFinal && effects.length() == 0;
  }

  public void replay(Handler handler) {
    ByteReader in = reader.wrap(effects);
    while (in.remaining() > 0) {
      int code = in.getInt();
      int kind = code & ((1 << KIND_BITS) - 1);
      in.getRow(row);
      if (kind == ANSWER) {
        handler.answer(row);
        continue;
      }
      arguments.wrap(row, in.getInt(), in.getInt() - 1);
      switch (kind) {
        case FORWARD -> handler.forward(code >> KIND_BITS, arguments);
        case ANSWER_AND_FORWARD -> handler.answerAndForward(code >> KIND_BITS, arguments);
        default -> handler.suspend(code >> KIND_BITS, arguments, in.getRow(row));
      }
    }
  }

  Row effects() {
    return effects;
  }

  /** Makes this an expansion that has no errors and nothing paused. */
  Expansion set(byte[] bytes, int from, int to, int fuel, boolean isFinal) {
    effects.wrap(bytes, from, to);
    this.fuel = fuel;
    this.isFinal = isFinal;
    if (!isWhole()) {
      paused = List.of();
      errors = List.of();
    }
    return this;
  }

  Expansion leaving(List<Paused> paused, List<String> errors) {
    this.paused = paused;
    this.errors = errors;
    isFinal &= isWhole();
    return this;
  }

  /** Whether nothing is paused and nothing has failed. */
  public boolean isWhole() {
    return paused.isEmpty() && errors.isEmpty();
  }
}
