package org.peerlog.copy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Since when one copy has served each of its recent versions. Any thread may call.
 *
 * <p>Invariant: no age is too great. So a query that is younger than a version can't have read an
 * earlier one at any copy.
 */
public final class VersionAges {
  /** The older half is dropped then. */
  static final int MOST_VERSIONS = 4096;

  private final LongSupplier clockMillis;
  private final LongArrayList versions = new LongArrayList();
  private final LongArrayList servedAtMillis = new LongArrayList();

  public VersionAges(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /**
   * To be called before the version can be read. A lower one may begin another history.
   *
   * @param keepsEarlier whether the ages of earlier versions are still wanted
   */
  public synchronized void serve(long version, boolean keepsEarlier) {
    if (!versions.isEmpty()) {
      if (version == versions.topLong()) {
        return;
      }
      if (version < versions.topLong() || !keepsEarlier) {
        dropOldest(versions.size());
      } else if (versions.size() == MOST_VERSIONS) {
        dropOldest(MOST_VERSIONS / 2);
      }
    }
    versions.add(version);
    servedAtMillis.add(clockMillis.getAsLong());
  }

  private void dropOldest(int count) {
    versions.removeElements(0, count);
    servedAtMillis.removeElements(0, count);
  }

  /** For how long the copy is known to have served this version or later ones. */
  public synchronized long millisOf(long version) {
    int found = Arrays.binarySearch(versions.elements(), 0, versions.size(), version);
    int index = found >= 0 ? found : -found - 1;
    return index == versions.size() ? 0 : clockMillis.getAsLong() - servedAtMillis.getLong(index);
  }
}
