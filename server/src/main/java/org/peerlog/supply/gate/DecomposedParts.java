package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.text.Normalizer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedSnapshot;
import org.peerlog.peer.store.load.Staging;

/**
 * Lets a revocation reach a part whose stored name has its accents as separate characters (NFD).
 * Every row that is sent is put in NFC, so it could not otherwise name that part.
 */
final class DecomposedParts {
  private DecomposedParts() {}

  /** Gives each revocation the spellings that its part will have after the write. */
  static void respellRevocations(Staging attempt, Comparison soFar) {
    if (!soFar.relations().contains(REVOKED) || !StandardTables.underlie(attempt.program())) {
      return;
    }
    StagedSnapshot after = soFar.snapshotAfter(attempt.program());
    RowSorter respelt = attempt.newSorter();
    for (RowCursor given = soFar.given(REVOKED); given.next(); ) {
      Value[] row = given.row();
      Value stored = storedSpelling(row[0], after);
      if (stored == null || isKnown(row[0], after)) {
        respelt.add(row, given.origin());
      }
      if (stored != null) {
        Value[] twin = row.clone();
        twin[0] = stored;
        respelt.add(twin, given.origin());
      }
    }
    attempt.replaceGiven(REVOKED, respelt);
  }

  private static @Nullable Value storedSpelling(Value part, StagedSnapshot facts) {
    if (!(part instanceof Text name)) {
      return null;
    }
    Value decomposed = Value.of(Normalizer.normalize(name.toString(), Normalizer.Form.NFD));
    return !decomposed.equals(part) && isKnown(decomposed, facts) ? decomposed : null;
  }

  private static boolean isKnown(Value part, StagedSnapshot facts) {
    return facts.find(PART, 0, part, _ -> true) != null
        || facts.find(CERTIFICATE, 0, part, _ -> true) != null
        || facts.find(BOM, 1, part, _ -> true) != null;
  }
}
