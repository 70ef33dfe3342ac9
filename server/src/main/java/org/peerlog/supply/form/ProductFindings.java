package org.peerlog.supply.form;

import static org.peerlog.supply.form.Evidence.BLANK;
import static org.peerlog.supply.form.ProductSets.EMPTY;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;

/**
 * Judges each part of many products once, and says which products have each outcome. If the query
 * has a number of days, a part that will be a finding within so many is given too.
 *
 * <p>Invariant: a product is affected by exactly the findings of its own audit. So a number that is
 * bought from several non-members has a finding for each of them, and so has each product that has
 * a waiver of its own.
 */
final class ProductFindings {
  private final Judgement judgement;
  private final Parts parts;
  private final Products products;
  private final ProductSets sets;
  private final @Nullable Long withinDays;

  /** Each {@link Judgement#likeness} with which a part has passed. */
  private final BitSet passing = new BitSet();

  /**
   * @param outcome may be accepted, or a pass that soon ends
   * @param products one of the {@link ProductSets}
   * @param seen as some of those products see it
   */
  record Finding(int part, Outcome outcome, int products, Viewpoint seen) {}

  ProductFindings(Judgement judgement, Products products) {
    this.judgement = judgement;
    this.parts = judgement.parts();
    this.products = products;
    this.sets = products.sets;
    this.withinDays = judgement.query().withinDays();
  }

  /** The parts that may have findings. Most are left out with no object made for them. */
  IntStream suspects() {
    return parts
        .listed()
        .filter(part -> !plainlyPasses(part) || products.reach.mayMissLinesOf(part));
  }

  private boolean plainlyPasses(int part) {
    int likeness = judgement.likeness(part);
    if (likeness < 0) {
      return false;
    }
    if (!passing.get(likeness) && judgement.judgeEvidence(part).result() == Result.PASS) {
      passing.set(likeness);
    }
    return passing.get(likeness)
        && (withinDays == null || !isNear(judgement.lastDayOfOnlyCertificate(part), withinDays));
  }

  List<Finding> of(int part) {
    if (!isListed(judgement.judgeEvidence(part)) && !products.reach.mayMissLinesOf(part)) {
      return List.of();
    }
    Map<Viewpoint, Integer> viewpoints = products.reach.viewpointsOf(part);
    var ways = new Ways(part);
    int withNoLine = products.reach.of(part);
    for (Bills.Supply supply : judgement.supplies(part)) {
      int supplied = products.with(part, supply);
      ways.judge(supply, supplied, viewpoints);
      withNoLine = sets.minus(withNoLine, supplied);
      // No bill that could be read says which products have it in this way.
      if (supplied == EMPTY
          && (viewpoints.isEmpty() || !(judgement.isComplete() || supply.uses().isEmpty()))) {
        ways.judge(supply, EMPTY, Viewpoint.USUAL);
      }
    }
    ways.judge(Bills.Supply.BY_NO_LINE, withNoLine, viewpoints);
    return ways.all.values().stream().filter(each -> isListed(each.outcome)).toList();
  }

  private Outcome ownOutcome(int part, Viewpoint seen) {
    return judgement.seenFrom(seen, part, () -> judgement.judgeEvidence(part));
  }

  /** The outcomes of one part, each with the products that have it. */
  private final class Ways {
    final Map<Outcome, Finding> all = new LinkedHashMap<>(2);
    private final int part;

    Ways(int part) {
      this.part = part;
    }

    void judge(Bills.Supply supply, int supplied, Map<Viewpoint, Integer> viewpoints) {
      viewpoints.forEach(
          (seen, some) -> {
            int both = sets.intersection(supplied, some);
            if (both != EMPTY) {
              judge(supply, both, seen);
            }
          });
    }

    /**
     * @param supplied the products that have the part by this supply
     */
    void judge(Bills.Supply supply, int supplied, Viewpoint seen) {
      Outcome own = ownOutcome(part, seen);
      if (own.result() == Result.PASS) {
        add(own, supplied, seen);
        return;
      }
      Function<Value, Outcome> inAuditOf =
          product ->
              judgement.seenFrom(seen, part, () -> judgement.judge(part, own, supply, product));
      Outcome usual = inAuditOf.apply(BLANK);
      List<Value> named = judgement.productsWithWaiversOf(part);
      if (!named.isEmpty() && supplied == EMPTY) {
        // The bills that are missing may show it to be only in products that waive it.
        add(usual.settledOnlyIf(judgement.isComplete()), supplied, seen);
        return;
      }
      Map<Outcome, List<Integer>> scoped = new LinkedHashMap<>(0);
      for (Value product : named) {
        int place = products.placeOf(parts.find(product, judgement.origin()));
        if (place >= 0 && sets.has(supplied, place)) {
          scoped.computeIfAbsent(inAuditOf.apply(product), _ -> new ArrayList<>(1)).add(place);
        }
      }
      if (!scoped.isEmpty()) {
        scoped.remove(usual);
        scoped.forEach((outcome, places) -> add(outcome, setOf(places), seen));
        List<Integer> excepted = scoped.values().stream().flatMap(List::stream).toList();
        int rest = sets.minus(supplied, setOf(excepted));
        if (rest != EMPTY) {
          add(usual, rest, seen);
        }
      } else {
        add(usual, supplied, seen);
      }
    }

    private void add(Outcome outcome, int some, Viewpoint seen) {
      all.merge(
          outcome,
          new Finding(part, outcome, some, seen),
          (first, _) -> new Finding(part, outcome, sets.union(first.products, some), first.seen));
    }

    private int setOf(List<Integer> places) {
      places.forEach(sets::addProduct);
      return sets.finish();
    }
  }

  private boolean isListed(Outcome outcome) {
    if (withinDays == null) {
      return outcome.result() != Result.PASS;
    }
    return outcome.result() == Result.FINDING
        || !(outcome.lastDay() instanceof Date last)
        || isNear(last.epochDay(), withinDays);
  }

  private boolean isNear(int epochDay, long days) {
    return epochDay - judgement.today() <= days;
  }
}
