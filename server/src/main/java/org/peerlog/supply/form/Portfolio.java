package org.peerlog.supply.form;

import static java.util.Objects.requireNonNullElse;
import static org.peerlog.supply.form.Evidence.BLANK;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterators;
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
import org.peerlog.supply.form.ProductFindings.Finding;

/**
 * One row for each finding in any of the origin's products, accepted or not, with the products that
 * it affects. Those are found by climbing the bills from the finding, so a part that many products
 * share is fetched and judged once. If the query has a number of days, a part that will be a
 * finding within so many has a row too, and each row says until when its part passes or is
 * accepted.
 *
 * <p>A list of products that is too long for one text goes on in further rows.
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
    if (products.count() == 0 && missing.isEmpty()) {
      var nothing =
          Outcome.finding(
              Reason.NO_PRODUCT.saying("there is no product to audit"), Evidence.NONE, BLANK);
      return rowsOf(finding(BLANK, judgement.origin(), nothing), ProductSets.EMPTY, products)
          .stream();
    }
    var findings = new ProductFindings(judgement, products);
    // A stream's iterator holds all that one element of its source gives, so that is one finding.
    Iterator<Finding> each =
        findings
            .suspects()
            .boxed()
            .<Finding>mapMulti((part, all) -> findings.of(part).forEach(all))
            .iterator();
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
    return new ProductFindings(judgement, products)
        .of(part).stream()
            .filter(
                each -> rowsOf(each, products).stream().anyMatch(given -> isNamedBy(given, row)))
            .findFirst()
            .map(
                each ->
                    judgement.grounds(
                        part,
                        each.outcome(),
                        each.seen(),
                        products.placeOf(part) < 0,
                        inside -> products.firstWith(inside, each.products())))
            .orElse(null);
  }

  private Products conclude(List<Missing> missing) {
    judgement.conclude(missing);
    return new Products(judgement, memory);
  }

  private List<Value[]> rowsOf(Finding found, Products products) {
    Value[] row = finding(parts.nameOf(found.part()), parts.makerOf(found.part()), found.outcome());
    return rowsOf(row, found.products(), products);
  }

  /** Fills in the columns of a finding that list the products that it affects. */
  private static List<Value[]> rowsOf(Value[] finding, int affected, Products products) {
    Products.Listing listing = products.list(affected);
    int lists = listing.texts().size();
    List<Value[]> rows = new ArrayList<>(lists);
    for (Text list : listing.texts()) {
      String remark = "";
      if (lists > 1) {
        remark = "list " + (rows.size() + 1) + " of " + lists + " of its products";
      } else if (listing.count() == 0 && products.count() > 0) {
        remark = "no bill that could be read says which products have it";
      }
      Value[] row = finding.clone();
      row[AFFECTED] = Value.of(listing.count());
      row[PRODUCTS] = list;
      if (!remark.isEmpty()) {
        row[NOTE] = Value.of(Outcome.sentences(List.of(row[NOTE].toString(), remark)));
      }
      rows.add(row);
    }
    return rows;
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
