package org.peerlog.engine.path;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.wire.Digests;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.plan.Goal;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Row;

/**
 * All that one node has learnt about paths. Any thread may call. Any of it may be forgotten at any
 * time, which costs queries only time.
 */
public final class Hints {
  private static final int MOST_SWEPT = 4096;
  private static final int LINK_OVERHEAD_BYTES = 160;

  /** What is counted for the metrics. */
  public enum Event {
    WALKS,
    VISITS,
    MAPPINGS,
    FRAMES,
    CHECKS,
    STARTS
  }

  /** A goal at one peer, whose keys have been sampled or are to be. */
  record PeerGoal(int peer, Goal goal) {}

  private final PathSettings settings;
  private final Map<Event, LongAdder> counts = new EnumMap<>(Event.class);

  /** Encoded links, which take half the memory of objects, by their subgoals' fingerprints. */
  private final Map<Long, byte[]> bySubgoal = new ConcurrentHashMap<>();

  /** The least recently used comes first. */
  private final SequencedMap<SubgoalId, byte[]> byName = new LinkedHashMap<>(16, 0.75f, true);

  private final SequencedSet<PeerGoal> swept = new LinkedHashSet<>();
  private long secret;
  private long bytes;
  private long changes;

  /**
   * @param secret keeps others from testing a guess of a binding against an id. If it outlives the
   *     links, those that are learnt again fit the paths that other nodes still have.
   */
  public Hints(PathSettings settings, long secret) {
    this.settings = settings;
    this.secret = secret;
    for (Event event : Event.values()) {
      counts.put(event, new LongAdder());
    }
  }

  /**
   * A node that is half full keeps no more paths. Without its path a link costs a query one more
   * hop, but without the link every path through it would stop short.
   */
  public synchronized void keep(Link link) {
    forget(byName.get(link.name()));
    forget(bySubgoal.get(link.subgoal().fingerprint(0)));
    Link kept = hasRoom() ? link : link.withPath(Row.EMPTY);
    byte[] encoded = kept.writeTo(new ByteWriter(256)).toArray();
    byName.put(link.name(), encoded);
    bySubgoal.put(link.subgoal().fingerprint(0), encoded);
    bytes += LINK_OVERHEAD_BYTES + encoded.length;
    changes++;
    while (bytes > settings.memoryBytes()) {
      forget(byName.firstEntry().getValue());
    }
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

  public long count(Event event) {
    return counter(event).sum();
  }

  /** Queries are held up only while the links are listed. */
  public byte[] encode() {
    var out = new ByteWriter(4096);
    List<byte[]> links;
    synchronized (this) {
      links = List.copyOf(byName.values());
      out.putLong(secret).putVarint(swept.size());
      swept.forEach(each -> each.goal.writeTo(out.putVarint(each.peer)));
    }
    links.forEach(out::putBytes);
    return out.toArray();
  }

  /**
   * @param encoded by this node, and known to be undamaged
   */
  public synchronized void load(byte[] encoded) {
    var in = new ByteReader(encoded);
    secret = in.getLong();
    for (int left = in.getCount(); left > 0; left--) {
      swept.add(new PeerGoal(in.getInt(), Goal.readFrom(in)));
    }
    while (in.remaining() > 0) {
      keep(decode(in.getBytes()));
    }
  }

  synchronized boolean hasRoom() {
    return bytes < settings.memoryBytes() / 2;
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
  synchronized long idOf(Call subgoal) {
    return Digests.of(subgoal.writeTo(new ByteWriter(64).putLong(secret)));
  }

  synchronized boolean isSwept(PeerGoal goal) {
    return swept.contains(goal);
  }

  synchronized void markSwept(PeerGoal goal) {
    if (swept.add(goal) && swept.size() > MOST_SWEPT) {
      swept.removeFirst();
    }
    changes++;
  }

  synchronized void forgetSweeps() {
    swept.clear();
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
