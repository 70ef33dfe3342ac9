package org.peerlog.peer.copy;

import static org.peerlog.datalog.value.Invariants.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;
import org.peerlog.peer.replication.ReplicationLimits;

/**
 * The queries that have reached one of a peer's copies. A query that a fault turns to the other
 * copy must read the same version there, even if its origin never heard which that was. So before
 * each write, each copy tells the other its readers, and both save them. Any thread may call.
 *
 * <p>Invariant: a version that is kept was the peer's latest at some time after its query began.
 *
 * <p>If there are too many, each origin's node has an equal share. Anybody can name an origin, so
 * that share is divided again, between the nodes that brought its queries. Whenever a query that
 * may still be open is left out or forgotten, {@link ReaderLosses} says so.
 */
public final class Readers {
  private static final int FEWEST_TO_PRUNE = 16;

  /**
   * A query that has gone unnamed for so long no longer counts in a share, and makes room first.
   */
  private static final long SHARE_MILLIS = 60_000;

  /** The oldest first. A query may be here several times, and some have been released. */
  private final List<QueryReader> own = new ArrayList<>();

  private int pruneAtSize = FEWEST_TO_PRUNE;

  /**
   * By {@link #nameOf}. Nothing says when these end, so in each share the one that has gone unnamed
   * for longest makes room.
   */
  private final SequencedMap<OpenQuery, Kept> versions = new LinkedHashMap<>();

  private final LongSupplier clockMillis;
  private final ReaderLosses losses;

  // The last two versions that the copy was about to go past.
  private long lastVersion;
  private long versionBefore;

  /**
   * @param namedAtVersion when it was last named. An open query is named before every write.
   */
  private record Kept(
      OpenQuery query, long version, long keptAtMillis, long namedAtVersion, long namedAtMillis) {}

  /** What must be saved, for the disk to have the same versions. */
  public record Changes(Map<OpenQuery, Long> added, List<OpenQuery> dropped) {}

  /**
   * @param clockMillis never goes back, and is near the wall clock, since its times are saved
   */
  public Readers(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    this.losses = new ReaderLosses(clockMillis);
  }

  public ReaderLosses losses() {
    return losses;
  }

  /** The query is about to read this copy for the first time. Returns which version it gets. */
  public synchronized Pin add(QueryReader reader) {
    check(!reader.isReleased(), "%s reads again after its release", reader.query());
    if (own.size() >= pruneAtSize) {
      prune();
    }
    own.add(reader);
    Kept kept = versions.get(nameOf(reader.query()));
    return kept == null ? new Pin.Latest() : new Pin.Served(kept.version);
  }

  /** Undoes an {@link #add} that has just been made. */
  public synchronized void remove(QueryReader reader) {
    own.reversed().remove(reader);
  }

  /** To be called before a query is released that has read this version and may not be over. */
  public synchronized void forget(OpenQuery query, long version) {
    losses.readerLost(query.originNode(), version);
  }

  private synchronized void prune() {
    own.removeIf(QueryReader::isReleased);
    pruneAtSize = FEWEST_TO_PRUNE + 2 * own.size();
  }

  /**
   * The readers to name before a write. If there are too many, each share's oldest, since those are
   * the ones that a fault held up.
   *
   * @param version the one that the copy serves
   */
  public List<OpenQuery> list(long version) {
    var distinct = new LinkedHashSet<OpenQuery>();
    synchronized (this) {
      prune();
      own.forEach(reader -> distinct.add(reader.query()));
    }
    List<OpenQuery> all = List.copyOf(distinct);
    if (all.size() <= ReplicationLimits.MOST_READERS) {
      return all;
    }
    List<OpenQuery> ordered = fairly(all);
    ordered.stream()
        .skip(ReplicationLimits.MOST_READERS)
        .mapToInt(OpenQuery::originNode)
        .distinct()
        .forEach(origin -> losses.readerLost(origin, version));
    return ordered.subList(0, ReplicationLimits.MOST_READERS);
  }

  /** These queries have read one of the copies, which is about to go past this version. */
  public synchronized Changes keep(List<OpenQuery> queries, long version) {
    if (version != lastVersion) {
      versionBefore = lastVersion;
      lastVersion = version;
    }
    long now = clockMillis.getAsLong();
    Map<OpenQuery, Long> added = new LinkedHashMap<>();
    for (OpenQuery query : queries) {
      OpenQuery name = nameOf(query);
      Kept kept = versions.get(name);
      if (kept == null) {
        versions.put(name, new Kept(query, version, now, version, now));
        added.put(query, version);
      } else if (kept.namedAtVersion != version) {
        versions.putLast(name, new Kept(kept.query, kept.version, kept.keptAtMillis, version, now));
      }
    }
    return new Changes(added, makeRoom());
  }

