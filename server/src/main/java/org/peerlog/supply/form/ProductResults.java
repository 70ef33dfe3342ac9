package org.peerlog.supply.form;

import static org.peerlog.supply.form.Evidence.BLANK;
import static org.peerlog.supply.form.ProductSets.EMPTY;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.ProductFindings.Finding;

/**
 * One row for each of the origin's products, with its own result.
 *
 * <p>Invariant: a product that waits for no peer has the findings of its own audit. One that waits
 * has only those that no missing peer could change, and never passes.
 */
final class ProductResults implements Findings {
  private static final Text FAIL = Value.of("fail");
  private static final Text UNKNOWN = Value.of("unknown");

  private final Judgement judgement;
  private final AwaitedParts awaited;
  private final MemoryAccount memory;

  ProductResults(Judgement judgement, MemoryAccount memory) {
    this.judgement = judgement;
    this.memory = memory;
    awaited = new AwaitedParts(judgement, memory);
  }

  @Override
  public List<String> columns() {
    return List.of("Product", Result.COLUMN, "Findings", WAITING_FOR);
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public void add(Row row) {
    if (!awaited.takes(row)) {
      judgement.add(row);
    }
  }

  @Override
  public KeyedRows keyedRows() {
    return judgement.keyedRows();
  }

  @Override
  public @Nullable String grounds(Value[] row, List<Missing> missing) {
    return null;
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    judgement.conclude(missing);
    var products = new Products(judgement, memory);
    if (products.count() == 0) {
      var all = ProductWaits.join(missing.stream().map(Missing::peer));
      return Stream.<Value[]>of(row(BLANK, missing.isEmpty() ? 1 : 0, all, true));
    }
    var waits = new ProductWaits(judgement, products, awaited, missing, memory);
    var count = new Count(products);
    if (!missing.isEmpty()) {
      count.findSettled();
      // What is known in full is judged as in a complete answer, whatever is missing elsewhere.
      judgement.conclude(List.of());
    }
    int[] findings = count.byProduct(waits);
    return IntStream.range(0, products.count())
        .mapToObj(
            place ->
                row(
                    judgement.parts().nameOf(products.partAt(place)),
                    findings[place],
                    waits.peersOf(place),
                    count.hasStrayFinding && missing.isEmpty()));
  }

  private static Value[] row(Value product, int findings, String waitingFor, boolean isInDoubt) {
    Text result =
        findings > 0 ? FAIL : isInDoubt || !waitingFor.isEmpty() ? UNKNOWN : Result.PASS.text();
    return new Value[] {product, result, Value.of(findings), Value.of(waitingFor)};
  }

  /** A part counts once for a product, by however many ways it fails there. */
  private final class Count {
    private final Products products;
    private final ProductSets sets;

    /** By part: the products for which it is a finding even in the incomplete answer. */
    private final Ints settled = new Ints(memory);

    /** Whether the walk gave a finding that no bill puts into any product. It may be in each. */
    boolean hasStrayFinding;

    Count(Products products) {
      this.products = products;
      sets = products.sets;
    }

    void findSettled() {
      var findings = new ProductFindings(judgement, products);
      findings.suspects().forEach(part -> settled.set(part, failing(part, findings)));
    }

    /** Many findings have one set of products, so each set is counted out only once. */
    int[] byProduct(ProductWaits waits) {
      var findings = new ProductFindings(judgement, products);
      var partsBySet = new Ints(memory);
      BitSet suspects = new BitSet();
      findings.suspects().forEach(suspects::set);
      for (int part = 0; part < judgement.parts().size(); part++) {
        int set = settled.get(part);
        if (suspects.get(part) && !waits.isInDoubt(part)) {
          // A line that has not come may name a supplier for what is now held by no line.
          boolean isHeld = !judgement.holders().of(part).isEmpty();
          int failing = failing(part, findings);
          set = sets.union(set, isHeld ? sets.minus(failing, waits.waiting()) : failing);
        }
        if (set != EMPTY) {
          partsBySet.set(set, partsBySet.get(set) + 1);
        }
      }
      memory.reserve((long) Integer.BYTES * products.count());
      var counts = new int[products.count()];
      for (int set = 0; set < sets.count(); set++) {
        int parts = partsBySet.get(set);
        if (parts > 0) {
          sets.forEach(set, place -> counts[place] += parts);
        }
      }
      return counts;
    }

    private int failing(int part, ProductFindings findings) {
      int failing = EMPTY;
      boolean isFinding = false;
      boolean isInAny = false;
      for (Finding each : findings.of(part)) {
        isInAny |= each.products() != EMPTY;
        if (fails(each.outcome())) {
          isFinding = true;
          failing = sets.union(failing, each.products());
        }
      }
      hasStrayFinding |= isFinding && !isInAny;
      return failing;
    }

    private static boolean fails(Outcome outcome) {
      return outcome.result() == Result.FINDING && outcome.isSettled();
    }
  }
}
