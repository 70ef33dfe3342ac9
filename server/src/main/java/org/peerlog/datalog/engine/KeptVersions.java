package org.peerlog.datalog.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Snapshots;
import org.peerlog.datalog.engine.schedule.TimerQueue;
import org.peerlog.datalog.engine.site.FirstVersions;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Pulling;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.store.OpenQuery;

/**
 * Carries each query's {@link FirstVersions} from one attempt's site to the next.
 *
 * <p>Invariant: they are kept while the query has a site here, and after that until its origin says
 * that it is over, or its deadline has passed. The asker pays for them all the while, so they are
 * lost sooner only if a full node takes their memory, and their copies are then told so.
 */
final class KeptVersions {
  /** An entry, its account and its timer. */
  private static final int ENTRY_BYTES = 512;

  /** The word that a query is over can be lost with no sign of that here. */
  private static final int REMINDER_MILLIS = 10_000;

  private static final int LONGEST_REMINDER_MILLIS = 120_000;

  /** What is left of the default deadline at the first reminder. */
  private static final int LAPSE_MILLIS = 20_000;

  /** Has the origin say whether that query is over. */
  interface Reminder {
    void remind(int originNode, long query, long lastAttempt);
  }

  private final Snapshots snapshots;
  private final Accounts accounts;
  private final TimerQueue timers;
  private final Reminder reminder;
  private final Map<Key, Entry> entries = new HashMap<>();
  private final LongSupplier clockMillis;
  private final IntSupplier nodeCount;

  /** When versions were last lost here, as they are when a process starts. */
  private long forgotAt;

  /** Only the origin's node can end a query, so a member that names itself gets another entry. */
  private record Key(long query, int originNode) implements Comparable<Key> {
    /** A hash map needs this to stay fast if a member chooses ids that collide. */
    @Override
    public int compareTo(Key other) {
      return query != other.query
          ? Long.compare(query, other.query)
          : Integer.compare(originNode, other.originNode);
    }
  }

  static final class Entry {
    private final Key key;
    final FirstVersions versions;

    /** The other node that last opened a site for it, if any has. */
    int sender = -1;

    private final long madeAt;
    private int sites;
    private long lastAttempt;

    /** The latest that any of its sites has asked for, since a member may give one no time. */
    private long expiresAt = Long.MIN_VALUE;

    // Both are set only while it has no site.
    private @Nullable MemoryAccount memory;
    private TimerQueue.@Nullable Timer expiry;

    private Entry(Key key, FirstVersions versions, long madeAt) {
      this.madeAt = madeAt;
      this.key = key;
      this.versions = versions;
    }

    /** All night every node has an entry for every long walk, so old ones ask less often. */
    private long reviewAt(long now) {
      long gap = Math.clamp((now - madeAt) / 2, REMINDER_MILLIS, LONGEST_REMINDER_MILLIS);
      return Math.min(expiresAt, now + gap);
    }
  }

  KeptVersions(
      Snapshots snapshots,
      Accounts accounts,
      TimerQueue timers,
      LongSupplier clockMillis,
      IntSupplier nodeCount,
      Reminder reminder) {
    this.nodeCount = nodeCount;
    this.reminder = reminder;
    this.clockMillis = clockMillis;
    this.forgotAt = clockMillis.getAsLong();
    this.snapshots = snapshots;
    this.accounts = accounts;
    this.timers = timers;
  }

  /**
   * Whether a query's deadline is so near that no frame is spent on its end, by either side. Among
   * a few nodes another visit soon brings that word, so there is nothing to save.
   */
  static boolean isLeftToLapse(int nodes, long millisLeft) {
    return nodes > Pulling.FEW_NODES && millisLeft <= LAPSE_MILLIS;
  }

  /** For a site that is opening, and that pays for the versions until it {@link #leave}s. */
  Entry join(long query, int originNode, int sender) {
    Entry entry = entries.computeIfAbsent(new Key(query, originNode), key -> newEntry(key, sender));
    entry.sites++;

    stopWaiting(entry);
    return entry;
  }

