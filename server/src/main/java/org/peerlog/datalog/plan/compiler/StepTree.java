package org.peerlog.datalog.plan.compiler;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Match;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;

/** The steps of a goal's rules, merged wherever rules begin alike. */
final class StepTree {
  private static final long STEP_STEPS = 10;

  private final Map<Integer, Branch> calls = new TreeMap<>();
  private int callSites;

  private StepTree() {}

  /** A step in one rule: it fills the slots from {@code slotsBefore} up to {@code slotsAfter}. */
  record Placed(Step step, int slotsBefore, int slotsAfter) {
    /** If this is a negation, the call that goes on exactly when it does not. */
    @Nullable Placed affirmation() {
      if (!(step instanceof Step.Await await) || await.fold() != null) {
        return null;
      }
      var noColumns = new Match(new Operands(List.of()), slotsBefore);
      return new Placed(new Step.Call(await.target(), noColumns, 0, null), slotsBefore, slotsAfter);
    }
  }

  static Plan.Steps of(List<List<Placed>> rules, int bindingWidth) {
    var tree = new StepTree();
    Branch[] roots = tree.merge(rules, 0, new BitSet());
    List<Placed> all = rules.stream().flatMap(List::stream).toList();
    return new Plan.Steps(
        roots,
        all.stream()
            .mapToInt(Placed::slotsAfter)
            .reduce(Plan.BINDING_SLOT + bindingWidth, Math::max),
        tree.calls.values().toArray(Branch.NONE),
        all.stream().anyMatch(placed -> placed.step() instanceof Step.Forward),
        all.stream().map(Placed::step).anyMatch(StepTree::readsFacts));
  }

  /** Also adds to {@code read} every slot that the merged steps read. */
  private Branch[] merge(List<List<Placed>> rules, int depth, BitSet read) {
    Map<Placed, List<List<Placed>>> alike = new LinkedHashMap<>();
    for (List<Placed> rule : rules) {
      if (depth < rule.size()) {
        Fuel.spend(2, 0);
        alike.computeIfAbsent(rule.get(depth), _ -> new ArrayList<>()).add(rule);
      }
    }
    Map<Placed, List<List<Placed>>> affirming = new HashMap<>();
    for (Placed placed : List.copyOf(alike.keySet())) {
      if (placed.affirmation() instanceof Placed opposite && alike.containsKey(opposite)) {
        affirming.put(placed, alike.remove(opposite));
      }
    }
    List<Branch> branches = new ArrayList<>();
    alike.forEach(
        (placed, sharing) -> {
          Step step = placed.step();
          boolean calls =
              step instanceof Step.Call
                  || step instanceof Step.Await
                  || step instanceof Step.Forward;
          int callSite = calls ? callSites++ : -1;
          var later = new BitSet();
          Branch[] next = merge(sharing, depth + 1, later);
          Branch[] refuted = merge(affirming.getOrDefault(placed, List.of()), depth + 1, later);
          BitSet live = later.get(0, placed.slotsBefore());
          if (step instanceof Step.Call call) {
            // An answer is matched against the frame after it has been parked.
            call.match()
                .operands()
                .flatMapToInt(Operand::slots)
                .filter(slot -> slot < placed.slotsBefore())
                .forEach(live::set);
          }
          boolean once = later.get(placed.slotsBefore(), placed.slotsAfter()).isEmpty();
          Fuel.spend(
              STEP_STEPS + live.cardinality() / 8, (long) Integer.BYTES * live.cardinality());
          // The first slots are the same in every frame, and need not be kept.
          int[] kept = live.stream().filter(slot -> slot >= Plan.BINDING_SLOT).toArray();
          branches.add(
              new Branch(
                  step,
                  next,
                  refuted,
                  kept,
                  once,
                  step instanceof Step.Lookup lookup && isDistinct(lookup, later),
                  callSite));
          if (calls) {
            this.calls.put(callSite, branches.getLast());
          }
          read.or(live);
          step.operands()
              .flatMapToInt(Operand::slots)
              .filter(slot -> slot < placed.slotsBefore())
              .forEach(read::set);
        });
    return branches.toArray(Branch.NONE);
  }

  /** See {@link Branch#distinct}. */
  private static boolean isDistinct(Step.Lookup lookup, BitSet readLater) {
    List<Integer> columns = lookup.index().columns();
    int key = lookup.key().size();
    return key > 0
        && key + 1 < columns.size()
        && lookup.match().comparedColumns().allMatch(columns.subList(0, key)::contains)
        && columns.stream()
            .skip(key + 1)
            .flatMapToInt(column -> lookup.match().columns().get(column).slots())
            .noneMatch(readLater::get);
  }

  private static boolean readsFacts(Step step) {
    return step instanceof Step.Lookup
        || (step instanceof Step.Call call && call.target().local() != null)
        || (step instanceof Step.Await await && await.target().local() != null);
  }
}
