package org.peerlog.form;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;
import static org.peerlog.form.Evidence.BLANK;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Date;
import org.peerlog.value.Row;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * One row for each finding in any of the origin's products, accepted or not, with the products that
 * it affects. Those are found by climbing the bills from the finding, so a part that many products
 * share is fetched and judged once. If the query has a number of days, a part that will be a
 * finding within so many has a row too, and each row says until when its part passes or is
 * accepted.
 *
 * <p>Invariant: a product is affected by exactly the findings of its own audit. So a number that is
 * bought from several non-members has a row for each of them.
 */
final class Portfolio implements Findings {
  static final Text PRODUCT = Value.of("product");

  private static final int PRODUCT_BYTES = 96;

  private final Judgement judgement;
  private final Parts parts;
  private final @Nullable Long withinDays;
  private final MemoryAccount memory;

  /** The products' names in order, as they are shown. */
  private List<String> products = List.of();

  /** Each part's place among the products, or -1. */
  private int[] places = {};

  Portfolio(Judgement judgement, MemoryAccount memory) {
    this.judgement = judgement;
    this.parts = judgement.parts();
    this.withinDays = judgement.query().withinDays();
    this.memory = memory;
  }

  @Override
  public List<String> columns() {
    return List.of(
        "Part",
        "Maker",
        "Status",
        withinDays == null ? "Standard" : "Expires",
        withinDays == null ? "Expires" : "DaysLeft",
        "Affected",
        "Products",
        Result.COLUMN,
        "Note");
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public void add(Row row) {
    judgement.add(row);
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    conclude(missing);
    if (products.isEmpty() && missing.isEmpty()) {
      var nothing = Outcome.finding("there is no product to audit", Evidence.NONE, BLANK);
      return Stream.<Value[]>of(row(BLANK, judgement.origin(), nothing, new BitSet()));
    }
    return parts
        .listed()
        .boxed()
        .flatMap(part -> findings(part).entrySet().stream().map(each -> row(part, each)));
  }

  @Override
  public @Nullable String grounds(Value[] row, List<Missing> missing) {
    conclude(missing);
    int part = row.length == columns().size() ? parts.find(row[0], row[1]) : -1;
    if (part < 0) {
      return null;
    }
    return findings(part).entrySet().stream()
        .filter(each -> Arrays.equals(row, row(part, each)))
        .findFirst()
        .map(each -> judgement.grounds(part, each.getKey(), places[part] < 0))
        .orElse(null);
  }

  private void conclude(List<Missing> missing) {
    judgement.conclude(missing);
    memory.reserve((long) Integer.BYTES * parts.size());
    List<Integer> sorted =
        parts
            .listed()
            .filter(part -> judgement.isRoot(part, PRODUCT))
            .boxed()
            .sorted(comparing(parts::nameOf))
            .toList();
    places = new int[parts.size()];
    Arrays.fill(places, -1);
    for (int place = 0; place < sorted.size(); place++) {
      memory.reserve(PRODUCT_BYTES + 4L * parts.nameOf(sorted.get(place)).mostEncodedBytes());
      places[sorted.get(place)] = place;
    }
    products = sorted.stream().map(parts::nameOf).map(Portfolio::listed).toList();
  }

  /** In quotes if it could otherwise be taken for two. */
  private static String listed(Value product) {
    String name = product.toString();
    return name.contains(",") || name.contains("\"") ? Form.constant(product) : name;
  }

  /** What is wrong with the part, and the places of the products that each thing affects. */
  private Map<Outcome, BitSet> findings(int part) {
    Outcome own = judgement.judgeEvidence(part);
    if (!isListed(own)) {
      return Map.of();
    }
    // A product's own audit finds fault with the other parts of its loop, and not with itself.
    boolean isExempt = places[part] >= 0 && own.status().equals(Value.of(BillFaults.LOOP));
    Map<Outcome, BitSet> found = new LinkedHashMap<>();
    Bills bills = judgement.bills();
    for (Bills.Supply supply : judgement.supplies(part)) {
      Outcome outcome = own.result() == Result.PASS ? own : judgement.judge(part, own, supply);
      BitSet affected = found.computeIfAbsent(outcome, _ -> new BitSet());
      BitSet above = bills.above(supply.uses());
      if (supply.nonMember() == null) {
        above.set(part);
      }
      above.stream()
          .filter(each -> places[each] >= 0 && !(isExempt && each == part))
          .forEach(each -> affected.set(places[each]));
    }
    found.values().removeIf(affected -> isExempt && affected.isEmpty());
    if (isExempt && withinDays != null) {
      found
          .computeIfAbsent(Outcome.pass(own.basis(), own.lastDay()), _ -> new BitSet())
          .set(places[part]);
    }
    found.keySet().removeIf(outcome -> !isListed(outcome));
    return found;
  }

  private boolean isListed(Outcome outcome) {
    if (withinDays == null) {
      return outcome.result() != Result.PASS;
    }
    return outcome.result() == Result.FINDING
        || !(outcome.lastDay() instanceof Date last)
        || last.epochDay() - judgement.today() <= withinDays;
  }

  private Value[] row(int part, Map.Entry<Outcome, BitSet> finding) {
    return row(parts.nameOf(part), parts.makerOf(part), finding.getKey(), finding.getValue());
  }

  private Value[] row(Value part, Value maker, Outcome outcome, BitSet affected) {
    boolean isUnplaced = affected.isEmpty() && !products.isEmpty();
    String where = isUnplaced ? "no bill that could be read says which products have it" : "";
    Value daysLeft =
        outcome.lastDay() instanceof Date last
            ? Value.of(last.epochDay() - judgement.today())
            : BLANK;
    return new Value[] {
      part,
      maker,
      outcome.status(),
      withinDays == null ? outcome.certificate().standard() : outcome.lastDay(),
      withinDays == null ? outcome.certificate().until() : daysLeft,
      Value.of(affected.cardinality()),
      Value.of(affected.stream().mapToObj(products::get).collect(joining(", "))),
      outcome.result().text(),
      Value.of(Outcome.sentences(Stream.of(outcome.note(), where)))
    };
  }
}
