package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.replication.ReplicationMessage.Confirm;
import org.peerlog.peer.replication.ReplicationMessage.Piece;

/**
 * The receiving side of one reconciliation. Entries that arrive together share one sync. A gap, or
 * anything that the store refuses, is a {@link MalformedException}.
 *
 * <p>Invariant: the store changes only by whole entries or a whole checkpoint, so a catch-up may be
 * cut off anywhere.
 */
final class CatchUpReceiver implements AutoCloseable {
  private static final int MIB = 1 << 20;

  private final Store store;
  private final List<Entry> unsynced = new ArrayList<>();

  /** They are saved after their entries, lest they come to date another history's. */
  private final Map<Long, Long> unsyncedTimes = new LinkedHashMap<>();

  private @Nullable Reception reception;
  private @Nullable RebuildCheck check;
  private long pieces;
  private long pieceBytes;
  private long taken;
  private long confirmed;
  private boolean hasTakenParts;

  CatchUpReceiver(Store store) {
    this.store = store;
  }

  /** From now on it takes only what passes. */
  void insistOn(RebuildCheck required) {
    check = required;
  }

  void take(List<Entry> entries, Map<Long, Long> servedTimes) {
    for (Entry entry : entries) {
      long expected = store.lastVersion() + unsynced.size() + 1;
      if (entry.version() != expected || reception != null) {
        throw new MalformedException(
            "version %d arrived in place of %d".formatted(entry.version(), expected));
      }
      unsynced.add(entry);
    }
    unsyncedTimes.putAll(servedTimes);
    taken++;
  }

  void take(Part part) {
    if (reception != null || !unsynced.isEmpty()) {
      throw new MalformedException("a part of a write came out of turn");
    }
    store.appendPart(part);
    hasTakenParts = true;
    taken++;
  }

  boolean hasTakenParts() {
    return hasTakenParts;
  }

  void take(Piece piece) {
    if (piece.index() != pieces || !unsynced.isEmpty()) {
      throw new MalformedException(
          "piece %d of a checkpoint arrived in place of %d".formatted(piece.index(), pieces));
    }
    if (reception == null) {
      reception = store.receive();
    }
    byte[] bytes = piece.bytes();
    reception.take(bytes);
    pieceBytes += bytes.length;
    pieces++;
    taken++;
  }

  /**
   * @param beforeReplacing runs once the checkpoint is known to have arrived whole
   */
  void install(long piecesSent, Runnable beforeReplacing) {
    if (reception == null || piecesSent != pieces) {
      throw new MalformedException(
          "%d of a checkpoint's %d pieces arrived".formatted(pieces, piecesSent));
    }
    reception.commit(
        arrived -> {
          if (check != null) {
            check.require(arrived);
          }
          beforeReplacing.run();
        });
    close();
    taken++;
  }

  boolean hasEntries() {
    return !unsynced.isEmpty();
  }

  /** Syncs what has arrived. Null if nothing has since the last call. */
  @Nullable Confirm sync() {
    if (!unsynced.isEmpty()) {
      if (check == null) {
        store.append(List.copyOf(unsynced));
      } else {
        check.append(unsynced);
      }
      unsynced.clear();
    }
    if (!unsyncedTimes.isEmpty()) {
      store.addServedTimes(unsyncedTimes);
      unsyncedTimes.clear();
    }
    if (taken == confirmed) {
      return null;
    }
    confirmed = taken;
    return new Confirm(taken, Position.endOf(store));
  }

  String describe() {
    return reception == null
        ? "matching its log with its partner's"
        : "receiving a checkpoint from its partner, %d MiB so far".formatted(pieceBytes / MIB);
  }

  @Override
  public void close() {
    Reception closing = reception;
    reception = null;
    if (closing != null) {
      closing.close();
    }
  }
}
