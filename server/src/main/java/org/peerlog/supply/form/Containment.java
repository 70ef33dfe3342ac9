package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.IntStack;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * Finds the products that contain a part, by climbing the bills. They are those of its assemblies,
 * so one depth-first search settles all that it passes. The parts of a loop have the same products,
 * and are settled together, by Gabow's algorithm for strongly connected components.
 *
 * <p>Invariant: each line is climbed at most once, however many findings lie below it.
 */
final class Containment {
  private static final int UNMET = 0;
  private static final int MARK = -1;

  private final Bills bills;
  private final Holders holders;
  private final ProductSets sets;
  private final IntUnaryOperator placeOf;
  private final boolean climbsAll;

  /** By part: its set plus one once it is settled, and before that ~ its index in {@link #open}. */
  private final Ints states;

  /** The parts that have been met and are not settled. */
  private final IntStack open;

  /** For each group of open parts that are known to be one loop: where it begins in that list. */
  private final IntStack groups;

  /** The parts to climb to. Below those above an open part lies ~ its index. */
  private final IntStack toClimb;

  /** For each open part, a {@link #MARK} and then the sets that have been found above it. */
  private final IntStack found;

  /**
   * @param placeOf a part's place among the products, or -1
   */
  Containment(
      Bills bills,
      Holders holders,
      ProductSets sets,
      IntUnaryOperator placeOf,
      MemoryAccount memory) {
    this(bills, holders, sets, placeOf, /* climbsAll= */ true, memory);
  }

  private Containment(
      Bills bills,
      Holders holders,
      ProductSets sets,
      IntUnaryOperator placeOf,
      boolean climbsAll,
      MemoryAccount memory) {
    this.climbsAll = climbsAll;
    this.bills = bills;
    this.holders = holders;
    this.sets = sets;
    this.placeOf = placeOf;
    states = new Ints(memory);
    open = new IntStack(memory);
    groups = new IntStack(memory);
    toClimb = new IntStack(memory);
    found = new IntStack(memory);
  }

  /** Climbs from a part only to those whose sources have all of its own. */
  Containment onlyWhereFollowed(MemoryAccount memory) {
    return new Containment(bills, holders, sets, placeOf, /* climbsAll= */ false, memory);
  }

  /** The set of the products that are this part, or contain it. */
  int productsWith(int start) {
    if (states.get(start) == UNMET) {
      toClimb.push(start);
    }
    while (!toClimb.isEmpty()) {
      int next = toClimb.pop();
      if (next < 0) {
        leave(~next);
      } else {
        arriveAt(next);
      }
    }
    return states.get(start) - 1;
  }

  private void arriveAt(int part) {
    Fuel.spend(1, 0);
    int state = states.get(part);
    if (state > 0) {
      note(state - 1);
    } else if (state < 0) {
      while (groups.top() > ~state) {
        groups.pop();
      }
    } else {
      states.set(part, ~open.size());
      groups.push(open.size());
      toClimb.push(~open.size());
      open.push(part);
      found.push(MARK);
      forEachAbove(part, toClimb::push);
    }
  }

  /** All above the open part with that index has been climbed. */
  private void leave(int index) {
    if (groups.top() != index) {
      return; // It is on a loop with an earlier part, which will settle it.
    }
    groups.pop();
    for (int member = open.size() - 1; member >= index; member--) {
      for (int set = found.pop(); set != MARK; set = found.pop()) {
        sets.add(set);
      }
      int place = placeOf.applyAsInt(open.get(member));
      if (place >= 0) {
        sets.addProduct(place);
      }
    }
    int products = sets.finish();
    while (open.size() > index) {
      states.set(open.pop(), products + 1);
    }
    note(products);
  }

  private void note(int set) {
    if (!found.isEmpty() && found.top() != set) {
      found.push(set);
    }
  }

  /** Adds to these parts all that contain one of them. */
  void addAllAbove(BitSet parts) {
    parts.stream().forEach(toClimb::push);
    while (!toClimb.isEmpty()) {
      Fuel.spend(1, 0);
      forEachAbove(
          toClimb.pop(),
          above -> {
            if (!parts.get(above)) {
              parts.set(above);
              toClimb.push(above);
            }
          });
    }
  }

  private void forEachAbove(int part, IntConsumer action) {
    for (int use = bills.newestUse(part); use != Chains.END; use = bills.olderUse(use)) {
      if (climbsAll || holders.passesOnLines(bills.assemblyOf(use))) {
        action.accept(bills.assemblyOf(use));
      }
    }
    IntList above = holders.of(part);
    for (int i = 0; i < above.size(); i++) {
      if (climbsAll || holders.follows(above.getInt(i))) {
        action.accept(above.getInt(i));
      }
    }
  }
}
