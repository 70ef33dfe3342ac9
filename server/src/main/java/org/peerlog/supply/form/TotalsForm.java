package org.peerlog.supply.form;

import java.util.List;
import java.util.function.UnaryOperator;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;

/** Adds up the lines of one product's bills; see {@link QuantityTotals}. */
record TotalsForm(SavedQuery saved) implements Form {
  @Override
  public String text(int waiverColumns, UnaryOperator<String> term) {
    String root = term.apply(rootParameter());
    if (walksBills()) {
      return TotalsQuery.ofWalk(root);
    }
    List<String> halves = saved.halves(term);
    List<String> columns = QueryText.columnsOf(halves.get(1));
    if (columns.size() < 5) {
      throw saved.invalid("must have a query whose rows are lines of bills");
    }
    return halves.get(0) + TotalsQuery.ofLines(halves.get(1), columns, root);
  }

  @Override
  public Summary summary(Text origin, Date today, MemoryAccount memory) {
    return new QuantityTotals(
        saved.value(rootParameter()), origin, walksBills(), saved.isMember(), memory);
  }

  private String rootParameter() {
    return saved.at("/totals/root").asText();
  }

  private boolean walksBills() {
    return saved.at("/totals/walk").asBoolean();
  }
}
