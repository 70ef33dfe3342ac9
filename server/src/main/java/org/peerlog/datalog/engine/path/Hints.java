package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;

/**
 * All that one node has learnt about paths. Any thread may call. Any of it may be forgotten at any
 * time, which costs queries only time.
 */
public final class Hints {
  private static final long PERIOD_MILLIS = 5 * 60 * 1000;
  private static final long SERVING_MILLIS = 2000;
  private static final int LINK_OVERHEAD_BYTES = 160;

  /** What is counted for the metrics. */
  public enum Event {
    PROBES("Subgoals that probes have read to find loops"),
    DROPPED("Probes that were dropped, since too many were waiting"),
    VISITS("Subgoals that were read to learn chains"),
    MAPPINGS("Subgoals from which the learning of a chain began"),
    FRAMES("Frames that were sent to learn chains"),
    CHECKS("Links of learnt chains that queries have checked"),
    STARTS("Checked links that queries then used");

    public final String description;

    Event(String description) {
      this.description = description;
    }
  }

  /** Heights may take one part in so many of the memory for paths, beside that. */
  private static final int HEIGHTS_SHARE = 16;

  private final PathSettings settings;
  private final LineHeights heights;
  private final Map<Event, LongAdder> counts = new EnumMap<>(Event.class);

  /** Encoded links, which take half the memory of objects, by their subgoals' fingerprints. */
  private final Map<Long, byte[]> bySubgoal = new ConcurrentHashMap<>();

  /** The least recently used comes first. */
  private final SequencedMap<SubgoalId, byte[]> byName = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Integer, ProbeProgress> probed = new TreeMap<>();

  @SuppressWarnings("ThreadLocalUsage") // The nodes of a simulation share a thread, and no state.
  private final ThreadLocal<Tickets> tickets = ThreadLocal.withInitial(Tickets::new);

  private final byte[] secret;
  private final LongSupplier wallMillis;

  /**
   * A Bloom filter of the links' peers and bindings, with both bits of each in one word. It is read
   * without the lock, since a missed bit costs only time.
   */
  private volatile long[] filter = new long[1];

  private final LongAdder longVisits = new LongAdder();
  private volatile long servedAt = Long.MIN_VALUE / 2;

  private int filtered;
  private long bytes;
  private long changes;

  /**
   * @param secret from which the links' ids and keys are made. If it outlives the links, those that
   *     are learnt again fit the paths that other nodes still have.
   * @param wallMillis the time of day, by which tickets and paths expire
   */
  public Hints(PathSettings settings, byte[] secret, LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    this.settings = settings;
    heights = new LineHeights(settings.memoryBytes() / HEIGHTS_SHARE);
    this.secret = Tickets.secretForPaths(secret);
    for (Event event : Event.values()) {
      counts.put(event, new LongAdder());
    }
  }

  /** For a node that keeps no paths. */
  public static Hints none() {
    return new Hints(PathSettings.OFF, new byte[1], () -> 0);
  }

  /**
   * A node that is half full keeps no more paths. Without its path a link costs a query one more
   * hop, but without the link every path through it would stop short. A link that forks gives way
   * sooner, so that one dense graph can't take the room of all the loops.
   */
  public synchronized void keep(Link link) {
    forget(byName.get(link.name()));
    forget(bySubgoal.get(link.subgoal().fingerprint(0)));
    Link kept =
        hasRoom() && (link.successors().size() <= 1 || bytes < settings.memoryBytes() / 4)
            ? link
            : link.withPath(Row.EMPTY);
    byte[] encoded = kept.writeTo(new ByteWriter(256)).toArray();
    byName.put(link.name(), encoded);
    bySubgoal.put(link.subgoal().fingerprint(0), encoded);
    bytes += LINK_OVERHEAD_BYTES + encoded.length;
    changes++;
    addToFilter(link.subgoal());
    while (bytes > settings.memoryBytes()) {
      forget(byName.firstEntry().getValue());
    }
  }

  /** They are not saved. */
  public LineHeights heights() {
    return heights;
  }

  public synchronized List<Link> links() {
    return byName.values().stream().map(Hints::decode).toList();
  }

  public int size() {
    return bySubgoal.size();
  }

  public synchronized long memoryBytes() {
    return bytes;
  }

  /** Grows whenever there is something new to save. */
  public synchronized long changes() {
    return changes;
  }

  /** The node has answered a long walk, to which its probes give way. */
  public void noteLongVisit() {
    longVisits.increment();
  }

  /** The node works on a query, to which its probes and mappings give way. */
  public void noteQuery() {
    long now = wallMillis();
    if (Math.abs(now - servedAt) > SERVING_MILLIS / 16) { // All workers share the field.
      servedAt = now;
    }
  }

  /** Whether it has lately. */
  public boolean isServing() {
    return Math.abs(wallMillis() - servedAt) < SERVING_MILLIS;
  }

  long takeLongVisits() {
    return longVisits.sumThenReset();
  }

  public long count(Event event) {
    return counter(event).sum();
  }

