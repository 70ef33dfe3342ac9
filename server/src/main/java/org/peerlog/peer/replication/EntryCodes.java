package org.peerlog.peer.replication;

import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Store;

/**
 * Each of a primary's writes has a code that no replica's host can make. That is the {@link
 * CodeKey#mac} of the entry's place, with 32 bits of the {@link Contents#sum} of that version
 * hidden in its high half. So a replica keeps the proof of its own honesty.
 *
 * <p>The key is the one that the owner has given this node, and will give the next primary. Under a
 * placement that has none, it is the node's own secret.
 *
 * <p>{@link CodeWriter} puts them on entries.
 */
final class EntryCodes {
  /** As in every code that release 0.2.0 made. */
  static final int NO_SUM = 0;

  private final Store store;
  private final ReplicatorHost host;
  private final CodeKey nodeKey;

  EntryCodes(Store store, ReplicatorHost host) {
    this.store = store;
    this.host = host;
    this.nodeKey = host::mac;
  }

  /** Whether this node wrote that place. */
  boolean isOwn(Position place, long code) {
    return hasMade(writingKey(), place, code) || hasMade(nodeKey, place, code);
  }

  /** Null unless this node or a former primary wrote that place. */
  @Nullable CodeKey keyOf(Position place, long code) {
    for (CodeKey key : host.ownersKeys()) {
      if (hasMade(key, place, code)) {
        return key;
      }
    }
    return hasMade(nodeKey, place, code) ? nodeKey : null;
  }

  LastWriter lastWriter() {
    List<CodeKey> keys = host.ownersKeys();
    Position end = Position.endOf(store);
    for (int i = 0; i < keys.size(); i++) {
      if (end.version() == 0 || hasMade(keys.get(i), end, store.lastMac())) {
        return i == 0 ? LastWriter.THIS_PRIMARY : LastWriter.FORMER_PRIMARY;
      }
    }
    boolean awaitsWrite = !keys.isEmpty() && !host.assignment().moves().requiresCodes();
    return awaitsWrite ? LastWriter.NOT_YET : LastWriter.UNKNOWN;
  }

  static boolean hasSum(CodeKey key, Position place, long code) {
    return sumIn(key, place, code) != NO_SUM;
  }

  /**
   * Appends the first few of a replica's entries, if each has this key's code for the state that it
   * makes. Returns how many.
   */
  int appendIfAsWritten(CodeKey key, List<Entry> entries) {
    if (!store.couldHavePrepared(entries)) {
      return 0;
    }
    int sum = sureSum(key, store.lastMac()).orElseGet(() -> readSum(key, store));
    long[] changes = store.changesOfSum(entries, hasher(key));
    for (int i = 0; i < changes.length; i++) {
      Entry entry = entries.get(i);
      sum += (int) changes[i];
      if (entry.mac() != code(key, new Position(entry.version(), entry.epoch()), sum)) {
        return 0;
      }
    }
    store.append(List.copyOf(entries.subList(0, changes.length)));
    return changes.length;
  }

  /**
   * The same for entries that were written with no sum, of which only the places can be checked.
   */
  int appendIfWithoutSums(CodeKey key, List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.mac() != code(key, new Position(entry.version(), entry.epoch()), NO_SUM)) {
        return 0;
      }
    }
    store.append(List.copyOf(entries));
    return entries.size();
  }

  CodeKey writingKey() {
    List<CodeKey> keys = host.ownersKeys();
    return keys.isEmpty() ? nodeKey : keys.getFirst();
  }

  /**
   * The sum in a code for the store's last version, if that key made it. A state that the owner has
   * signed for may have been taken unchecked.
   */
  OptionalInt sureSum(CodeKey key, long code) {
    Position end = Position.endOf(store);
    LogPlace place = end.place();
    boolean isSure =
        hasMade(key, end, code)
            && hasSum(key, end, code)
            && host.assignment().moves().history().stream()
                .noneMatch(roster -> place.equals(roster.goOnFrom()));
    return isSure ? OptionalInt.of(sumIn(key, end, code)) : OptionalInt.empty();
  }

  static boolean hasMade(CodeKey key, Position place, long code) {
    return place.version() > 0 && (int) unmasked(key, place, code) == 0;
  }

  static int readSum(CodeKey key, Contents state) {
    return (int) state.sum(hasher(key)).orElse(NO_SUM);
  }

  static int sumIn(CodeKey key, Position place, long code) {
    return (int) (unmasked(key, place, code) >>> Integer.SIZE);
  }

  static long code(CodeKey key, Position place, int sum) {
    return unmasked(key, place, (long) sum << Integer.SIZE);
  }

  private static long unmasked(CodeKey key, Position place, long code) {
    return code ^ key.mac(place.version(), place.epoch());
  }

  /** No version is negative, so these codes never leave the node. */
  static FactHasher hasher(CodeKey key) {
    return new FactHasher(key.mac(-1, 0), key.mac(-1, 1));
  }
}
