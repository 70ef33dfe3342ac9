package org.peerlog.http.load;

import org.peerlog.store.Snapshot;
import org.peerlog.store.load.Staging;

/** Merges uploaded rows with the stored facts. */
final class UploadMerge implements Merge {
  @Override
  public void merge(LoadRequest request, Staging attempt, Snapshot before) {
    new QuantityCheck().rewrite(request, attempt);
    new ImportedLinesCheck().rewrite(request, attempt); // After the sums, which are of the files.
    new UnitCheck().rewrite(request, attempt);
  }
}
