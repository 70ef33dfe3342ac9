package org.peerlog.supply.form;

import static org.peerlog.supply.form.Evidence.BLANK;
import static org.peerlog.supply.form.ProductSets.EMPTY;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
   */
  record Finding(int part, Outcome outcome, int products) {}

  ProductFindings(Judgement judgement, Products products) {
    this.judgement = judgement;
    this.parts = judgement.parts();
    this.products = products;
    this.sets = products.sets;
    this.withinDays = judgement.query().withinDays();
  }

  /** The parts that may have findings. Most are left out with no object made for them. */
  IntStream suspects() {
    return parts.listed().filter(part -> !plainlyPasses(part));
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
    Outcome own = judgement.judgeEvidence(part);
    if (!isListed(own)) {
      return List.of();
    }
    var ways = new Ways(part, own);
    int withNoLine = products.aboveHoldersOf(part);
    for (Bills.Supply supply : judgement.supplies(part)) {
      int supplied = products.with(part, supply);
      ways.judge(supply, supplied);
      withNoLine = sets.minus(withNoLine, supplied);
    }
    if (withNoLine != EMPTY) {
      ways.judge(Bills.Supply.BY_NO_LINE, withNoLine);
    }
    int place = products.placeOf(part);
    // A product's own audit finds fault with the other parts of its loop, and not with itself.
    boolean isExempt = place >= 0 && own.faults().equals(List.of(BillFaults.LOOP));
    int exempt = isExempt ? sets.only(place) : EMPTY;
    List<Finding> found = new ArrayList<>(1);
    ways.all.forEach((way, some) -> found.add(new Finding(part, way, sets.minus(some, exempt))));
    if (isExempt) {
      found.removeIf(each -> each.products == EMPTY);
      found.add(new Finding(part, judgement.passing(part, own.basis(), own.lastDay()), exempt));
    }
    found.removeIf(each -> !isListed(each.outcome));
    return found;
  }

  /** The outcomes of one part, each with the products that have it. */
  private final class Ways {
    final Map<Outcome, Integer> all = new LinkedHashMap<>(2);
    private final int part;
    private final Outcome own;

    Ways(int part, Outcome own) {
      this.part = part;
      this.own = own;
    }

    /**
     * @param supplied the products that have the part by this supply
     */
    void judge(Bills.Supply supply, int supplied) {
      if (own.result() == Result.PASS) {
        add(own, supplied);
        return;
      }
      Outcome usual = judgement.judge(part, own, supply, BLANK);
      List<Value> named = judgement.productsWithWaiversOf(part);
      if (!named.isEmpty() && supplied == EMPTY) {
        // The bills that are missing may show it to be only in products that waive it.
        add(usual.settledOnlyIf(judgement.isComplete()), supplied);
        return;
      }
      Map<Outcome, List<Integer>> scoped = new LinkedHashMap<>(0);
      for (Value product : named) {
        int place = products.placeOf(parts.find(product, judgement.origin()));
        if (place >= 0 && sets.has(supplied, place)) {
          Outcome outcome = judgement.judge(part, own, supply, product);
          scoped.computeIfAbsent(outcome, _ -> new ArrayList<>(1)).add(place);
        }
      }
      if (!scoped.isEmpty()) {
        scoped.remove(usual);
        scoped.forEach((outcome, places) -> add(outcome, setOf(places)));
        List<Integer> excepted = scoped.values().stream().flatMap(List::stream).toList();
        int rest = sets.minus(supplied, setOf(excepted));
        if (rest != EMPTY) {
          add(usual, rest);
        }
      } else {
        add(usual, supplied);
      }
    }

    private void add(Outcome outcome, int some) {
      all.merge(outcome, some, sets::union);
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
