package org.peerlog.datalog.proof;

import static java.util.stream.Collectors.joining;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * A proof tree as bytes: each step, then its premises. It travels as one more column of an answer,
 * so the engine needs no second protocol for it. A table keeps only the first proof of each answer,
 * which can't rest on itself.
 */
public final class Proof {
  /** What a step rests on. */
  public enum By {
    QUERY,
    RULE,
    FACT,
    ABSENCE,
    AGGREGATE,
    WITHHELD,

    /** A rule's step whose premises are given where it first appears. */
    REPEATED,

    /** A rule's step below which no step is given twice. See {@link SharedSteps}. */
    RULE_SHARING_STEPS
  }

  /**
   * @param arguments empty where a negation says "for no value"
   */
  public record Claim(By by, Value peer, String relation, List<Optional<Value>> arguments) {
    Claim as(By other) {
      return new Claim(other, peer, relation, arguments);
    }

    static Claim withheld(Value peer) {
      return new Claim(By.WITHHELD, peer, "", List.of());
    }

    /** What it says, whether a fact or a rule makes that true. */
    Claim statement() {
      return by == By.FACT || by == By.REPEATED ? as(By.RULE) : this;
    }

    /** Whether it is of a kind that no step derives. */
    boolean isLeaf() {
      return by == By.ABSENCE || by == By.WITHHELD;
    }

    @Override
    public String toString() {
      return arguments.stream()
          .map(argument -> argument.map(Value::toString).orElse("_"))
          .collect(joining(", ", (by == By.ABSENCE ? "not " : "") + relation + "(", ")"));
    }
  }

  /** Hears a proof from the root down. */
  public interface Visitor {
    void enter(Claim claim);

    void leave();
  }

  /** The {@link #hopsTo} a step that reached a proof's writer by way of a third peer. */
  static final int RELAYED = 2;

  private static final List<By> KINDS = List.of(By.values());

  private Proof() {}

  public static Text of(Claim claim, List<Text> premises) {
    var out =
        new ByteWriter(64 + premises.stream().mapToInt(premise -> premise.utf8().length).sum());
    putStep(out, claim, premises.size());
    premises.forEach(premise -> out.putRaw(premise.utf8(), 0, premise.utf8().length));
    return new Text(out.toArray());
  }

  /** The bytes may be another member's, and are not trusted to be a proof. */
  static boolean beginsWith(Text proof, By by) {
    return proof.utf8().length > 0 && proof.utf8()[0] == KINDS.indexOf(by);
  }

  static void putStep(ByteWriter out, Claim claim, int premises) {
    out.putByte(KINDS.indexOf(claim.by))
        .putValue(claim.peer)
        .putString(claim.relation)
        .putVarint(claim.arguments.size());
    for (Optional<Value> argument : claim.arguments) {
      out.putByte(argument.isPresent() ? 1 : 0);
      argument.ifPresent(out::putValue);
    }
    out.putVarint(premises);
  }

  public static Text withheld(Value peer) {
    return of(Claim.withheld(peer), List.of());
  }

  /** How often the peer changes on the way from the root to a premise, up to {@link #RELAYED}. */
  static int hopsTo(Claim premise, Claim parent, int hopsToParent) {
    return Math.min(RELAYED, hopsToParent + (premise.peer.equals(parent.peer) ? 0 : 1));
  }

  /**
   * @throws MalformedException as {@link #visit} does
   */
  public static Claim rootOf(Text proof) {
    List<Claim> first = new ArrayList<>(1);
    visit(
        proof,
        new Visitor() {
          @Override
          public void enter(Claim claim) {
            if (first.isEmpty()) {
              first.add(claim);
            }
          }

          @Override
          public void leave() {}
        });
    return first.getFirst();
  }

  /**
   * Uses no recursion, since a chain may be thousands of steps long.
   *
   * @throws MalformedException unless the bytes, some of which other members wrote, are one whole
   *     tree
   */
  public static void visit(Text proof, Visitor visitor) {
    var in = new ByteReader(proof.utf8());
    var premisesLeft = new IntArrayList();
    do {
      By by = KINDS.get(in.getInt(KINDS.size() - 1));
      Value peer = in.getValue();
      String relation = in.getName();
      List<Optional<Value>> arguments = new ArrayList<>();
      for (int left = in.getCount(); left > 0; left--) {
        arguments.add(in.getByte() == 0 ? Optional.empty() : Optional.of(in.getValue()));
      }
      visitor.enter(
          new Claim(by == By.RULE_SHARING_STEPS ? By.RULE : by, peer, relation, arguments));
      premisesLeft.add(in.getCount());
      while (!premisesLeft.isEmpty() && premisesLeft.topInt() == 0) {
        premisesLeft.popInt();
        visitor.leave();
      }
      if (!premisesLeft.isEmpty()) {
        premisesLeft.push(premisesLeft.popInt() - 1);
      }
    } while (!premisesLeft.isEmpty());
    if (in.remaining() > 0) {
      throw new MalformedException("there is more after the last step");
    }
  }
}
