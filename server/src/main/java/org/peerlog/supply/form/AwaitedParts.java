package org.peerlog.supply.form;

import java.util.BitSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Tells the parts of an incomplete answer that are known in full from those that are not.
 *
 * <p>Invariant: if a part is not awaited, then the complete answer would have no more of its
 * evidence, and put nothing else directly into it. A full dossier shows that by itself. What a
 * maker's own rules add to a sparse one is counted here, since those rules may ask a missing peer.
 */
final class AwaitedParts {

  /** They count the rows of the kind {@link EvidenceQuery#ADDED_SOURCE}. */
  static final String RULES =
      """
      form_row(19, P, M, Rows, "bill", "", "", "", "", "") :- SPARSE,
          Kind != 4, Rows = count { C, K : form__added_source@M(P, C, K) }.
      form_row(19, P, M, Rows, "none", "", "", "", "", "") :- SPARSE,
          Kind != 3, Rows = count { C, K : source@M(P, C, K) }.
      """;

  private static final Row NO_BILL = Row.of(Value.of("none"));

  private final Judgement judgement;
  private final Tally sources;
  private final BitSet withoutBill = new BitSet();

  AwaitedParts(Judgement judgement, MemoryAccount memory) {
    this.judgement = judgement;
    sources = new Tally(memory);
  }

  /** Sees each row of the query, and returns whether it is for this alone. */
  boolean takes(Row row) {
    int kind = row.leadingSmallNumber();
    if (kind == EvidenceQuery.ADDED_SOURCE) {
      sources.countRow(partIn(row));
    } else if (kind == EvidenceQuery.SOURCE_COUNT) {
      int part = partIn(row);
      sources.expect(part, row.columns(3, 1).reader().getValue());
      withoutBill.set(part, row.hasAt(4, NO_BILL));
    }
    return kind == EvidenceQuery.SOURCE_COUNT;
  }

  /** For any part that has a number, even if it is only named in a line. */
  boolean isAwaited(int part) {
    boolean hasLines = judgement.bills().tally().isWhole(part);
    boolean hasContents =
        judgement.isSparse(part)
            ? sources.isWhole(part) && (hasLines || withoutBill.get(part))
            : hasLines;
    return !(hasContents && judgement.parts().isReached(part) && judgement.hasAllCome(part));
  }

  private int partIn(Row row) {
    return judgement.parts().number(row.columns(1, 2));
  }
}
