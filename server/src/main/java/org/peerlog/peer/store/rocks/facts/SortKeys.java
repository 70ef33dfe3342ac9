package org.peerlog.peer.store.rocks.facts;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.SortedPage;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * Rows as byte strings that sort as a relation's first index does, so that a sorted file can be
 * merged with the stored facts. A sort key is an {@linkplain Events event} of index 0, with a
 * <i>tag</i> of the caller's choice in place of the stamp.
 */
public final class SortKeys {
  private static final Value[] NO_COLUMNS = {Events.NO_LEAD};

  private static final int PREFETCHED_KEYS = 64;

  /** Only so that the compiler keeps the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private static int prefetched;

  private SortKeys() {}

  public static byte[] of(Value[] row, long tag) {
    byte[] fact = Events.prefix(0, row.length == 0 ? NO_COLUMNS : row);
    byte[] key = Arrays.copyOf(fact, fact.length + Events.STAMP_BYTES);
    Events.setStamp(key, tag);
    return key;
  }

  public static long tag(byte[] key) {
    return Events.stamp(key);
  }

  /** Compares the rows, whatever their tags. */
  public static int compareRows(byte[] a, byte[] b) {
    return Arrays.compareUnsigned(a, 0, Events.factLength(a), b, 0, Events.factLength(b));
  }

  /** By row, and then by tag. The rows must have one width. */
  public static byte[][] sorted(List<byte[]> keys) {
    return EventSorter.sorted(keys);
  }

  /**
   * Sorted keys lie all over memory. Touched in one loop, their cache misses overlap. Returns the
   * first that it has not touched.
   */
  public static int prefetch(byte[][] sorted, int from) {
    int to = Math.min(sorted.length, from + PREFETCHED_KEYS);
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += sorted[i][0] + sorted[i][sorted[i].length - 1];
    }
    prefetched = sum;
    return to;
  }

  /** The start of a key, which stands for the row's first columns; at least one. */
  public static byte[] leading(byte[] key, int columns) {
    ByteReader rest = rest(key);
    for (int column = 1; column < columns; column++) {
      rest.skipValue();
    }
    return Arrays.copyOf(key, rest.position());
  }

  /** A key of no row, just after all those with the same first value. */
  public static byte[] beyondLeadOf(byte[] key) {
    int slot = Events.bucketLength(key);
    byte[] beyond = Arrays.copyOf(key, slot + 1 + Events.STAMP_BYTES);
    beyond[slot]++;
    Events.setStamp(beyond, 0);
    return beyond;
  }

  public static Value[] row(byte[] key, int width) {
    var row = new Value[width];
    ByteReader rest = rest(key);
    for (int column = 0; column < width; column++) {
      row[column] = column == 0 ? Events.lead(key) : rest.getValue();
    }
    return row;
  }

  /** Writes the row's values, as a log entry has them. */
  public static void putRow(ByteWriter out, byte[] key, int width) {
    if (width > 0) {
      ByteReader rest = rest(key);
      out.putValue(Events.lead(key)).putRaw(key, rest.position(), rest.remaining());
    }
  }

  private static ByteReader rest(byte[] key) {
    return new ByteReader(key, Events.bucketLength(key) + 1, Events.factLength(key));
  }

  /** See {@link org.peerlog.datalog.store.Snapshot#readSorted}. */
  public static SortedPage read(
      Database database, StoredIndex index, byte @Nullable [] from, int mostFacts, long version) {
    byte[] start = MetadataKeys.space(index.id());
    if (from != null) {
      start = Arrays.copyOf(start, Events.factLength(from));
      int skip = MetadataKeys.SPACE_BYTES;
      System.arraycopy(from, skip, start, skip, start.length - skip);
    }
    Scan scan = Scan.uncached(database, index, start, version, mostFacts);
    scan.events().forEach(SortKeys::blank);
    return new SortedPage(
        scan.events(),
        scan.resume() instanceof byte[] next
            ? blank(Arrays.copyOf(next, next.length + Events.STAMP_BYTES))
            : null);
  }

  @CanIgnoreReturnValue
  private static byte[] blank(byte[] event) {
    Arrays.fill(event, 0, MetadataKeys.SPACE_BYTES, (byte) 0);
    Events.setStamp(event, 0);
    return event;
  }
}
