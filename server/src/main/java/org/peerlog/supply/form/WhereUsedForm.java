package org.peerlog.supply.form;

import java.util.function.UnaryOperator;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;

/** Finds the roots that contain one part; see {@link WhereUsed}. */
record WhereUsedForm(SavedQuery saved) implements Form {
  @Override
  public String text(int waiverColumns, UnaryOperator<String> term) {
    return EvidenceQuery.of(saved, term).text(waiverColumns, true);
  }

  @Override
  public Summary summary(Text origin, Date today, MemoryAccount memory) {
    return new WhereUsed(
        Judgement.of(saved, EvidenceQuery.of(saved), origin, today, memory),
        saved.value(saved.at("/recall/part").asText()),
        saved.value(saved.at("/recall/maker").asText()),
        memory);
  }
}
