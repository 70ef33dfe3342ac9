package org.peerlog.supply.form;

import java.util.function.UnaryOperator;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;

/** Lists the findings of many products, a range at a time if need be; see {@link Portfolio}. */
record PortfolioForm(SavedQuery saved) implements Form {
  @Override
  public String text(int waiverColumns, UnaryOperator<String> term) {
    return EvidenceQuery.of(saved, term).text(waiverColumns, false);
  }

  @Override
  public Summary summary(Text origin, Date today, MemoryAccount memory) {
    return new Portfolio(
        new Judgement(EvidenceQuery.of(saved), origin, today, saved.isMember(), memory), memory);
  }

  @Override
  public Queries.Admitted answer(Queries.Admitted query, Summary summary, FormRequest request) {
    return new SlicedPortfolio(query, range -> sliceFor(request.program(), range), request);
  }

  private String sliceFor(Program program, ProductRange range) {
    String text = EvidenceQuery.of(saved).within(range).text(Waivers.columnsIn(program), false);
    return Form.withFreeNames(text, taken -> program.relation(taken) != null);
  }
}
