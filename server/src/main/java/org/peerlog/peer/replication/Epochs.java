package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * What a copy remembers of past epochs, in order to prove that some entries were never seen by any
 * client. An epoch is the time for which one reconciliation stays open, and is named by a random
 * number.
 *
 * <p>Invariant: an entry is given up only with such a proof. Whatever is forgotten here can turn a
 * fork into a conflict for an operator to settle, but can never lose a write.
 *
 * <p>It also keeps the last place that the peer is known to have reached, apart from the log, so
 * that a copy which loses entries still knows that they existed. And it keeps the store's stamp;
 * see {@link Roll}.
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

  /** No epoch has this name, so the known place is saved as its end, in the format of any other. */
  private static final long KNOWN = 0;

  /** Nor has any this name, so the stamp is saved as the version of its end. */
  private static final long STAMP = -1;

  /** The metadata is saved this often too, so that damage to the note forgets little. */
  static final int NOTES_PER_SAVE = 60;

  private final Store store;
  private long stamp;
  private boolean predatesStamps;
  private long adopted;
  private List<End> ends = List.of();
  private Position known = Position.START;
  private Position savedKnown = Position.START;
  private Position noted = Position.START;
  private Position syncedNote = Position.START;
  private int notesSinceSave;

  /**
   * @param standing an unreadable store is taken to have had a write, unless this says otherwise
   */
  Epochs(Store store, Standing standing) {
    this.store = store;
    boolean wasEmpty = standing == Standing.UNWRITTEN && store.lostVersion() == 1;
    long lost = wasEmpty ? 0 : store.lostVersion();
    var saved = new ByteReader(RestoredStore.hasNoPast(store) ? new byte[0] : store.metadata());
    var note = new ByteReader(store.noteAtOpening());
    if (saved.remaining() == 0) {
      adopted = Math.max(RestoredStore.lastConfirmed(store), lost);
      stamp = RestoredStore.stamp(store);
    } else {
      predatesStamps = true;
      adopted = Math.max(saved.getLong(), lost);
    }
    var read = new ArrayList<End>();
    while (saved.remaining() > 0) {
      var end = new End(saved.getLong(), new Position(saved.getLong(), saved.getLong()));
      if (end.epoch() == KNOWN) {
        known = end.position();
        savedKnown = known;
      } else if (end.epoch() == STAMP) {
        stamp = end.position().version();
        predatesStamps = false;
      } else {
        read.add(end);
      }
    }
    ends = List.copyOf(read);
    if (note.remaining() > 0) {
      learn(new Position(note.getLong(), note.getLong()));
    }
  }

  LogSummary summary(boolean serving, Standing standing) {
    Position end = Position.endOf(store);
    return new LogSummary(
        serving,
        end,
        store.lastMac(),
        adopted,
        ends,
        known,
        !known.isReachedBy(store),
        standing,
        stamp());
  }

  /** It speaks of the log, so a store has none while it lacks entries or is being rebuilt. */
  long stamp() {
    boolean isWhole =
        store.lostVersion() == 0 && adopted <= store.lastVersion() && known.isReachedBy(store);
    return isWhole ? stamp : Roster.NO_STAMP;
  }

  /** Whether the metadata is from store format 3, which had no place for a stamp. */
  boolean predatesStamps() {
    return predatesStamps;
  }

  /** Saved together with the known place, so that no shorter log can come to bear it. */
  void stamp(long placement) {
    stamp = placement;
    save(adopted, List.of(), store::saveInterimMetadata);
  }

  RollAnswer answer(long process, boolean wasServing) {
    return new RollAnswer(process, stamp(), reach(wasServing), store.forgotten(), true);
  }

  Position known() {
    return known;
  }

  /** The peer has reached this place. That is saved with the next change, or by {@link #sync}. */
  void learn(Position reached) {
    if (reached.version() > known.version()) {
      known = reached;
    }
  }

  /** The same, and even a process that is killed at once will remember it. */
  void note(Position reached) {
    if (reached.version() > known.version()) {
      store.saveNote(
          new ByteWriter(16).putLong(reached.version()).putLong(reached.epoch()).toArray());
      known = reached;
      noted = reached;
    }
  }

  /**
   * Saves how far a partner's log goes. What that partner knows may be a second old, so the length
   * of its log counts too; but not its last entry, which may yet be given up.
   */
  void expect(LogSummary partner) {
    learn(partner.known());
    // Otherwise this log may end in a write that must stay free to be given up.
    boolean isShort = store.lastVersion() == 0 || adopted > store.lastVersion();
    long wanted = isShort ? Math.max(adopted, partner.end().version()) : adopted;
    if (!known.equals(savedKnown) || wanted > adopted) {
      save(wanted, List.of(), store::saveInterimMetadata);
    }
  }

  boolean needsSync() {
    return !known.equals(savedKnown) && !known.equals(syncedNote);
  }

  /** Makes the known place durable, by the cheapest means. */
  void syncKnown() {
    if (known.equals(noted) && notesSinceSave < NOTES_PER_SAVE) {
      store.syncNote();
      syncedNote = noted;
      notesSinceSave++;
    } else {
      sync();
    }
  }

  /** Puts the known place in the metadata. */
  void sync() {
    if (!known.equals(savedKnown)) {
      save(adopted, List.of(), store::saveInterimMetadata);
    }
  }

  /** Whether this copy's log has every entry of the partner's that a client may have seen. */
  boolean covers(LogSummary partner) {
    return partner.known().isReachedBy(store)
        && covers(new Reach.Mark(partner.end(), partner.adopted()), partner.ends());
  }

  /** The same, for any log that ends at this mark. */
  boolean covers(Reach.Mark mark, List<End> partnersEnds) {
    return mark.place().isReachedBy(store)
        || Stream.concat(ends.stream(), partnersEnds.stream())
            .filter(end -> end.epoch() == mark.place().epoch())
            .map(End::position)
            .anyMatch(last -> mark.adopted() <= last.version() && last.isReachedBy(store));
  }

  /**
   * How far this copy may have taken the peer.
   *
   * @param wasServing otherwise a power cut may have taken its note of what was acknowledged, so
   *     that any write in its log may have been
   */
  Reach reach(boolean wasServing) {
    return Reach.of(known, wasServing ? known : Position.endOf(store), adopted);
  }

  /** An epoch begins. From now on every entry in the log may be read, even an unconfirmed one. */
  void open(List<End> partnersEnds, long placement) {
    stamp = placement;
    save(store.lastVersion(), partnersEnds, store::saveMetadata);
  }

  /** An epoch is about to begin, so no entry in the log may be given up any more. */
  void adopt() {
    save(Math.max(adopted, store.lastVersion()), List.of(), store::saveInterimMetadata);
  }

  /** This copy has been the replica of an epoch, and will confirm no more of its entries. */
  void leave(long epoch) {
    save(adopted, List.of(new End(epoch, Position.endOf(store))), store::saveMetadata);
  }

  private void save(long newAdopted, List<End> more, Consumer<byte[]> disk) {
    List<End> newEnds =
        Stream.concat(more.stream(), ends.stream())
            .distinct()
            .sorted(Comparator.comparingLong(end -> -end.position().version()))
            .limit(MOST_ENDS)
            .toList();
    var out = new ByteWriter(256).putLong(newAdopted);
    for (End end : Stream.concat(newEnds.stream(), Stream.of(new End(KNOWN, known))).toList()) {
      out.putLong(end.epoch()).putLong(end.position().version()).putLong(end.position().epoch());
    }
    disk.accept(out.putLong(STAMP).putLong(stamp).putLong(0).toArray());
    predatesStamps = false;
    adopted = newAdopted;
    ends = newEnds;
    notesSinceSave = 0;
    savedKnown = known;
  }
}
