package org.peerlog.supply.gate;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Staging;

/** Merges the rows that a client sent with the stored facts. */
public final class UploadMerge implements Merge {
  /** Of the latest attempt. */
  private @Nullable ImportedRows imported;

  private boolean lacksFirstDays;

  @Override
  public void merge(LoadRequest request, Staging attempt, Snapshot before) {
    imported = ImportedRows.merge(request, attempt, before);
  }

  @Override
  public void complete(LoadRequest request, Staging attempt, Comparison soFar) {
    if (request.options().way() != WayIn.FACTS) {
      UploadedUnits.stage(request, attempt, soFar);
      lacksFirstDays = OutdatedComingLines.stage(request, attempt, soFar);
    }
    DecomposedParts.respellRevocations(attempt, soFar);
  }

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    RemovalGuard.check(request, staged, notes);
    if (imported != null) {
      imported.check(staged, notes);
    }
    if (lacksFirstDays) {
      OutdatedComingLines.warnOfThoseThatStay(request, staged, notes);
    }
    UploadedUnits.refuseIfLost(request, staged, notes);
  }
}
