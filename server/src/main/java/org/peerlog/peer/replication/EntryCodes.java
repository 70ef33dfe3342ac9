package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Store;

/**
 * Logs a primary's writes, each with a code that only its node can make or check. That is the
 * {@link ReplicatorHost#mac} of the entry's place, with 32 bits of the {@link Contents#sum} of that
 * version hidden in its high half. So a replica keeps the proof of its own honesty.
 *
 * <p>Invariant: if a primary's store ends in a code with a sum, that is the sum of what it holds.
 */
final class EntryCodes {
  /** As in every code that release 0.2.0 made. */
  private static final int NO_SUM = 0;

  private final Store store;
  private final ReplicatorHost host;

  /** The place of the last large write, and what its parts add to the sum. */
  private Position large = Position.START;

  private long changeByParts;

  EntryCodes(Store store, ReplicatorHost host) {
    this.store = store;
    this.host = host;
  }

  /** Whether this node wrote that place. */
  boolean isOwn(Position place, long code) {
    return place.version() > 0 && (int) unmasked(place, code) == 0;
  }

  /** For a state that ends in this node's own code. It reads every fact. */
  boolean isAsWritten(Contents state) {
    int written = sumIn(state);
    return written == NO_SUM || written == readSum(state);
  }

  boolean hasSum(Position place, long code) {
    return sumIn(place, code) != NO_SUM;
  }

  /**
   * Appends the first few of a replica's entries, if each makes the state that this node's code on
   * it speaks of. Returns how many.
   */
  int appendIfAsWritten(List<Entry> entries) {
    if (!store.couldHavePrepared(entries)) {
      return 0;
    }
    int sum = presentSum();
    long[] changes = store.changesOfSum(entries, hasher());
    for (int i = 0; i < changes.length; i++) {
      Entry entry = entries.get(i);
      sum += (int) changes[i];
      if (entry.mac() != code(new Position(entry.version(), entry.epoch()), sum)) {
        return 0;
      }
    }
    store.append(List.copyOf(entries.subList(0, changes.length)));
    return changes.length;
  }

  /**
   * The same for entries that were written with no sum, of which only the places can be checked.
   */
  int appendIfWithoutSums(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.mac() != code(new Position(entry.version(), entry.epoch()), NO_SUM)) {
        return 0;
      }
    }
    store.append(List.copyOf(entries));
    return entries.size();
  }

  /** Returns the entries with their codes. */
  List<Entry> append(List<Entry> entries) {
    List<Entry> coded = new ArrayList<>(entries.size());
    int sum = presentSum();
    while (coded.size() < entries.size()) {
      int first = coded.size();
      for (long change : store.changesOfSum(entries.subList(first, entries.size()), hasher())) {
        Entry entry = entries.get(coded.size());
        var place = new Position(entry.version(), entry.epoch());
        sum += (int) (change + (place.equals(large) ? changeByParts : 0));
        coded.add(entry.withMac(code(place, sum)));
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
    changeByParts += store.changeOfSum(part, hasher());
  }

  /** For a place that is to have the rules and facts that the store has now. */
  long codeOfPresentAt(Position place) {
    return code(place, presentSum());
  }

  /** A state that the owner has signed for may have been taken unchecked. */
  private int presentSum() {
    Position end = Position.endOf(store);
    LogPlace place = end.place();
    boolean isSure =
        isOwn(end, store.lastMac())
            && host.assignment().moves().history().stream()
                .noneMatch(roster -> place.equals(roster.goOnFrom()));
    int sum = isSure ? sumIn(store) : NO_SUM;
    return sum == NO_SUM ? readSum(store) : sum;
  }

  private int readSum(Contents state) {
    return (int) state.sum(hasher()).orElse(NO_SUM);
  }

  private int sumIn(Contents state) {
    return sumIn(Position.endOf(state), state.lastMac());
  }

  private int sumIn(Position place, long code) {
    return (int) (unmasked(place, code) >>> Integer.SIZE);
  }

  private long code(Position place, int sum) {
    return unmasked(place, (long) sum << Integer.SIZE);
  }

  private long unmasked(Position place, long code) {
    return code ^ host.mac(place.version(), place.epoch());
  }

  /** No version is negative, so these codes never leave the node. */
  private FactHasher hasher() {
    return new FactHasher(host.mac(-1, 0), host.mac(-1, 1));
  }
}
