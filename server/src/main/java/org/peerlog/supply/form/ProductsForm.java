package org.peerlog.supply.form;

import java.util.function.UnaryOperator;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;

/** Gives each of many products its own result; see {@link ProductResults}. */
record ProductsForm(SavedQuery saved) implements Form {
  @Override
  public String text(int waiverColumns, UnaryOperator<String> term) {
    return EvidenceQuery.of(saved, term).text(waiverColumns, false, AwaitedParts.RULES);
  }

  @Override
  public Summary summary(Text origin, Date today, MemoryAccount memory) {
    return new ProductResults(
        Judgement.of(saved, EvidenceQuery.of(saved), origin, today, memory), memory);
  }
}
