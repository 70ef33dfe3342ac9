package org.peerlog.supply.form;

import java.util.HashSet;
import java.util.Set;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The standards that the origin accepts, and in a form that looks ahead, those that each maker
 * does.
 *
 * <p>Invariant: none of the origin's counts if they are more than it says.
 */
final class Standards {
  private static final int STANDARD_BYTES = 96;

  private final Parts parts;
  private final MemoryAccount memory;
  private final Set<Value> ofOrigin = new HashSet<>();
  private long originsCount = Long.MAX_VALUE;
  private final RowSet makers;
  private final RowSet ofMakers;
  private final Tally makersTally;

  Standards(Parts parts, MemoryAccount memory) {
    this.parts = parts;
    this.memory = memory;
    makers = new RowSet(memory);
    ofMakers = new RowSet(memory);
    makersTally = new Tally(memory);
  }

  void addOrigins(Value standard, Value count) {
    memory.reserve((long) STANDARD_BYTES + standard.mostEncodedBytes());
    ofOrigin.add(standard);
    originsCount = Math.min(originsCount, count instanceof Int number ? number.value() : 0);
  }

  void addMakers(Row maker, Row standard) {
    int number = RowSet.numberOf(makers.add(0, maker));
    if (RowSet.isNew(ofMakers.add(number, standard))) {
      makersTally.countRow(number);
    }
  }

  /** The same count may come with a full dossier, and again after a sparse one. */
  void expectMakers(Row maker, Value count) {
    int number = RowSet.numberOf(makers.add(0, maker));
    if (!makersTally.expects(number, count)) {
      makersTally.expect(number, count);
    }
  }

  /** Whether the row shows a certificate to a standard that the origin accepts. */
  boolean isAccepted(Evidence row) {
    return row.hasCertificate()
        && ofOrigin.size() <= originsCount
        && ofOrigin.contains(row.standard());
  }

  boolean areOriginsKnown() {
    return ofOrigin.size() == originsCount;
  }

  boolean makerAccepts(int part, Evidence row) {
    return ofMakers.find(makerOf(part), Row.of(row.standard())) >= 0;
  }

  boolean areMakersKnown(int part) {
    return makersTally.isWhole(makerOf(part));
  }

  private int makerOf(int part) {
    return makers.find(0, parts.encodedMakerOf(part));
  }
}
