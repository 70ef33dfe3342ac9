package org.peerlog.supply.form;

import static org.peerlog.supply.form.ProductSets.EMPTY;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.IntStack;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * Which products' own audits reach a part, and from which {@link Viewpoint} each sees it. Under the
 * standard rules those are the products that contain it. But a maker's own rules for {@code source}
 * may give a part and not what is inside it, or leave lines out.
 *
 * <p>Invariant: what one product's audit reaches never counts for another.
 */
final class ProductReach {
  private static final int LIST_BYTES = 128;

  private final Parts parts;
  private final Bills bills;
  private final Holders holders;
  private final ProductSets sets;
  private final IntUnaryOperator placeOf;

  /** The products whose audits ask for a part's sources. */
  private final Containment walking;

  /** By part: its set plus one, once that is known. */
  private final Ints reaching;

  /** The lines' parts, for each assembly that an audit may reach without those. */
  private final Int2ObjectMap<IntList> doubtfulBills = new Int2ObjectOpenHashMap<>(0);

  /** By part that leads only round a loop: the products that meet an unreached line first. */
  private final Ints endingEarly;

  /**
   * @param containment climbs every line and holder
   */
  ProductReach(
      Judgement judgement,
      Containment containment,
      ProductSets sets,
      IntUnaryOperator placeOf,
      MemoryAccount memory) {
    parts = judgement.parts();
    bills = judgement.bills();
    holders = judgement.holders();
    this.sets = sets;
    this.placeOf = placeOf;
    reaching = new Ints(memory);
    endingEarly = new Ints(memory);
    walking = holders.isAllFollowed() ? containment : containment.onlyWhereFollowed(memory);
    if (!holders.isAllFollowed()) {
      findDoubtfulBills(memory);
      if (judgement.isComplete()) {
        endLoopsAtUnreachedLines(memory);
      }
    }
  }

  private void findDoubtfulBills(MemoryAccount memory) {
    for (int use = 0; use < bills.useCount(); use++) {
      int assembly = bills.assemblyOf(use);
      if (!holders.passesOnLines(assembly) || !holders.of(assembly).isEmpty()) {
        memory.reserve(doubtfulBills.containsKey(assembly) ? 2 * Integer.BYTES : LIST_BYTES);
        doubtfulBills
            .computeIfAbsent(assembly, _ -> new IntArrayList(1))
            .add(bills.componentOf(use));
      }
    }
    doubtfulBills.values().forEach(lines -> lines.sort(parts::compare));
  }

  /** As {@link Bills#trace} does for one product. */
  private void endLoopsAtUnreachedLines(MemoryAccount memory) {
    var changed = new IntStack(memory);
    doubtfulBills.forEach(
        (assembly, lines) -> {
          for (int line : bills.isTraced(assembly) ? new int[0] : lines.toIntArray()) {
            endEarly(assembly, missing(line, of(assembly)), changed);
          }
        });
    while (!changed.isEmpty()) {
      int part = changed.pop();
      for (int use = bills.newestUse(part); use != Chains.END; use = bills.olderUse(use)) {
        endEarly(bills.assemblyOf(use), endingEarly.get(part), changed);
      }
    }
  }

  private void endEarly(int part, int products, IntStack changed) {
    Fuel.spend(1, 0);
    int all = sets.union(endingEarly.get(part), products);
    if (all != endingEarly.get(part)) {
      endingEarly.set(part, all);
      changed.push(part);
    }
  }

  /** The set of the products whose audits have a row for the part. */
  int of(int part) {
    if (holders.isAllFollowed()) {
      return walking.productsWith(part);
    }
    if (reaching.get(part) == 0) {
      IntList ways = new IntArrayList(holders.of(part));
      ways.add(part);
      reaching.set(part, sets.unionOf(ways, walking::productsWith) + 1);
    }
    return reaching.get(part) - 1;
  }

  /** Whether some audit may reach the part, and not all of its bill. */
  boolean mayMissLinesOf(int part) {
    return doubtfulBills.containsKey(part);
  }

  /** Divides the products that reach the part. */
  Map<Viewpoint, Integer> viewpointsOf(int part) {
    Map<Viewpoint, Integer> all = new LinkedHashMap<>(2);
    int rest = of(part);
    for (int line : doubtfulBills.getOrDefault(part, IntList.of()).toIntArray()) {
      int some = missing(line, rest);
      all.merge(new Viewpoint(false, line, false), some, sets::union);
      rest = sets.minus(rest, some);
    }
    all.put(Viewpoint.USUAL, rest);
    setApart(all, endingEarly.get(part), Viewpoint::leadingToUnreached);
    int place = placeOf.applyAsInt(part);
    setApart(all, place < 0 ? EMPTY : sets.only(place), Viewpoint::asProduct);
    all.values().removeIf(some -> some == EMPTY);
    return all;
  }

  private void setApart(Map<Viewpoint, Integer> all, int apart, UnaryOperator<Viewpoint> change) {
    if (apart != EMPTY) {
      new LinkedHashMap<>(all)
          .forEach(
              (viewpoint, some) -> {
                all.put(viewpoint, sets.minus(some, apart));
                all.put(change.apply(viewpoint), sets.intersection(some, apart));
              });
    }
  }

  /** Those of some products whose audits do not reach the part. */
  private int missing(int part, int some) {
    Fuel.spend(1, 0);
    return parts.isReached(part) ? sets.minus(some, of(part)) : some;
  }
}
