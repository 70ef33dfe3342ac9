package org.peerlog.copy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Function;
import org.peerlog.replication.ReplicationLimits;
import org.peerlog.store.OpenQuery;
import org.peerlog.store.Pin;

/**
 * The queries that have reached one of a peer's copies. A query that a fault turns to the other
 * copy must read the same version there, even if its origin never heard which that was. So before
 * each write, each copy tells the other its readers, and both save them. Any thread may call.
 *
 * <p>Invariant: a version that is kept was the peer's latest at some time after its query began.
 *
 * <p>If there are too many, each origin's node has an equal share. Anybody can name an origin, so
 * that share is divided again, between the nodes that brought its queries.
 */
public final class Readers {
  /** The oldest first, each with the number of times that it has been added. */
  private final SequencedMap<OpenQuery, Integer> own = new LinkedHashMap<>();

  /**
   * By {@link #nameOf}. Nothing says when these end, so in each share the one that has gone unnamed
   * for longest makes room.
   */
  private final SequencedMap<OpenQuery, Kept> versions = new LinkedHashMap<>();

  private record Kept(OpenQuery query, long version) {}

  /** What must be saved, for the disk to have the same versions. */
  public record Changes(Map<OpenQuery, Long> added, List<OpenQuery> dropped) {}

  /** The query is about to read this copy for the first time. Returns which version it gets. */
  public synchronized Pin add(OpenQuery query) {
    own.merge(query, 1, Integer::sum);
    Kept kept = versions.get(nameOf(query));
    return kept == null ? new Pin.Latest() : new Pin.Served(kept.version);
  }

  /** Undoes one {@link #add}. */
  public synchronized void remove(OpenQuery query) {
    own.computeIfPresent(query, (_, times) -> times == 1 ? null : times - 1);
  }

  /** If there are too many, each share's oldest, since those are the ones that a fault held up. */
  public List<OpenQuery> list() {
    List<OpenQuery> all;
    synchronized (this) {
      all = List.copyOf(own.keySet());
    }
    return all.size() <= ReplicationLimits.MOST_READERS
        ? all
        : fairly(all).subList(0, ReplicationLimits.MOST_READERS);
  }

  /** These queries have read one of the copies, which is about to go past this version. */
  public synchronized Changes keep(List<OpenQuery> queries, long version) {
    Map<OpenQuery, Long> added = new LinkedHashMap<>();
    for (OpenQuery query : queries) {
      Kept kept = versions.get(nameOf(query));
      if (kept == null) {
        kept = new Kept(query, version);
        added.put(query, version);
      }
      versions.putLast(nameOf(query), kept);
    }
    return new Changes(added, makeRoom());
  }

  private List<OpenQuery> makeRoom() {
    if (versions.size() <= ReplicationLimits.MOST_KEPT_VERSIONS) {
      return List.of();
    }
    List<OpenQuery> all = fairly(versions.reversed().values().stream().map(Kept::query).toList());
    List<OpenQuery> dropped = all.subList(ReplicationLimits.MOST_READERS, all.size());
    dropped.forEach(query -> versions.remove(nameOf(query)));
    return dropped;
  }

  synchronized Map<OpenQuery, Long> versions() {
    Map<OpenQuery, Long> all = new LinkedHashMap<>();
    versions.values().forEach(kept -> all.put(kept.query, kept.version));
    return all;
  }

  /** The copy has another store, or its store has another state, which holds these. */
  synchronized void replaceVersions(Map<OpenQuery, Long> saved) {
    versions.clear();
    saved.forEach((query, version) -> versions.put(nameOf(query), new Kept(query, version)));
  }

  /** A later attempt may be brought by another node. */
  private static OpenQuery nameOf(OpenQuery query) {
    return new OpenQuery(query.id(), query.originNode(), query.originNode());
  }

  /** The first of each share, then the second of each, and so on. */
  private static List<OpenQuery> fairly(List<OpenQuery> queries) {
    Map<Integer, List<OpenQuery>> byOrigin = groups(queries, OpenQuery::originNode);
    byOrigin.replaceAll((_, share) -> inTurns(groups(share, OpenQuery::senderNode)));
    return inTurns(byOrigin);
  }

  private static Map<Integer, List<OpenQuery>> groups(
      List<OpenQuery> queries, Function<OpenQuery, Integer> node) {
    return queries.stream().collect(groupingBy(node, LinkedHashMap::new, toList()));
  }

  private static List<OpenQuery> inTurns(Map<Integer, List<OpenQuery>> groups) {
    List<OpenQuery> ordered = new ArrayList<>();
    Queue<Iterator<OpenQuery>> waiting = new ArrayDeque<>();
    groups.values().forEach(group -> waiting.add(group.iterator()));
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
