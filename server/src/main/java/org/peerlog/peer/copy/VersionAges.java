package org.peerlog.peer.copy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.peerlog.peer.replication.ReplicationLimits;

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

  /** When other copies began to serve versions, which this one may have got much later. */
  private final NavigableMap<Long, Long> elsewhereAtMillis = new TreeMap<>();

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
        elsewhereAtMillis.clear();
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

  /** For how long the peer is known to have served this version or later ones. */
  public synchronized long millisOf(long version) {
    int found = Arrays.binarySearch(versions.elements(), 0, versions.size(), version);
    int index = found >= 0 ? found : -found - 1;
    long now = clockMillis.getAsLong();
    long since = index == versions.size() ? now : servedAtMillis.getLong(index);
    Map.Entry<Long, Long> elsewhere = elsewhereAtMillis.ceilingEntry(version);
    return now - (elsewhere == null ? since : Math.min(since, elsewhere.getValue()));
  }

  /** By version, the {@link #millisOf} the latest ones, for another copy. */
  public synchronized Map<Long, Long> latest() {
    var known = new TreeSet<>(elsewhereAtMillis.keySet());
    known.addAll(versions);
    var ages = new TreeMap<Long, Long>();
    known.descendingSet().stream()
        .limit(ReplicationLimits.MOST_VERSION_AGES)
        .forEach(version -> ages.put(version, millisOf(version)));
    return ages;
  }

  /** Takes the {@link #latest} of a copy with the same log. Their delay only makes them younger. */
  public synchronized void hear(Map<Long, Long> ages) {
    long now = clockMillis.getAsLong();
    ages.forEach((version, age) -> elsewhereAtMillis.merge(version, now - age, Math::min));
    while (elsewhereAtMillis.size() > ReplicationLimits.MOST_VERSION_AGES) {
      elsewhereAtMillis.pollFirstEntry();
    }
  }
}