  /** Takes the partner's versions, for a copy that has not been serving and so may lack some. */
  synchronized Changes adopt(Map<OpenQuery, Long> partners) {
    lastVersion = 0;
    versionBefore = 0;
    long now = clockMillis.getAsLong();
    Map<OpenQuery, Long> added = new LinkedHashMap<>();
    partners.forEach(
        (query, version) -> {
          if (versions.putIfAbsent(nameOf(query), new Kept(query, version, now, 0, now)) == null) {
            added.put(query, version);
          }
        });
    return new Changes(added, makeRoom());
  }

  /**
   * Only a write shows which queries are still open, so until one has passed there is more room.
   */
  private List<OpenQuery> makeRoom() {
    int most =
        versionBefore == 0
            ? ReplicationLimits.MOST_KEPT_VERSIONS_AT_START
            : ReplicationLimits.MOST_KEPT_VERSIONS;
    if (versions.size() <= most) {
      return List.of();
    }
    List<OpenQuery> dropped = dropLongUnnamed();
    if (versions.size() > most) {
      dropped.addAll(dropFairly());
    }
    return dropped;
  }

  /** Nearly always enough, and far cheaper than working out the shares. */
  private List<OpenQuery> dropLongUnnamed() {
    long expiry = clockMillis.getAsLong() - SHARE_MILLIS;
    List<OpenQuery> dropped = new ArrayList<>();
    for (Iterator<Kept> oldestFirst = versions.values().iterator();
        versions.size() > ReplicationLimits.MOST_READERS; ) {
      Kept kept = oldestFirst.next();
      if (kept.namedAtMillis > expiry || mayBeOpen(kept)) {
        break;
      }
      oldestFirst.remove();
      dropped.add(kept.query);
    }
    return dropped;
  }

  private List<OpenQuery> dropFairly() {
    List<OpenQuery> open = new ArrayList<>();
    List<OpenQuery> others = new ArrayList<>(versions.size());
    for (Kept kept : versions.reversed().values()) {
      (mayBeOpen(kept) ? open : others).add(kept.query);
    }
    List<OpenQuery> all = fairly(open);
    all.addAll(fairly(others));
    List<OpenQuery> dropped = all.subList(ReplicationLimits.MOST_READERS, all.size());
    for (OpenQuery query : dropped) {
      if (versions.remove(nameOf(query)) instanceof Kept kept && mayBeOpen(kept)) {
        losses.versionLost(query.originNode(), kept.keptAtMillis, kept.version);
      }
    }
    return dropped;
  }

  /** Otherwise it is over, or the copy that it read has forgotten it, which is a loss already. */
  private boolean mayBeOpen(Kept kept) {
    return kept.namedAtVersion >= Math.min(versionBefore, lastVersion);
  }

  synchronized Map<OpenQuery, Long> versions() {
    Map<OpenQuery, Long> all = new LinkedHashMap<>();
    versions.values().forEach(kept -> all.put(kept.query, kept.version));
    return all;
  }

  /** The copy has another store, or its store has another state, which holds these. */
  synchronized void replaceVersions(Map<OpenQuery, Long> saved) {
    versions.clear();
    var _ = adopt(saved);
  }

  /** A later attempt may be brought by another node. */
  private static OpenQuery nameOf(OpenQuery query) {
    return new OpenQuery(query.id(), query.originNode(), query.originNode());
  }

  /** The first of each share, then the second of each, and so on. */
  private static List<OpenQuery> fairly(List<OpenQuery> queries) {
    List<List<OpenQuery>> byOrigin = groups(queries, OpenQuery::originNode);
    byOrigin.replaceAll(share -> inTurns(groups(share, OpenQuery::senderNode)));
    return inTurns(byOrigin);
  }

  private static List<List<OpenQuery>> groups(
      List<OpenQuery> queries, ToIntFunction<OpenQuery> node) {
    var groups = new Int2ObjectLinkedOpenHashMap<List<OpenQuery>>();
    for (OpenQuery query : queries) {
      groups.computeIfAbsent(node.applyAsInt(query), (int _) -> new ArrayList<>()).add(query);
    }
    return new ArrayList<>(groups.values());
  }

  private static List<OpenQuery> inTurns(List<List<OpenQuery>> groups) {
    if (groups.size() == 1) {
      return groups.getFirst();
    }
    List<OpenQuery> ordered = new ArrayList<>();
    Queue<Iterator<OpenQuery>> waiting = new ArrayDeque<>();
    groups.forEach(group -> waiting.add(group.iterator()));
    while (!waiting.isEmpty()) {
      Iterator<OpenQuery> group = waiting.remove();
      ordered.add(group.next());
      if (group.hasNext()) {
        waiting.add(group);
      }
    }
    return ordered;
  }
}
