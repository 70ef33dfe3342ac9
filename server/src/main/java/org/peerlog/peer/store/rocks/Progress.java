package org.peerlog.peer.store.rocks;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Folding;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.LeadSlashes;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * How far a store has got, saved atomically with every change to it.
 *
 * <p>The log is two halves. When the newer has used its share of the budget, the older is dropped,
 * as soon as it may be.
 *
 * @param newerHalf the first version of the log's newer half
 */
record Progress(
    long lastVersion,
    long oldestVersion,
    long firstLogged,
    long newerHalf,
    long newerHalfBytes,
    long lastMac) {
  private static final long HAS_SPELLINGS = (long) Folding.EDITION << Integer.SIZE;

  static Progress read(Database database) {
    byte[] bytes = database.get(MetadataKeys.PROGRESS.prefix());
    return bytes == null ? new Progress(0, 0, 1, 1, 0, 0) : decode(bytes);
  }

  static Progress decode(byte[] bytes) {
    return decode(new ByteReader(bytes));
  }

  static Progress decode(ByteReader in) {
    return new Progress(
        in.getVarint(),
        in.getVarint(),
        in.getVarint(),
        in.getVarint(),
        in.getVarint(),
        in.getLong());
  }

  byte[] encode() {
    return new ByteWriter(64)
        .putVarint(lastVersion)
        .putVarint(oldestVersion)
        .putVarint(firstLogged)
        .putVarint(newerHalf)
        .putVarint(newerHalfBytes)
        .putLong(lastMac)
        .toArray();
  }

  /**
   * Followed by the ids of the indexes that have no {@link LeadSlashes}. Release 0.3.0 does not
   * read those, and its first write drops them, so they can't be stale. So it is with the mark that
   * the schema's indexes have all their {@code Spellings}, which release 0.4.0 takes for an id.
   */
  byte[] encodeWithSlashes(Schema schema, boolean hasSpellings) {
    byte[] own = encode();
    var out = new ByteWriter(128).putRaw(own, 0, own.length);
    if (hasSpellings) {
      out.putVarint(HAS_SPELLINGS);
    }
    for (StoredIndex index : schema.indexes()) {
      if (index.leadSlashes().hasNoneFrom(lastVersion)) {
        out.putVarint(index.id());
      }
    }
    return out.toArray();
  }

  /** Tells the indexes what {@link #encodeWithSlashes} has saved, and returns its mark. */
  static boolean recallSlashes(Database database, Schema schema) {
    if (database.get(MetadataKeys.PROGRESS.prefix()) instanceof byte[] saved) {
      var in = new ByteReader(saved);
      long version = decode(in).lastVersion();
      Set<Long> ids = new HashSet<>();
      while (in.remaining() > 0) {
        ids.add(in.getVarint());
      }
      schema.indexes().stream()
          .filter(index -> ids.contains((long) index.id()))
          .forEach(index -> index.leadSlashes().startWithNone(version));
      return ids.contains(HAS_SPELLINGS);
    }
    return false;
  }

  Progress appended(List<Entry> entries, long bytes, long logBudgetBytes, long keptAfter) {
    long last = lastVersion + entries.size();
    long mac = entries.getLast().mac();
    return newerHalfBytes + bytes <= logBudgetBytes / 2 || newerHalf - 1 > keptAfter
        ? new Progress(last, oldestVersion, firstLogged, newerHalf, newerHalfBytes + bytes, mac)
        : new Progress(
            last, oldestVersion, Math.max(firstLogged, newerHalf), lastVersion + 1, bytes, mac);
  }

  Progress withEmptyLog() {
    return skippedTo(lastVersion, lastMac);
  }

  Progress skippedTo(long version, long mac) {
    return new Progress(version, oldestVersion, version + 1, version + 1, 0, mac);
  }

  Progress retaining(long version) {
    return new Progress(lastVersion, version, firstLogged, newerHalf, newerHalfBytes, lastMac);
  }
}
