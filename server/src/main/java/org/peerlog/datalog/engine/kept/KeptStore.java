package org.peerlog.datalog.engine.kept;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.Digests;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * The last record that each of a node's peers was given for each subgoal, in {@link Segment}s that
 * grow at their ends and are evicted whole. All of the node's engines share it. They only read the
 * disk, and one other thread writes it, by {@link #maintain}. See
 * journal/kept-tables-at-the-origin.md.
 *
 * <p>Invariant: <b>nothing rests on what it returns.</b> A query works out the token from those
 * very bytes, and uses them only if their giver has the same. So it needs no sync and no checksum,
 * and loss, damage or a collision of keys costs only time.
 *
 * <p>A walk that {@linkplain DiskReads may not wait} never takes a record out of a night's files.
 * If that is out of its reach, or differs, it keeps a <i>day's copy</i> under another key. So a
 * short walk's records come to lie together, and the night's stay in the order that it reads them.
 */
public final class KeptStore {
  private static final int SEGMENTS_IN_BUDGET = 128;
  private static final int MOST_SEGMENT_BYTES = 8 << 20;

  /** Far fewer than there are numbers, so that the index has forgotten one before it is reused. */
  private static final int MOST_SEGMENTS = 2048;

  /** Of its memory, the cache has one part in so many, and what waits for the disk may have two. */
  private static final int BUFFER_SHARE = 16;

  /** The giver of an entry that has been erased. */
  private static final int NOBODY = -1;

  private final Settings settings;
  private final KeptFiles files;
  private final AtomicReferenceArray<@Nullable Segment> byNumber =
      new AtomicReferenceArray<>(1 << KeptIndex.SEGMENT_BITS);
  private final KeptIndex index = new KeptIndex(number -> byNumber.get(number) != null);
  private final BlockCache cache;
  private final long segmentCost;

  /** A record takes at least this of the budget, so that the index fits in its memory. */
  private final long leastCost;

  // The lock guards all that follows.
  private final SequencedSet<Segment> segments =
      new TreeSet<>(Comparator.comparingLong(each -> each.serial));
  private final Map<Segment.Owner, Segment> growing = new HashMap<>();

  // The work of maintain.
  private final SequencedSet<Segment> unwritten = new LinkedHashSet<>();
  private final ArrayDeque<String> undeleted = new ArrayDeque<>();
  private final SequencedMap<Segment, IntSet> unerased = new LinkedHashMap<>();
  private final ArrayDeque<Segment.Name> unread = new ArrayDeque<>();

  private long cost;
  private long unwrittenBytes;
  private long lastSerial;
  private int lastNumber;

  /**
   * @param seed the same after a restart, and unknown to other members
   * @param likenesses by the relation of a walk's second call
   */
  public record Settings(
      long diskBytes, long memoryBytes, long seed, Map<String, Likeness> likenesses) {}

  /** It finds the records of earlier runs once {@link #maintain} has read their files. */
  public KeptStore(Settings settings, KeptFiles files) {
    this.settings = settings;
    this.files = files;
    cache = new BlockCache(files, settings.memoryBytes / BUFFER_SHARE);
    segmentCost = Math.min(MOST_SEGMENT_BYTES, settings.diskBytes / SEGMENTS_IN_BUDGET);
    leastCost = settings.diskBytes * KeptIndex.BYTES_A_RECORD / settings.memoryBytes;
    List<Segment.Name> names = new ArrayList<>();
    for (String file : files.list()) {
      if (Segment.Name.parse(file) instanceof Segment.Name name) {
        names.add(name);
        lastSerial = Math.max(lastSerial, name.serial());
      } else {
        undeleted.add(file);
      }
    }
    names.sort(Comparator.comparingLong(Segment.Name::serial));
    unread.addAll(names);
  }

  /**
   * For {@link Row#hash} of a subgoal, which gives its key in that peer's walks of that shape, or
   * of one like it.
   */
  public long seedOf(int asker, WalkShape shape) {
    Continuation call = shape.continuation();
    String relation =
        likenessOf(shape) instanceof Likeness like ? like.relation() : call.goal().relation();
    var second = new Goal(relation, call.goal().adornment(), call.goal().evidence());
    var out = new ByteWriter(64).putLong(settings.seed).putVarint(asker);
    shape.goal().writeTo(out);
    new Continuation(second, false, false, call.width(), call.binding(), call.peerColumn())
        .writeTo(out);
    return Digests.of(out);
  }

  /** That of the records which a long walk of that shape is given. */
  public Tenure tenureOfNight(WalkShape shape) {
    String relation = shape.continuation().goal().relation();
    boolean isShared =
        likenessOf(shape) != null
            || settings.likenesses.values().stream().anyMatch(it -> it.relation().equals(relation));
    return isShared ? Tenure.NIGHT : Tenure.EXTRA;
  }

  public @Nullable Likeness likenessOf(WalkShape shape) {
    return settings.likenesses.get(shape.continuation().goal().relation());
  }

  /** False if {@link #find} would surely give nothing. It does not read the disk. */
  public boolean mayHave(long key) {
    return segmentOf(key) != null || segmentOf(dayCopyOf(key)) != null;
  }

  /** Starts the loads that finding those keys, with some bits flipped, will need. They overlap. */
  public void prefetch(long[] keys, int from, int to, long flippedBits) {
    index.prefetch(keys, from, to, flippedBits);
  }

  /** A copy of that record, or of damaged bytes, after so many that are left for the caller. */
  public byte @Nullable [] find(long key, int before, DiskReads reads) {
    boolean hasCopy = !reads.mayWait && segmentOf(dayCopyOf(key)) != null;
    return findExactly(hasCopy ? dayCopyOf(key) : key, before, reads);
  }

  private static long dayCopyOf(long key) {
    return key ^ KeptIndex.NEIGHBOUR_BIT;
  }

  private @Nullable Segment segmentOf(long key) {
    return byNumber.get(KeptIndex.segmentOf(index.get(key)));
  }

  private byte @Nullable [] findExactly(long key, int before, DiskReads reads) {
    long place = index.get(key);
    if (!(byNumber.get(KeptIndex.segmentOf(place)) instanceof Segment segment)) {
      return null;
    }
    int offset = KeptIndex.offsetOf(place);
    byte[] head = new byte[KeptEntry.HEAD_BYTES];
    var entry = new KeptEntry(head);
    if (!read(segment, offset, head, 0, reads) || !entry.readHead() || entry.key != key) {
      return null;
    }
    byte[] bytes = new byte[before + entry.length];
    if (!read(segment, offset + head.length, bytes, before, reads)) {
      return null;
    }
    reads.foundRecord();
    return bytes;
  }

  /** Replaces the key's record, unless the disk is too far behind. */
  public void keep(int asker, Tenure tenure, long key, int giver, Row record, DiskReads reads) {
    boolean isCopy =
        !reads.mayWait && segmentOf(key) instanceof Segment own && own.owner.tenure() != Tenure.DAY;
    if (!isCopy) {
      index.put(dayCopyOf(key), KeptIndex.NOWHERE);
    }
    if (record.length() > KeptEntry.MOST_RECORD_BYTES
        || (find(key, 0, reads) instanceof byte[] old
            && record.equals(new Row(old, 0, old.length)))) {
      return;
    }
    long under = isCopy ? dayCopyOf(key) : key;
    index.put(under, append(new Segment.Owner(asker, tenure), under, giver, record));
  }

  public void forget(long key) {
    index.put(dayCopyOf(key), KeptIndex.NOWHERE);
    index.put(key, KeptIndex.NOWHERE);
  }

  /**
   * A number that records share if one read gives them, and that grows along a file. It is 0 if
   * there is no such record. It does not read the disk.
   */
  public int blockOf(long key) {
    long place = index.get(key);
    return byNumber.get(KeptIndex.segmentOf(place)) == null
        ? 0
        : (int) (place / BlockCache.BLOCK_BYTES);
  }

  /** Soon no file has anything that the asker was given by that giver. */
  public synchronized void erase(int asker, int giver) {
    for (Segment each : segments) {
      if (each.owner.asker() == asker) {
        erase(each, giver);
      }
    }
  }

  /** Erases the records of all other askers, and those from all other givers. */
  public synchronized void retain(IntPredicate askers, IntPredicate givers) {
    for (Segment each : List.copyOf(segments)) {
      if (!askers.test(each.owner.asker())) {
        evict(each);
        continue;
      }
      for (int giver : each.costs.keySet().toIntArray()) {
        if (!givers.test(giver)) {
          erase(each, giver);
        }
      }
    }
  }

  public synchronized long diskBytes() {
    return segments.stream().mapToLong(each -> each.written).sum();
  }

  /** Does the work on the disk that is due by now. Only one thread may call. */
  public void maintain() {
    for (int left = workCount(); left > 0 && nextWork() instanceof Runnable work; left--) {
      work.run();
    }
    if (workCount() > 0) {
      files.wake();
    }
  }

  /** For a disk that is short of room. Returns false if nothing is kept. */
  public synchronized boolean giveUpSegment() {
    if (segments.isEmpty()) {
      return false;
    }
    evict(Eviction.choose(segments, NOBODY, segments.getLast().serial));
    return true;
  }

  private synchronized int workCount() {
    return undeleted.size() + unread.size() + unerased.size() + unwritten.size();
  }

  /** A segment is written before it is erased, and never grows again. */
  private synchronized @Nullable Runnable nextWork() {
    if (undeleted.poll() instanceof String file) {
      return () -> files.delete(file);
    }
    if (unread.poll() instanceof Segment.Name name) {
      return () -> load(name);
    }
    if (!unerased.isEmpty() && !unwritten.contains(unerased.firstEntry().getKey())) {
      Map.Entry<Segment, IntSet> next = unerased.pollFirstEntry();
      return () -> blank(next.getKey(), next.getValue());
    }
    if (!unwritten.isEmpty()) {
      Segment next = unwritten.getFirst();
      byte[] tail = next.tail.array(); // It is only added to.
      int length = next.tail.size();
      return () -> noteWritten(next, length, files.write(next.file, next.written, tail, length));
    }
    return null;
  }

  private boolean read(Segment segment, int offset, byte[] into, int at, DiskReads reads) {
    if (offset >= segment.written) {
      synchronized (this) {
        int from = offset - segment.written;
        if (from >= 0) {
          int length = into.length - at;
          if (from + length > segment.tail.size()) {
            return false;
          }
          System.arraycopy(segment.tail.array(), from, into, at, length);
          return true;
        }
      }
    }
    return cache.read(segment, offset, into, at, reads);
  }

  /** Returns its place. */
  private synchronized long append(Segment.Owner owner, long key, int giver, Row record) {
    int bytes = KeptEntry.HEAD_BYTES + record.length();
    if (unwrittenBytes + bytes > 2 * (settings.memoryBytes / BUFFER_SHARE)) {
      return KeptIndex.NOWHERE;
    }
    makeRoom(Math.max(bytes, leastCost), giver, key);
    Segment segment = growing.get(owner);
    if (segment == null || segment.cost >= segmentCost) {
      segment = new Segment(freeNumber(), new Segment.Name(++lastSerial, owner));
      add(segment);
      growing.put(owner, segment);
    }
    long place = KeptIndex.place(segment.number, segment.written + segment.tail.size());
    if (segment.tail.size() == 0) {
      unwritten.add(segment);
      files.wake();
    }
    KeptEntry.write(segment.tail, key, giver, record);
    unwrittenBytes += bytes;
    charge(segment, giver, bytes);
    return place;
  }

  private void charge(Segment segment, int giver, int bytes) {
    long more = Math.max(bytes, leastCost);
    if (giver != NOBODY) {
      segment.costs.addTo(giver, more);
    }
    segment.cost += more;
    cost += more;
  }

  private void makeRoom(long more, int giver, long chance) {
    while ((cost + more > settings.diskBytes || segments.size() >= MOST_SEGMENTS)
        && !segments.isEmpty()) {
      evict(Eviction.choose(segments, giver, chance));
    }
  }

  private int freeNumber() {
    do {
      lastNumber = 1 + lastNumber % (byNumber.length() - 1);
    } while (byNumber.get(lastNumber) != null);
    return lastNumber;
  }

  private void add(Segment segment) {
    segments.add(segment);
    byNumber.set(segment.number, segment);
  }

  private boolean has(Segment segment) {
    return segment.equals(byNumber.get(segment.number));
  }

  private synchronized void evict(Segment segment) {
    if (has(segment)) {
      segments.remove(segment);
      byNumber.set(segment.number, null);
      growing.remove(segment.owner, segment);
      unwritten.remove(segment);
      unerased.remove(segment);
      cost -= segment.cost;
      unwrittenBytes -= segment.tail.size();
      undeleted.add(segment.file);
      files.wake();
    }
  }

  private void erase(Segment segment, int giver) {
    if (segment.costs.remove(giver) > 0) {
      growing.remove(segment.owner, segment);
      unerased.computeIfAbsent(segment, _ -> new IntOpenHashSet()).add(giver);
      files.wake();
    }
  }

  /** A disk that is short of room gets another segment's back, since the stores need it more. */
  private synchronized void noteWritten(Segment segment, int length, boolean isWritten) {
    if (!isWritten) {
      evict(segment);
      var _ = giveUpSegment();
    } else if (has(segment)) {
      int rest = segment.tail.size() - length;
      segment.tail = new ByteWriter(rest).putRaw(segment.tail.array(), length, rest);
      segment.written += length;
      unwrittenBytes -= length;
      unwritten.remove(segment);
      if (rest > 0) {
        unwritten.add(segment);
      }
    }
  }

  /** Null if it can't be read, or is too long to be a segment. */
  private byte @Nullable [] readWhole(String file, long length) {
    if (length == 0 || length >= 1 << KeptIndex.OFFSET_BITS) {
      return null;
    }
    byte[] bytes = new byte[(int) length];
    return files.read(file, 0, bytes, bytes.length) ? bytes : null;
  }

  /** A file that is torn or damaged is given up, so that no record in it escapes an erasure. */
  private void load(Segment.Name name) {
    Segment segment;
    synchronized (this) {
      segment = new Segment(freeNumber(), name);
    }
    byte[] bytes = readWhole(segment.file, files.size(segment.file));
    synchronized (this) {
      if (bytes == null || segments.contains(segment)) {
        undeleted.add(segment.file);
        return;
      }
      add(segment);
      for (var entry = new KeptEntry(bytes); entry.next(); segment.written = entry.end()) {
        charge(segment, entry.giver, KeptEntry.HEAD_BYTES + entry.length);
      }
      if (segment.written < bytes.length) {
        evict(segment);
      }
      makeRoom(0, NOBODY, segment.serial);
    }
    for (var entry = new KeptEntry(bytes); entry.next() && has(segment); ) {
      Segment other = segmentOf(entry.key);
      if (entry.giver != NOBODY && (other == null || other.serial <= segment.serial)) {
        index.put(entry.key, KeptIndex.place(segment.number, entry.offset));
      }
    }
  }

  /** Overwrites those givers' entries where they lie, or else gives the segment up. */
  private void blank(Segment segment, IntSet givers) {
    int end = 0;
    if (readWhole(segment.file, segment.written) instanceof byte[] bytes) {
      var out = new ByteWriter(bytes.length);
      for (var entry = new KeptEntry(bytes); entry.next(); end = entry.end()) {
        if (givers.contains(entry.giver)) {
          if (index.get(entry.key) == KeptIndex.place(segment.number, entry.offset)) {
            index.put(entry.key, KeptIndex.NOWHERE);
          }
          KeptEntry.write(out, 0, NOBODY, new Row(new byte[entry.length], 0, entry.length));
        } else {
          out.putRaw(bytes, entry.offset, entry.end() - entry.offset);
        }
      }
      end = files.write(segment.file, 0, out.array(), out.size()) ? end : 0;
    }
    if (end < segment.written) {
      evict(segment);
    }
  }
}
