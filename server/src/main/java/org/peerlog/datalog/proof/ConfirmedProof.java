package org.peerlog.datalog.proof;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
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
 * Rebuilds a proof at its origin, from steps that came straight from their own peers. A step that
 * another peer relayed is hearsay, and only tells the origin what to ask.
 *
 * <p>Invariant: each step of the result, with its list of premises, was given to the origin by the
 * peer that it names, and none rests on itself.
 */
public final class ConfirmedProof {
  /** Each reply has a whole proof, which may be as long as the first. */
  private static final int REPLY_BYTES = 16 << 20;

  private static final int MOST_CLAIMS_ASKED = 256;

  /** Claims that a member made up count at their peers as the origin's own wrong guesses. */
  private static final int MOST_ASKED_IN_VAIN = 64;

  private static final int MOST_ABSENCES = 1024;
  private static final int MOST_PREMISES_KEPT = SizeLimits.PROOF_BYTES / 4;
  private static final long FUEL_PER_STEP = 8;

  /** Steps that were given at different times may rest on each other, round a loop. */
  private static final int MOST_RETRIES = 4;

  /** What the origin is to do next. */
  public sealed interface Next {}

  /** Run this query at the proof's versions, and {@link #add} each row's proof. */
  public record Ask(ClaimQuery claims) implements Next {}

  public record Done(Text proof) implements Next {}

  /** A step of {@code citedBy} has a premise whose peer has given no proof of it. */
  public record Unconfirmed(Claim premise, Claim citedBy) implements Next {}

  /**
   * @param premises each as its {@link Claim#statement}
   */
  private record Step(Claim claim, List<Claim> premises) {}

  /**
   * @param isGiven whether the citing step is, or is only hearsay
   */
  private record Citation(Claim premise, Claim citedBy, boolean isGiven) {}

  /** By statement, in the order in which they came. */
  private final Map<Claim, List<Step>> given = new LinkedHashMap<>();

  private final Map<Claim, Step> hearsay = new HashMap<>();
  private final Set<Claim> asked = new HashSet<>();
  private final Deque<Claim> toAsk = new ArrayDeque<>();
  private final List<Claim> lastAsked = new ArrayList<>();
  private final Claim root;
  private final int claimsPerQuery;
  private int premisesKept;
  private int retries;
  private long askedInVain;

  /**
   * @param draft as the origin's engine gave it
   * @throws MalformedException unless it is a proof
   */
  public ConfirmedProof(Text draft) {
    root = Proof.rootOf(draft).statement();
    add(draft);
    claimsPerQuery = Math.clamp(REPLY_BYTES / draft.utf8().length, 1, MOST_CLAIMS_ASKED);
  }

  public Next next() {
    askedInVain += lastAsked.stream().filter(each -> !each.isLeaf() && !isGiven(each)).count();
    if ((toAsk.isEmpty() || askedInVain > MOST_ASKED_IN_VAIN) && review() instanceof Next end) {
      return end;
    }
    lastAsked.clear();
    while (lastAsked.size() < claimsPerQuery && toAsk.poll() instanceof Claim claim) {
      lastAsked.add(claim);
    }
    return new Ask(ClaimQuery.of(lastAsked));
  }

  /** Null if there is more to ask, which is then queued. */
  private @Nullable Next review() {
    toAsk.clear();
    Map<Claim, Step> proved = wellFoundedSteps();
    boolean isProved = proved.containsKey(root);
    List<Citation> open = isProved ? absencesIn(proved) : unprovedCitations(proved);
    List<Citation> unconfirmed = open.stream().filter(each -> !isGiven(each.premise)).toList();
    if (isProved && unconfirmed.isEmpty()) {
      return new Done(write(proved));
    }
    boolean mayAsk =
        askedInVain <= MOST_ASKED_IN_VAIN && (!isProved || unconfirmed.size() <= MOST_ABSENCES);
    if (mayAsk && queue(unconfirmed)) {
      return null;
    }
    Optional<Citation> refuted = unconfirmed.stream().filter(Citation::isGiven).findFirst();
    if (mayAsk && refuted.isEmpty() && retries++ < MOST_RETRIES) {
      asked.clear();
      if (queue(retries % 2 == 0 ? open : open.reversed())) {
        return null;
      }
    }
    Citation last = refuted.orElseGet(open::getLast);
    return new Unconfirmed(last.premise, last.citedBy);
  }

  private boolean isGiven(Claim statement) {
    return given.containsKey(statement);
  }

  /** Whether any was new. */
  private boolean queue(List<Citation> citations) {
    for (Citation each : citations) {
      if (ClaimQuery.canAsk(each.premise) && asked.add(each.premise)) {
        toAsk.add(each.premise);
      }
    }
    return !toAsk.isEmpty();
  }

  /**
   * The least fixpoint of the given steps. A statement's first step is preferred, since the draft's
   * may show more than any later one. Absences pass for now: see {@link #absencesIn}.
   */
  private Map<Claim, Step> wellFoundedSteps() {
    record Candidate(Step step, int rank, Set<Claim> unproved) {}
    var ready = new PriorityQueue<>(Comparator.comparingInt(Candidate::rank));
    Map<Claim, List<Candidate>> waiting = new HashMap<>();
    for (List<Step> steps : given.values()) {
      for (int rank = 0; rank < steps.size(); rank++) {
        Step step = steps.get(rank);
        Fuel.spend(FUEL_PER_STEP * (1 + step.premises.size()), 0);
        var candidate = new Candidate(step, rank, new HashSet<>());
        for (Claim premise : step.premises) {
          if (!premise.isLeaf() && candidate.unproved.add(premise)) {
            waiting.computeIfAbsent(premise, _ -> new ArrayList<>()).add(candidate);
          }
        }
        if (candidate.unproved.isEmpty()) {
          ready.add(candidate);
        }
      }
    }
    Map<Claim, Step> proved = new HashMap<>();
    while (ready.poll() instanceof Candidate next) {
      Claim statement = next.step.claim.statement();
      if (proved.putIfAbsent(statement, next.step) == null) {
        for (Candidate each : waiting.getOrDefault(statement, List.of())) {
          if (each.unproved.remove(statement) && each.unproved.isEmpty()) {
            ready.add(each);
          }
        }
      }
    }
    return proved;
  }

