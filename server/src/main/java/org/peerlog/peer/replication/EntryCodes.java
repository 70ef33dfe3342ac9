package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Store;

/**
 * Logs a primary's writes, each with a code that no replica's host can make. That is the {@link
 * CodeKey#mac} of the entry's place, with 32 bits of the {@link Contents#sum} of that version
 * hidden in its high half. So a replica keeps the proof of its own honesty.
 *
 * <p>The key is the one that the owner has given this node, and will give the next primary. Under a
 * placement that has none, it is the node's own secret.
 *
 * <p>Invariant: if a primary's store ends in a code with a sum, that is the sum of what it holds.
 */
final class EntryCodes {
  /** As in every code that release 0.2.0 made. */
  private static final int NO_SUM = 0;

  private final Store store;
  private final ReplicatorHost host;
  private final CodeKey nodeKey;

  /** The place of the last large write, and what its parts add to the sum. */
  private Position large = Position.START;

  private long changeByParts;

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
    return LastWriter.UNKNOWN;
  }

  /** For a state that ends in a code of this key. It reads every fact. */
  static boolean isAsWritten(CodeKey key, Contents state) {
    int written = sumIn(key, Position.endOf(state), state.lastMac());
    return written == NO_SUM || written == readSum(key, state);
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
    int sum = presentSum(key);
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

  /** Returns the entries with their codes. */
  List<Entry> append(List<Entry> entries) {
    List<Entry> coded = new ArrayList<>(entries.size());
    CodeKey key = writingKey();
    int sum = presentSum(key);
    while (coded.size() < entries.size()) {
      int first = coded.size();
      for (long change : store.changesOfSum(entries.subList(first, entries.size()), hasher(key))) {
        Entry entry = entries.get(coded.size());
        var place = new Position(entry.version(), entry.epoch());
        sum += (int) (change + (place.equals(large) ? changeByParts : 0));
        coded.add(entry.withMac(code(key, place, sum)));
      }
      store.append(List.copyOf(coded.subList(first, coded.size())));
    }
    return coded;
  }

  void appendPart(Part part) {
    if (part.index() == 0) {
      large = new Position(part.version(), part.epoch());
      changeByParts = 0;
    }
    store.appendPart(part);
    changeByParts += store.changeOfSum(part, hasher(writingKey()));
  }

  /** For a place that is to have the rules and facts that the store has now. */
  long codeOfPresentAt(Position place) {
    return code(writingKey(), place, presentSum(writingKey()));
  }

  private CodeKey writingKey() {
    List<CodeKey> keys = host.ownersKeys();
    return keys.isEmpty() ? nodeKey : keys.getFirst();
  }

  /** A state that the owner has signed for may have been taken unchecked. */
  private int presentSum(CodeKey key) {
    Position end = Position.endOf(store);
    LogPlace place = end.place();
    boolean isSure =
        hasMade(key, end, store.lastMac())
            && host.assignment().moves().history().stream()
                .noneMatch(roster -> place.equals(roster.goOnFrom()));
    int sum = isSure ? sumIn(key, end, store.lastMac()) : NO_SUM;
    return sum == NO_SUM ? readSum(key, store) : sum;
  }

  private static boolean hasMade(CodeKey key, Position place, long code) {
    return place.version() > 0 && (int) unmasked(key, place, code) == 0;
  }

  private static int readSum(CodeKey key, Contents state) {
    return (int) state.sum(hasher(key)).orElse(NO_SUM);
  }

  private static int sumIn(CodeKey key, Position place, long code) {
    return (int) (unmasked(key, place, code) >>> Integer.SIZE);
  }

  private static long code(CodeKey key, Position place, int sum) {
    return unmasked(key, place, (long) sum << Integer.SIZE);
  }

  private static long unmasked(CodeKey key, Position place, long code) {
    return code ^ key.mac(place.version(), place.epoch());
  }

  /** No version is negative, so these codes never leave the node. */
  private static FactHasher hasher(CodeKey key) {
    return new FactHasher(key.mac(-1, 0), key.mac(-1, 1));
  }
}
