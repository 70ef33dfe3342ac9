package org.peerlog.supply.form;

import java.util.function.UnaryOperator;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;

/**
 * One product's audit in the rows of a {@link Portfolio}, which has a row for each supplier of a
 * part.
 */
record FindingsForm(SavedQuery saved) implements Form {
  @Override
  public String text(int waiverColumns, UnaryOperator<String> term) {
    return evidence(term).text(waiverColumns, false);
  }

  @Override
  public Summary summary(Text origin, Date today, MemoryAccount memory) {
    return new Portfolio(
        Judgement.of(saved, evidence(saved::constantOf), origin, today, memory), memory);
  }

  private EvidenceQuery evidence(UnaryOperator<String> term) {
    if (!saved.at("/judge/root").isTextual()) {
      throw saved.invalid("needs a saved query that judges one product");
    }
    return EvidenceQuery.of(saved, term).withRootAsProduct();
  }
}