  /**
   * What the root still waits for. Hearsay is followed too, so that one query can ask a whole chain
   * of peers. A peer's reply will have its own premises, so those are left out.
   */
  private List<Citation> unprovedCitations(Map<Claim, Step> proved) {
    List<Citation> found = new ArrayList<>();
    Set<Claim> seen = new HashSet<>(Set.of(root));
    var unvisited = new ArrayDeque<>(seen);
    while (unvisited.poll() instanceof Claim claim) {
      List<Step> heard = hearsay.get(claim) instanceof Step step ? List.of(step) : List.of();
      for (Step step : given.getOrDefault(claim, heard)) {
        for (Claim premise : step.premises) {
          if (premise.isLeaf() || proved.containsKey(premise)) {
            continue;
          }
          if (isGiven(claim) || !premise.peer().equals(claim.peer())) {
            found.add(new Citation(premise, claim, isGiven(claim)));
          }
          if (seen.add(premise)) {
            unvisited.add(premise);
          }
        }
      }
    }
    return found;
  }

  /**
   * These are asked last, and all of them whatever the replies. An absence may be of a relation
   * that only the origin may read, and the peer that cited it must not learn from a later call that
   * it had guessed right.
   */
  private List<Citation> absencesIn(Map<Claim, Step> proved) {
    List<Citation> found = new ArrayList<>();
    Set<Claim> seen = new HashSet<>(Set.of(root));
    var unvisited = new ArrayDeque<>(seen);
    while (unvisited.poll() instanceof Claim claim) {
      for (Claim premise : requireNonNull(proved.get(claim)).premises) {
        if (premise.by() == By.ABSENCE) {
          found.add(new Citation(premise, claim, /* isGiven= */ true));
        } else if (!premise.isLeaf() && seen.add(premise)) {
          unvisited.add(premise);
        }
      }
    }
    return found;
  }

  /** Shared premises are written out each time, if that fits. */
  private Text write(Map<Claim, Step> proved) {
    return write(proved, null) instanceof Text tree
        ? tree
        : requireNonNull(write(proved, new HashSet<>()));
  }

  private @Nullable Text write(Map<Claim, Step> proved, @Nullable Set<Claim> written) {
    var out = new ByteWriter(64);
    var unwritten = new ArrayDeque<>(List.of(root));
    while (unwritten.poll() instanceof Claim claim) {
      Fuel.spend(FUEL_PER_STEP + claim.arguments().size(), 0);
      Step step = claim.isLeaf() ? new Step(claim, List.of()) : requireNonNull(proved.get(claim));
      if (written != null && !step.premises.isEmpty() && !written.add(claim)) {
        Proof.putStep(out, claim.as(By.REPEATED), 0);
      } else {
        Proof.putStep(out, step.claim, step.premises.size());
        step.premises.reversed().forEach(unwritten::addFirst);
      }
      if (written == null && out.size() > SizeLimits.PROOF_BYTES) {
        return null;
      }
    }
    return new Text(out.toArray());
  }

  /**
   * @throws MalformedException unless it is a proof
   */
  public void add(Text proof) {
    record Open(Step step, int hops) {}
    var path = new ArrayDeque<Open>();
    Proof.visit(
        proof,
        new Proof.Visitor() {
          @Override
          public void enter(Claim claim) {
            Fuel.spend(FUEL_PER_STEP + claim.arguments().size(), 0);
            int hops = 0;
            if (path.peek() instanceof Open(Step parent, int above)) {
              hops = Proof.hopsTo(claim, parent.claim, above);
              // A withheld step says nothing that its peer could be asked, so it is the teller's.
              parent.premises.add(
                  claim.by() == By.WITHHELD && hops == Proof.RELAYED
                      ? Claim.withheld(parent.claim.peer())
                      : claim.statement());
            }
            path.push(new Open(new Step(claim, new ArrayList<>()), hops));
          }

          @Override
          public void leave() {
            Open left = path.pop();
            if (!path.isEmpty() || !given.containsKey(root)) { // A reply's root is another query.
              keep(left.step, left.hops < Proof.RELAYED);
            }
          }
        });
  }

  private void keep(Step step, boolean isGiven) {
    Claim statement = step.claim.statement();
    if (step.claim.by() == By.REPEATED || ClaimQuery.isScaffolding(step.claim)) {
      return;
    }
    if (isGiven) {
      List<Step> known = given.computeIfAbsent(statement, _ -> new ArrayList<>(1));
      Fuel.spend(known.size(), 0);
      if (known.contains(step)) {
        return;
      }
      known.add(step);
    } else if (hearsay.putIfAbsent(statement, step) != null) {
      return;
    }
    premisesKept += 1 + step.premises.size();
    if (premisesKept > MOST_PREMISES_KEPT) {
      throw new MalformedException("its steps have no end");
    }
  }
}