  /**
   * In small pieces, since a hub's links take tens of megabytes. Queries are held up only while the
   * links are listed. The progress of probes comes last, after an empty link each, where release
   * 0.3.0 stops reading.
   */
  public Stream<byte[]> encode() {
    List<byte[]> links;
    var progress = new ByteWriter(64);
    synchronized (this) {
      links = List.copyOf(byName.values());
      probed.values().forEach(each -> each.writeTo(progress.putBytes(new byte[0])));
    }
    return Stream.concat(
        links.stream().map(link -> new ByteWriter(16 + link.length).putBytes(link).toArray()),
        Stream.of(progress.toArray()));
  }

  /**
   * @param encoded whole pieces that this node has encoded, and that are known to be undamaged
   */
  public synchronized void load(byte[] encoded) {
    var in = new ByteReader(encoded);
    while (in.remaining() > 0) {
      byte[] link = in.getBytes();
      if (link.length > 0) {
        keep(decode(link));
      } else {
        keep(ProbeProgress.readFrom(in));
      }
    }
  }

  synchronized void keep(ProbeProgress progress) {
    probed.put(progress.peer(), progress);
    changes++;
  }

  synchronized @Nullable ProbeProgress progressOf(int peer) {
    return probed.get(peer);
  }

  long wallMillis() {
    return wallMillis.getAsLong();
  }

  synchronized boolean hasRoom() {
    return bytes < settings.memoryBytes() / 2;
  }

  /** This thread's, for one use. Making a cipher costs more than a site's whole use of it. */
  Tickets tickets() {
    return tickets.get();
  }

  PathSettings settings() {
    return settings;
  }

  LongAdder counter(Event event) {
    return requireNonNull(counts.get(event));
  }

  @Nullable Link find(Call subgoal) {
    byte[] encoded = bySubgoal.get(subgoal.fingerprint(0));
    return encoded != null && decode(encoded) instanceof Link link && link.subgoal().equals(subgoal)
        ? link
        : null;
  }

  /** The id of the subgoal's link, which costs much less than the whole link. */
  @Nullable Long findId(Call subgoal) {
    byte[] encoded = bySubgoal.get(subgoal.fingerprint(0));
    return encoded == null ? null : Link.idIfFor(subgoal, encoded);
  }

  synchronized @Nullable Link find(SubgoalId name) {
    return byName.get(name) instanceof byte[] encoded ? decode(encoded) : null;
  }

  /** Only a peer's primary makes ids, so that its two copies agree on them. */
  LinkKey keyOf(Call subgoal) {
    return tickets().keyOf(secret, subgoal);
  }

  /** False only if no link has that peer and binding. */
  boolean mayHave(int peer, Row binding) {
    long[] words = filter;
    long hash = binding.hash(peer);
    return (words[wordOf(hash, words)] & bitsOf(hash)) == bitsOf(hash);
  }

  /**
   * The time of day in units of five minutes. A ticket holds in its own and in the two beside it.
   */
  int period() {
    return (int) (wallMillis.getAsLong() / PERIOD_MILLIS);
  }

  boolean hasExpired(Link link) {
    return ((long) period() - link.mappedIn()) * PERIOD_MILLIS > settings.lifetime().toMillis();
  }

  /**
   * Whether half its path's life is over. One that seems to lack something is due much sooner, but
   * twice as late each time.
   */
  boolean needsRenewal(Link link) {
    long age = (long) period() - link.mappedIn();
    return link.hasPath()
        && (2 * age * PERIOD_MILLIS > settings.lifetime().toMillis()
            || (!link.isWhole() && 2 * age >= 1L << link.backoff()));
  }

  /** It may miss what is kept meanwhile. */
  Iterator<Link> iterator() {
    return bySubgoal.values().stream().map(Hints::decode).iterator();
  }

  Date today() {
    return requireNonNull(Date.ofEpochDay(Duration.ofMillis(wallMillis.getAsLong()).toDays()));
  }

  /** It is made afresh whenever it has become crowded, which also drops the forgotten links. */
  private void addToFilter(Call subgoal) {
    if (++filtered <= 2 * filter.length) {
      mark(subgoal, filter);
      return;
    }
    var fresh = new long[2 * Integer.highestOneBit(byName.size())];
    byName.values().forEach(each -> mark(Link.subgoalOf(each), fresh));
    filtered = byName.size();
    filter = fresh;
  }

  private static void mark(Call subgoal, long[] words) {
    long hash = subgoal.binding().hash(subgoal.peer());
    words[wordOf(hash, words)] |= bitsOf(hash);
  }

  private static int wordOf(long hash, long[] words) {
    return (int) (hash >>> Integer.SIZE) & (words.length - 1);
  }

  private static long bitsOf(long hash) {
    return 1L << (hash & 63) | 1L << (hash >>> 6 & 63);
  }

  private void forget(byte @Nullable [] encoded) {
    if (encoded != null) {
      Link link = decode(encoded);
      byName.remove(link.name());
      bySubgoal.remove(link.subgoal().fingerprint(0));
      bytes -= LINK_OVERHEAD_BYTES + encoded.length;
    }
  }

  private static Link decode(byte[] encoded) {
    return Link.readFrom(new ByteReader(encoded));
  }
}
