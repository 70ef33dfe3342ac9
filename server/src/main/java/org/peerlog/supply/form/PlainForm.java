package org.peerlog.supply.form;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;

/** A saved query as it is written. */
record PlainForm(SavedQuery saved) implements Form {
  @Override
  public String text(int waiverColumns, UnaryOperator<String> term) {
    return saved.filled(term);
  }

  @Override
  public @Nullable Summary summary(Text origin, Date today, MemoryAccount memory) {
    return null;
  }

  @Override
  public boolean fits(Program program) {
    return true;
  }
}
