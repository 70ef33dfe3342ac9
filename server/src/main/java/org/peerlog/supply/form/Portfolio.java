package org.peerlog.supply.form;

import static java.util.Objects.requireNonNullElse;
import static org.peerlog.supply.form.Evidence.BLANK;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Spliterators;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * One row for each finding in any of the origin's products, accepted or not, with the products that
 * it affects. Those are found by climbing the bills from the finding, so a part that many products
 * share is fetched and judged once. If the query has a number of days, a part that will be a
 * finding within so many has a row too, and each row says until when its part passes or is
 * accepted.
 *
 * <p>Invariant: a product is affected by exactly the findings of its own audit. So a number that is
 * bought from several non-members has a row for each of them, and so has each product that has a
 * waiver of its own. A list of products that is too long for one text goes on in further rows.
 */
final class Portfolio implements Findings {
  static final Text PRODUCT = Value.of("product");
  private static final int AFFECTED = 5;
  private static final int PRODUCTS = 6;
  private static final int NOTE = 8;

  private final Judgement judgement;
  private final Parts parts;
  private final @Nullable Long withinDays;
  private final MemoryAccount memory;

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
        withinDays == null ? "Expires" : DAYS_LEFT,
        "Affected",
        "Products",
        Result.COLUMN,
        "Note",
        REASONS,
        SETTLED,
        SUPPLIER);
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
  public KeyedRows keyedRows() {
    return judgement.keyedRows();
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    Products products = conclude(missing);
    if (products.isEmpty() && missing.isEmpty()) {
      var nothing =
          Outcome.finding(
              Reason.NO_PRODUCT.saying("there is no product to audit"), Evidence.NONE, BLANK);
      return rowsOf(finding(BLANK, judgement.origin(), nothing), List.of(), false).stream();
    }
    // A stream's iterator holds all that one element of its source gives, so that is one finding.
    Iterator<Finding> each = allFindings(products).iterator();
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(each, 0), false)
        .flatMap(finding -> rowsOf(finding, products).stream());
  }

  @Override
  public boolean continues(Value[] row, Value[] previous) {
    return row.length == previous.length
        && IntStream.range(0, row.length)
            .allMatch(i -> i == PRODUCTS || i == NOTE || row[i].equals(previous[i]))
        && Findings.noteOfWhole(row[NOTE].toString())
            .equals(Findings.noteOfWhole(previous[NOTE].toString()));
  }

  @Override
  public @Nullable String grounds(Value[] row, List<Missing> missing) {
    Products products = conclude(missing);
    int part = row.length >= 2 ? parts.find(row[0], row[1]) : -1;
    if (part < 0) {
      return null;
    }
    return findings(part, products).stream()
        .filter(each -> rowsOf(each, products).stream().anyMatch(given -> isNamedBy(given, row)))
        .findFirst()
        .map(each -> judgement.grounds(part, each.outcome, products.placeOf(part) < 0))
        .orElse(null);
  }

  private Products conclude(List<Missing> missing) {
    judgement.conclude(missing);
    return new Products(
        parts,
        judgement.bills(),
        judgement.holders(),
        part -> judgement.isRoot(part, PRODUCT),
        memory);
  }

  /**
   * @param affected gives the places of its products. They are found only when needed, since a part
   *     may have thousands of suppliers, each in thousands of products.
   */
  private record Finding(int part, Outcome outcome, Supplier<BitSet> affected) {}

  private Stream<Finding> allFindings(Products products) {
    return parts.listed().boxed().mapMulti((part, all) -> findings(part, products).forEach(all));
  }

  private List<Finding> findings(int part, Products products) {
    Outcome own = judgement.judgeEvidence(part);
    if (!isListed(own)) {
      return List.of();
    }
    int place = products.placeOf(part);
    // A product's own audit finds fault with the other parts of its loop, and not with itself.
    boolean isExempt = place >= 0 && own.faults().equals(List.of(BillFaults.LOOP));
    List<Bills.Supply> supplies = judgement.supplies(part);
    Map<Outcome, List<Supplier<BitSet>>> ways = new LinkedHashMap<>();
    BiConsumer<Outcome, Supplier<BitSet>> add =
        (outcome, way) -> ways.computeIfAbsent(outcome, _ -> new ArrayList<>(1)).add(way);
    for (Bills.Supply supply : supplies) {
      judgeEach(part, own, supply, products, () -> products.with(part, List.of(supply)), add);
    }
    BitSet withNoLine = products.aboveHoldersOf(part);
    if (!withNoLine.isEmpty()) {
      withNoLine.andNot(products.with(part, supplies));
    }
    if (!withNoLine.isEmpty()) {
      judgeEach(part, own, Bills.Supply.BY_NO_LINE, products, () -> withNoLine, add);
    }
    List<Finding> found = new ArrayList<>();
    ways.forEach(
        (outcome, some) ->
            found.add(new Finding(part, outcome, () -> union(some, isExempt ? place : -1))));
    if (isExempt) {
      found.removeIf(each -> each.affected.get().isEmpty());
      found.add(
          new Finding(
              part, judgement.passing(part, own.basis(), own.lastDay()), () -> only(place)));
    }
    found.removeIf(each -> !isListed(each.outcome));
    return found;
  }

  /**
   * @param except a place to leave out, or -1
   */
  private static BitSet union(List<Supplier<BitSet>> some, int except) {
    var all = new BitSet();
    some.forEach(each -> all.or(each.get()));
    if (except >= 0) {
      all.clear(except);
    }
    return all;
  }

  /**
   * Gives each outcome of one supply, with the products that have it.
   *
   * @param supplied the products that have the part by this supply
   */
  private void judgeEach(
      int part,
      Outcome own,
      Bills.Supply supply,
      Products products,
      Supplier<BitSet> supplied,
      BiConsumer<Outcome, Supplier<BitSet>> add) {
    if (own.result() == Result.PASS) {
      add.accept(own, supplied);
      return;
    }
    Outcome usual = judgement.judge(part, own, supply, BLANK);
    List<Value> named = judgement.productsWithWaiversOf(part);
    if (named.isEmpty()) {
      add.accept(usual, supplied);
      return;
    }
    BitSet all = supplied.get();
    var excepted = new IntArrayList();
    for (Value product : named) {
      int place = products.placeOf(parts.find(product, judgement.origin()));
      if (place >= 0 && all.get(place)) {
        Outcome scoped = judgement.judge(part, own, supply, product);
        if (!scoped.equals(usual)) {
          excepted.add(place);
          add.accept(scoped, () -> only(place));
        }
      }
    }
    if (all.isEmpty()) {
      // The bills that are missing may show it to be only in products that waive it.
      add.accept(usual.settledOnlyIf(judgement.isComplete()), supplied);
    } else if (excepted.size() < all.cardinality()) {
      add.accept(usual, () -> without(excepted, supplied.get()));
    }
  }

  private static BitSet only(int place) {
    var places = new BitSet();
    places.set(place);
    return places;
  }

  private static BitSet without(IntList some, BitSet all) {
    var rest = (BitSet) all.clone();
    some.forEach((int place) -> rest.clear(place));
    return rest;
  }

  private boolean isListed(Outcome outcome) {
    if (withinDays == null) {
      return outcome.result() != Result.PASS;
    }
    return outcome.result() == Result.FINDING
        || !(outcome.lastDay() instanceof Date last)
        || last.epochDay() - judgement.today() <= withinDays;
  }

  private List<Value[]> rowsOf(Finding found, Products products) {
    return rowsOf(
        finding(found.part, found.outcome),
        products.namesOf(found.affected.get()),
        !products.isEmpty());
  }

  /** Fills in the columns of a finding that list the products that it affects. */
  static List<Value[]> rowsOf(Value[] finding, List<byte[]> affected, boolean hasProducts) {
    List<Text> lists = Products.lists(affected);
    List<Value[]> rows = new ArrayList<>(lists.size());
    for (Text list : lists) {
      String remark = "";
      if (lists.size() > 1) {
        remark = "list " + (rows.size() + 1) + " of " + lists.size() + " of its products";
      } else if (affected.isEmpty() && hasProducts) {
        remark = "no bill that could be read says which products have it";
      }
      Value[] row = finding.clone();
      row[AFFECTED] = Value.of(affected.size());
      row[PRODUCTS] = list;
      row[NOTE] = Value.of(Outcome.sentences(List.of(row[NOTE].toString(), remark)));
      rows.add(row);
    }
    return rows;
  }

  private Value[] finding(int part, Outcome outcome) {
    return finding(parts.nameOf(part), parts.makerOf(part), outcome);
  }

  private Value[] finding(Value part, Value maker, Outcome outcome) {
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
      BLANK,
      BLANK,
      outcome.result().text(),
      Value.of(Outcome.sentences(List.of(outcome.fullNote()))),
      outcome.reasons(),
      outcome.settled(),
      requireNonNullElse(outcome.supplier(), BLANK)
    };
  }
}