  private Entry newEntry(Key key, int firstSender) {
    var query = new OpenQuery(key.query, key.originNode, firstSender);
    long knownSince = forgotAt;
    return new Entry(
        key,
        new FirstVersions(snapshots, query, () -> clockMillis.getAsLong() - knownSince),
        clockMillis.getAsLong());
  }

  /** For a site that has closed, and has given its memory back. */
  void leave(Entry entry, long attempt, Asker asker, long expiresAt, long now) {
    entry.lastAttempt = attempt;
    entry.expiresAt = Math.max(entry.expiresAt, expiresAt);
    if (--entry.sites > 0) {
      return;
    }
    if (entries.get(entry.key) != entry
        || entry.versions.memoryBytes() == 0
        || entry.expiresAt <= now) {
      drop(entry);
      return;
    }
    entry.expiry = timers.newTimer(() -> review(entry));
    entry.expiry.runNoLaterThan(entry.reviewAt(now));
    entry.memory = accounts.open(entry.key.query, asker, _ -> forgetUnlessJoined(entry));
    entry.memory.causedBy(entry.sender, entry.key.originNode);
    try {
      entry.memory.reserve(ENTRY_BYTES + entry.versions.memoryBytes());
    } catch (MemoryLimitException _) {
      forget(entry);
    }
  }

  private void review(Entry entry) {
    long now = clockMillis.getAsLong();
    if (now >= entry.expiresAt) {
      drop(entry);
    } else if (entry.expiry != null) {
      entry.expiry.runNoLaterThan(entry.reviewAt(now));
      if (!isLeftToLapse(nodeCount.getAsInt(), entry.expiresAt - SiteSlots.GRACE_MILLIS - now)) {
        reminder.remind(entry.key.originNode, entry.key.query, entry.lastAttempt);
      }
    }
  }

  /**
   * Notes the present version of each of these peers, as a call would.
   *
   * @see Message.Hold
   */
  void hold(long query, int originNode, Asker asker, List<Peer> peers, long expiresAt, long now) {
    Entry entry = join(query, originNode, originNode);
    try (MemoryAccount memory = accounts.open(query, asker, _ -> {})) {
      memory.causedBy(originNode, originNode);
      for (Peer peer : peers) {
        entry.versions.hold(peer, memory);
      }
    } catch (MemoryLimitException _) {
      // Nothing rests on the others yet. At worst, a retry will end as incomplete.
    } finally {
      leave(entry, entry.lastAttempt, asker, expiresAt, now);
    }
  }

  /** The last attempt of each of that origin's queries that has versions here, and no site. */
  Map<Long, Long> lastAttemptsByQuery(int originNode) {
    Map<Long, Long> attempts = new TreeMap<>();
    for (Entry entry : entries.values()) {
      if (entry.key.originNode == originNode && entry.sites == 0) {
        attempts.put(entry.key.query, entry.lastAttempt);
      }
    }
    return attempts;
  }

  Message.Recalled recall(int originNode, Message.Recall asked) {
    long knownMillis = clockMillis.getAsLong() - forgotAt;
    return entries.get(new Key(asked.query(), originNode)) instanceof Entry entry
            && entry.versions.of(asked.peer()) instanceof FirstVersions.First first
        ? new Message.Recalled(
            asked.query(), asked.peer(), true, first.version(), first.epoch(), knownMillis)
        : new Message.Recalled(asked.query(), asked.peer(), false, 0, 0, knownMillis);
  }

  void queryEnded(long query, int originNode) {
    if (entries.get(new Key(query, originNode)) instanceof Entry entry) {
      drop(entry);
    }
  }

  private void forgetUnlessJoined(Entry entry) {
    if (entry.memory != null && entry.memory.isRevoked()) {
      forget(entry);
    }
  }

  private void forget(Entry entry) {
    forgotAt = clockMillis.getAsLong();
    entry.versions.forget();
    drop(entry);
  }

  private void drop(Entry entry) {
    entries.remove(entry.key, entry);
    stopWaiting(entry);
    if (entry.sites == 0) {
      entry.versions.release();
    }
  }

  private static void stopWaiting(Entry entry) {
    if (entry.memory != null) {
      entry.memory.close();
      entry.memory = null;
    }
    if (entry.expiry != null) {
      entry.expiry.cancel();
      entry.expiry = null;
    }
  }
}
