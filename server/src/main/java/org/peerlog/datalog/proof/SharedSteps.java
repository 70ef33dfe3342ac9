package org.peerlog.datalog.proof;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.proof.Proof.By;
import org.peerlog.datalog.proof.Proof.Claim;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;

/**
 * Rewrites a proof so that each rule's step has its premises only where it first appears. As a
 * plain tree, a proof whose premises are shared can double at every step.
 *
 * <p>Invariant: steps are shared only at one distance from the root. Otherwise a peer that is
 * called could have its account of another's step take the place of the true one.
 */
public final class SharedSteps implements Proof.Visitor {
  private static final long FUEL_PER_STEP = 8;

  /** More could hardly fit in a proof. It bounds what is held while one is rewritten. */
  private static final int MOST_STEPS = SizeLimits.PROOF_BYTES / 16;

  private record Place(Claim claim, int hops) {}

  private record Step(Place place, List<Place> premises) {}

  private final Deque<Step> path = new ArrayDeque<>();
  private final Deque<Place> unwritten = new ArrayDeque<>();

  /** Of each claim, the derivation that ended first. So none can rest on itself. */
  private final Map<Place, List<Place>> derivations = new HashMap<>();

  /** Those that a premise gave as repeated, though it may have had their premises elsewhere. */
  private final Set<Place> repeated = new HashSet<>();

  private int kept;

  private SharedSteps() {}

  /** Whether the proof was rewritten so. One that rests on it should be too. */
  public static boolean areIn(Text proof) {
    return Proof.beginsWith(proof, By.RULE_SHARING_STEPS);
  }

  /** Null if there are too many steps even so, or if a premise is malformed. */
  public static @Nullable Text givenOnce(Claim claim, List<Text> premises) {
    var steps = new SharedSteps();
    steps.enter(claim);
    try {
      for (Text premise : premises) {
        Proof.visit(premise, steps);
        if (steps.kept > MOST_STEPS) {
          return null;
        }
      }
    } catch (MalformedException _) {
      return null;
    }
    steps.leave();
    return steps.write();
  }

  @Override
  public void enter(Claim claim) {
    Fuel.spend(FUEL_PER_STEP + claim.arguments().size(), 0);
    Claim plain = claim.by() == By.REPEATED ? claim.as(By.RULE) : claim;
    Step parent = path.peekLast();
    int hops = parent == null ? 0 : Proof.hopsTo(claim, parent.place.claim, parent.place.hops);
    var place = new Place(plain, hops);
    if (claim.by() == By.REPEATED) {
      repeated.add(place);
    }
    (parent == null ? unwritten : parent.premises).add(place);
    path.addLast(new Step(place, new ArrayList<>()));
  }

  @Override
  public void leave() {
    Step step = path.removeLast();
    if (!step.premises.isEmpty() && derivations.putIfAbsent(step.place, step.premises) == null) {
      kept += step.premises.size();
    }
  }

  private Text write() {
    var out = new ByteWriter(64);
    for (boolean isRoot = true; unwritten.poll() instanceof Place place; isRoot = false) {
      Claim claim = place.claim;
      List<Place> premises = derivations.replace(place, List.of());
      if (premises == null) {
        Proof.putStep(out, repeated.contains(place) ? claim.as(By.REPEATED) : claim, 0);
      } else if (premises.isEmpty()) {
        Proof.putStep(out, claim.as(By.REPEATED), 0);
      } else {
        boolean isMarked = isRoot && claim.by() == By.RULE;
        Proof.putStep(out, isMarked ? claim.as(By.RULE_SHARING_STEPS) : claim, premises.size());
        premises.reversed().forEach(unwritten::addFirst);
      }
    }
    return new Text(out.toArray());
  }
}
