package org.peerlog.form;

import static org.peerlog.form.Evidence.BLANK;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.KeyedRows;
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
 * bought from several non-members has a row for each of them. A list of products that is too long
 * for one text goes on in further rows.
 */
final class Portfolio implements Findings {
  static final Text PRODUCT = Value.of("product");
  private static final Bills.Supply BY_NO_LINE = new Bills.Supply(null, IntList.of());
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
  public KeyedRows keyedRows() {
    return judgement.keyedRows();
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    Products products = conclude(missing);
    if (products.isEmpty() && missing.isEmpty()) {
      var nothing = Outcome.finding("there is no product to audit", Evidence.NONE, BLANK);
      return rowsOf(finding(BLANK, judgement.origin(), nothing), List.of(), false).stream();
    }
    return parts
        .listed()
        .boxed()
        .mapMulti(
            (part, rows) ->
                findings(part, products)
                    .forEach(
                        (outcome, affected) ->
                            rowsOf(part, outcome, affected, products).forEach(rows)));
  }

  @Override
  public @Nullable String grounds(Value[] row, List<Missing> missing) {
    Products products = conclude(missing);
    int part = row.length == columns().size() ? parts.find(row[0], row[1]) : -1;
    if (part < 0) {
      return null;
    }
    return findings(part, products).entrySet().stream()
        .filter(
            each ->
                rowsOf(part, each.getKey(), each.getValue(), products).stream()
                    .anyMatch(given -> Arrays.equals(row, given)))
        .findFirst()
        .map(each -> judgement.grounds(part, each.getKey(), products.placeOf(part) < 0))
        .orElse(null);
  }

  /** In place of {@link #rows}, for one slice of the products. */
  void addTo(MergedFindings merged, List<Missing> missing) {
    Products products = conclude(missing);
    merged.beginSlice(products.names());
    parts
        .listed()
        .forEach(
            part ->
                findings(part, products)
                    .forEach((outcome, affected) -> merged.add(finding(part, outcome), affected)));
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

  /** What is wrong with the part, and the places of the products that each thing affects. */
  private Map<Outcome, BitSet> findings(int part, Products products) {
    Outcome own = judgement.judgeEvidence(part);
    if (!isListed(own)) {
      return Map.of();
    }
    int place = products.placeOf(part);
    // A product's own audit finds fault with the other parts of its loop, and not with itself.
    boolean isExempt = place >= 0 && own.status().equals(Value.of(BillFaults.LOOP));
    Map<Outcome, BitSet> found = new LinkedHashMap<>();
    for (Bills.Supply supply : judgement.supplies(part)) {
      BitSet affected = found.computeIfAbsent(outcome(part, own, supply), _ -> new BitSet());
      products.addAbove(supply.uses(), affected);
      if (isExempt) {
        affected.clear(place);
      } else if (place >= 0 && supply.nonMember() == null) {
        affected.set(place);
      }
    }
    BitSet withNoLine = products.aboveHoldersOf(part);
    found.values().forEach(withNoLine::andNot);
    if (isExempt) {
      withNoLine.clear(place);
    }
    if (!withNoLine.isEmpty()) {
      found.computeIfAbsent(outcome(part, own, BY_NO_LINE), _ -> new BitSet()).or(withNoLine);
    }
    found.values().removeIf(affected -> isExempt && affected.isEmpty());
    if (isExempt && withinDays != null) {
      found.computeIfAbsent(Outcome.pass(own.basis(), own.lastDay()), _ -> new BitSet()).set(place);
    }
    found.keySet().removeIf(outcome -> !isListed(outcome));
    return found;
  }

  private Outcome outcome(int part, Outcome own, Bills.Supply supply) {
    return own.result() == Result.PASS ? own : judgement.judge(part, own, supply);
  }

  private boolean isListed(Outcome outcome) {
    if (withinDays == null) {
      return outcome.result() != Result.PASS;
    }
    return outcome.result() == Result.FINDING
        || !(outcome.lastDay() instanceof Date last)
        || last.epochDay() - judgement.today() <= withinDays;
  }

  private List<Value[]> rowsOf(int part, Outcome outcome, BitSet affected, Products products) {
    return rowsOf(finding(part, outcome), products.namesOf(affected), !products.isEmpty());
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
      Value.of(Outcome.sentences(List.of(outcome.note())))
    };
  }
}
