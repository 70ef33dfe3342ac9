package org.peerlog.peer.store.rocks.facts;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Cursor;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * Up to a page of the facts that start with some prefix, with enough of their history to give them
 * at any version from {@code floor} to {@code through}.
 *
 * @param events in order. Those of one fact alternate, starting with an addition
 * @param resume the first fact that was not looked at; null if there is none
 * @param isOneBucket whether one point read gave it all, so that reading it again costs little
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Scan(
    long floor, long through, List<byte[]> events, byte @Nullable [] resume, boolean isOneBucket) {
  /** Less than a page, so that later writes can add facts without moving the end. */
  public static final int FACTS_READ = Snapshot.PAGE_ROWS / 8 * 7;

  private static final int FEW_FACTS = 2;

  /** Bounds the time that a page takes where most facts have been removed. */
  private static final int MOST_EVENTS = 16 * Snapshot.PAGE_ROWS;

  /** Bounds the memory that a page takes where facts are large. */
  private static final int MOST_BYTES = 1 << 20;

  /** Of one fact's events after the floor. A fact has two for each version at the most. */
  private static final int MOST_RECENT_BYTES = 1 << 20;

  /** Gives events in order, and then null. */
  private interface Source<E extends Exception> {
    byte @Nullable [] next() throws E;

    static Source<RuntimeException> of(List<byte[]> events) {
      Iterator<byte[]> rest = events.iterator();
      return () -> rest.hasNext() ? rest.next() : null;
    }
  }

  /**
   * Reads the database at one version.
   *
   * @param from the prefix itself, or where an earlier scan said to resume
   */
  public static Scan of(
      Database database, StoredIndex index, byte[] prefix, byte[] from, long version) {
    return requireNonNull(ofVersions(database, index, prefix, from, version, version));
  }

  /** The same for several versions, or null if some fact's events in them take too much memory. */
  public static @Nullable Scan ofVersions(
      Database database, StoredIndex index, byte[] prefix, byte[] from, long floor, long through) {
    if (prefix.length > MetadataKeys.SPACE_BYTES) {
      byte[] key = Arrays.copyOf(prefix, Events.bucketLength(prefix));
      byte[] value = database.get(key);
      var bucket = new Bucket(value == null ? new byte[0] : value);
      int slot = 1 << prefix[key.length];
      List<byte[]> events = bucket.events(key, index, slot);
      if ((bucket.spilled() & slot) == 0) {
        events.removeIf(event -> !Events.isInRange(event, prefix, from));
        return new Scan(floor, through, List.of(), null, true).fill(Source.of(events), FACTS_READ);
      }
    }
    var empty = new Scan(floor, through, List.of(), null, false);
    return database.<@Nullable Scan>scan(
        index.id(),
        cursor -> {
          var events = new EventCursor(cursor, index, prefix, from);
          return empty.fill(new HistorySkipper(events, floor, through)::next, FACTS_READ);
        });
  }

  /** Part of a whole index at one version. The blocks of a long part stay out of the cache. */
  public static Scan uncached(
      Database database, StoredIndex index, byte[] from, long version, int mostFacts) {
    var empty = new Scan(version, version, List.of(), null, false);
    Database.Call<Cursor, Scan> read =
        cursor -> {
          var events = new EventCursor(cursor, index, MetadataKeys.space(index.id()), from);
          return requireNonNull(
              empty.fill(new HistorySkipper(events, version, version)::next, mostFacts));
        };
    return mostFacts <= FEW_FACTS
        ? database.scan(index.id(), read)
        : database.scanOnce(index.id(), read);
  }

  /**
   * The same range, for later versions, or null as for {@link #ofVersions}.
   *
   * @param later every event after {@link #through}, up to the new one, of any index
   */
  public @Nullable Scan advance(
      byte[] prefix, byte[] from, List<byte[]> later, long newFloor, long newThrough) {
    List<byte[]> all = new ArrayList<>(events);
    for (byte[] event : later) {
      if (Events.isInRange(event, prefix, from)
          && (resume == null || Events.ORDER.compare(event, resume) < 0)) {
        all.add(event);
      }
    }
    var next = new Scan(Math.max(floor, newFloor), newThrough, events, resume, isOneBucket);
    if (all.size() == events.size()) {
      return next;
    }
    all.sort(Events.ORDER);
    return next.fill(Source.of(all), Snapshot.PAGE_ROWS);
  }

  /** This scan with other events: those of a source that its versions depend on. */
  private <E extends Exception> @Nullable Scan fill(Source<E> source, int mostFacts) throws E {
    List<byte[]> kept = new ArrayList<>();
    byte[] event = source.next();
    long bytes = 0;
    for (int facts = 0, seen = 0;
        event != null && facts < mostFacts && seen < MOST_EVENTS && bytes < MOST_BYTES; ) {
      int before = kept.size();
      long recentBytes = 0;
      for (byte[] fact = event;
          event != null && Events.sameFact(event, fact);
          event = source.next(), seen++) {
        bytes += event.length;
        long version = Events.version(Events.stamp(event));
        if (version <= through) {
          recentBytes += version > floor ? event.length : 0;
          if (recentBytes > MOST_RECENT_BYTES) {
            return null;
          }
          Events.keepIfNeeded(kept, event, floor);
        }
      }
      facts += kept.size() > before ? 1 : 0;
    }
    byte[] end = event == null ? resume : Arrays.copyOf(event, Events.factLength(event));
    return new Scan(floor, through, List.copyOf(kept), end, isOneBucket);
  }

  /** The scan of one of its versions alone, whose events are just the facts that hold then. */
  public Scan at(long version) {
    List<byte[]> facts = new ArrayList<>(events.size());
    boolean holds = false;
    for (byte[] event : events) {
      long stamp = Events.stamp(event);
      boolean hasHappened = Events.version(stamp) <= version;
      if (Events.added(stamp)) {
        holds = hasHappened && facts.add(event);
      } else if (holds && hasHappened) {
        facts.removeLast();
      }
    }
    return new Scan(version, version, facts, resume, isOneBucket);
  }

  /**
   * Of a scan of one version, only the first fact for each value of the column after a key. The
   * next page then starts beyond all the facts of the last such value.
   *
   * @param prefix that of the key, which has at least one column
   */
  public Scan distinctAfter(byte[] prefix) {
    List<byte[]> firsts = new ArrayList<>();
    byte[] group = null;
    for (byte[] event : events) {
      if (group == null || !MetadataKeys.startsWith(event, group)) {
        firsts.add(event);
        var cells = new ByteReader(event, prefix.length, event.length);
        cells.skipValue();
        group = Arrays.copyOf(event, cells.position());
      }
    }
    boolean goesOn = group != null && resume != null && MetadataKeys.startsWith(resume, group);
    return new Scan(
        floor, through, firsts, goesOn ? beyond(requireNonNull(group)) : resume, isOneBucket);
  }

  /** The least string above all that start with these bytes. Every value has a byte below 0xFF. */
  private static byte[] beyond(byte[] group) {
    int last = group.length - 1;
    while (group[last] == (byte) 0xFF) {
      last--;
    }
    byte[] next = Arrays.copyOf(group, last + 1);
    next[last]++;
    return next;
  }

  /** The facts of a scan of one version, one after another, each in declared order. */
  public Value[] cells(StoredIndex index) {
    var cells = new Value[events.size() * index.arity()];
    Value lead = Events.NO_LEAD;
    int rest = 0;
    for (int row = 0; row < events.size(); row++) {
      byte[] fact = events.get(row);
      if (row == 0 || Arrays.mismatch(fact, events.get(row - 1)) < rest) {
        lead = Events.lead(fact);
        rest = Events.bucketLength(fact) + 1;
      }
      index.readRow(lead, new ByteReader(fact, rest, fact.length), cells, row);
    }
    return cells;
  }
}
