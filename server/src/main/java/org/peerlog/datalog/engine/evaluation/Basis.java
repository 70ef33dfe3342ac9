package org.peerlog.datalog.engine.evaluation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * What a cache entry rests on: a version, the lookups that were made at it, and how many facts they
 * gave. Most lookups are led by the binding's first value. Each of those takes one byte, and one
 * question to the store nearly always confirms them all.
 *
 * <pre>
 * basis = version, int of their count and value part, top byte..., count of others, hash..., facts
 * </pre>
 */
final class Basis {
  private static final int MOST_OF_ONE_VALUE = 255;

  private Basis() {}

  static ByteWriter write(Usage usage, long version, Row binding, ByteWriter entry) {
    IntArrayList lookups = usage.lookups;
    int valuePart = KeyHashes.valuePart(KeyHashes.ofFirstValue(binding));
    int ofValue = 0;
    for (int i = 0; i < lookups.size() && ofValue < MOST_OF_ONE_VALUE; i++) {
      if (KeyHashes.valuePart(lookups.getInt(i)) == valuePart) {
        lookups.set(i, lookups.set(ofValue++, lookups.getInt(i))); // Swaps it to the front.
      }
    }
    entry.putVarint(version).putFixedInt(ofValue << KeyHashes.VALUE_BITS | valuePart);
    for (int i = 0; i < ofValue; i++) {
      entry.putByte(lookups.getInt(i) >>> KeyHashes.VALUE_BITS);
    }
    entry.putVarint(lookups.size() - ofValue);
    for (int i = ofValue; i < lookups.size(); i++) {
      entry.putFixedInt(lookups.getInt(i));
    }
    return entry.putVarint(usage.factsRead);
  }

  /**
   * Reads one, and says whether its lookups give the same in that peer's snapshot. If so, their
   * facts are counted as read.
   */
  static boolean holdsAt(PeerContext peer, ByteReader entry) {
    Snapshot snapshot = peer.snapshot;
    long version = entry.getVarint();
    boolean isSame = version == snapshot.version();
    int header = entry.getFixedInt();
    int ofValue = header >>> KeyHashes.VALUE_BITS;
    if (!holdsForValue(snapshot, version, KeyHashes.valuePart(header), ofValue, entry)) {
      return false;
    }
    for (int left = entry.getInt(); left > 0; left--) {
      int keyHash = entry.getFixedInt();
      if (!isSame && !snapshot.isUnchanged(keyHash, version)) {
        return false;
      }
    }
    peer.countFacts(entry.getInt());
    return true;
  }

  /**
   * Reads one, and writes its <i>outline</i>, which many subgoals share. It lacks the version and
   * the binding's value, and knows the other lookups only by the groups of their relations.
   */
  static ByteWriter outline(ByteReader entry, ByteWriter out) {
    var _ = entry.getVarint();
    int ofValue = entry.getFixedInt() >>> KeyHashes.VALUE_BITS;
    out.putByte(ofValue).putRaw(entry.getRow(ofValue));
    long groups = 0;
    for (int left = entry.getInt(); left > 0; left--) {
      groups |= 1L << KeyHashes.groupOf(entry.getFixedInt());
    }
    return out.putLong(groups).putVarint(entry.getInt());
  }

  /** As {@link #holdsAt}, but it says no after any write to a relation of the other lookups. */
  static boolean outlineHoldsAt(PeerContext peer, long version, Row binding, ByteReader outline) {
    Snapshot snapshot = peer.snapshot;
    int valuePart = KeyHashes.valuePart(KeyHashes.ofFirstValue(binding));
    if (!holdsForValue(snapshot, version, valuePart, outline.getByte(), outline)
        || !snapshot.areGroupsUnchanged(outline.getLong(), version)) {
      return false;
    }
    peer.countFacts(outline.getInt());
    return true;
  }

  private static boolean holdsForValue(
      Snapshot snapshot, long version, int valuePart, int count, ByteReader topBytes) {
    if (version == snapshot.version() || snapshot.isValueUnchanged(valuePart, version)) {
      topBytes.skip(count);
      return true;
    }
    for (int i = 0; i < count; i++) {
      if (!snapshot.isUnchanged(topBytes.getByte() << KeyHashes.VALUE_BITS | valuePart, version)) {
        return false;
      }
    }
    return true;
  }
}
