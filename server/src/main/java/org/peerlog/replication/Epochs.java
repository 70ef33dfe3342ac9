package org.peerlog.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.store.Store;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;

/**
 * What a copy remembers of past epochs, in order to prove that some entries were never seen by any
 * client. An epoch is the time for which one reconciliation stays open, and is named by a random
 * number.
 *
 * <p>Invariant: an entry is given up only with such a proof. Whatever is forgotten here can turn a
 * fork into a conflict for an operator to settle, but can never lose a write.
 */
final class Epochs {
  /** How many ends are remembered: those with the highest versions. */
  static final int MOST_ENDS = 64;

  /**
   * Where the replica's log stood when it left an epoch. No later entry of that epoch was
   * confirmed, and so none was acknowledged. Only the process that was the replica can know this,
   * since a disk may have gone back in time; but once known, it is true for ever and on any disk.
   */
  record End(long epoch, Position position) {}

  private final Store store;
  private long adopted;
  private List<End> ends = List.of();

  Epochs(Store store) {
    this.store = store;
    var saved = new ByteReader(store.metadata());
    if (saved.remaining() == 0) {
      // Any entry of a restored backup may have been read.
      adopted = Math.max(store.lastVersion(), store.lostVersion());
      return;
    }
    adopted = Math.max(saved.getLong(), store.lostVersion());
    var read = new ArrayList<End>();
    while (saved.remaining() > 0) {
      read.add(new End(saved.getLong(), new Position(saved.getLong(), saved.getLong())));
    }
    ends = List.copyOf(read);
  }

  LogSummary summary(boolean serving) {
    return new LogSummary(serving, Position.endOf(store), store.lastMac(), adopted, ends);
  }

  /** Whether this copy's log has every entry of the partner's that a client may have seen. */
  boolean covers(LogSummary partner) {
    return partner.end().isIn(store)
        || Stream.concat(ends.stream(), partner.ends().stream())
            .filter(end -> end.epoch() == partner.end().epoch())
            .map(End::position)
            .anyMatch(last -> partner.adopted() <= last.version() && last.isIn(store));
  }

  /** An epoch begins. From now on every entry in the log may be read, even an unconfirmed one. */
  void open(List<End> partnersEnds) {
    save(store.lastVersion(), partnersEnds);
  }

  /** This copy has been the replica of an epoch, and will confirm no more of its entries. */
  void leave(long epoch) {
    save(adopted, List.of(new End(epoch, Position.endOf(store))));
  }

  private void save(long newAdopted, List<End> more) {
    List<End> newEnds =
        Stream.concat(more.stream(), ends.stream())
            .distinct()
            .sorted(Comparator.comparingLong(end -> -end.position().version()))
            .limit(MOST_ENDS)
            .toList();
    var out = new ByteWriter(256).putLong(newAdopted);
    for (End end : newEnds) {
      out.putLong(end.epoch()).putLong(end.position().version()).putLong(end.position().epoch());
    }
    store.saveMetadata(out.toArray());
    adopted = newAdopted;
    ends = newEnds;
  }
}
