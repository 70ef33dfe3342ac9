package org.peerlog.server.admission;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.peerlog.datalog.engine.wire.LoadNote;

/**
 * The backlog that this origin's next query will probably meet: the longest at any node that its
 * recent queries often needed. Most origins ask too seldom to hear from those nodes in time, so
 * each passes on what it has heard at first hand, in the {@link LoadNote} of every frame.
 *
 * <p>Invariant: a node has a backlog only if it has lately said so itself. Witnesses merely keep
 * that up to date, and it takes three of them. So no members can have an idle node taken for full,
 * and a lie about their own keeps queries from starting only if they are likely to need it. The
 * exception is this node's own link, which only witnesses can see: they can thin a crowd here.
 */
final class Forecast {
  /** Every query tolerates a backlog of this share of its time. */
  private static final double TOLERATED_SHARE = 0.05;

  /** The mean of what it tolerates beyond that, which is exponentially distributed. */
  private static final double MEAN_EXTRA_MILLIS = 200;

  private static final int WITNESSES = 3;
  private static final int MOST_WITNESSES = 9;

  /** A node's own word overrules the witnesses, and is passed on, for this long. */
  private static final long FRESH_MILLIS = 500;

  private static final long LAPSE_MILLIS = 1500;

  /** Witnesses are believed for this long after a node's own word. A query must then ask again. */
  private static final long VOUCHED_MILLIS = 10_000;

  /** What was heard is taken to fall by so many milliseconds in each. */
  private static final double FALL = 0.2;

  private static final long UPDATE_MILLIS = 10;

  private record Word(int node, int backlogMillis, long heardAt) {
    int millis(long now) {
      return backlogMillis == 0 ? 0 : (int) Math.max(0, backlogMillis - FALL * (now - heardAt));
    }

    boolean isFresh(long now) {
      return now - heardAt <= FRESH_MILLIS;
    }

    boolean hasLapsed(long now) {
      return now - heardAt > (backlogMillis > 0 ? LAPSE_MILLIS : FRESH_MILLIS);
    }
  }

  private static final Word NOTHING = new Word(0, 0, 0);

  private final int here;
  private final Hubs hubs;

  /** Both by the node that spoke. */
  private final Int2ObjectMap<Word> ownWords = new Int2ObjectLinkedOpenHashMap<>();

  private final Int2ObjectLinkedOpenHashMap<Word> hearsay = new Int2ObjectLinkedOpenHashMap<>();

  /** Until when witnesses are believed about each node. */
  private final Int2LongOpenHashMap vouchedUntil = new Int2LongOpenHashMap();

  private volatile long ownLinkMillis;
  private volatile boolean isSilent = true;
  private volatile Word toTell = NOTHING;
  private volatile long expectedMillis;
  private volatile long updatedAt = Long.MIN_VALUE;

  Forecast(int here, Hubs hubs) {
    this.here = here;
    this.hubs = hubs;
  }

  /**
   * Draws the longest backlog that a query tolerates from its random id. Each further 140 ms of
   * backlog halves the share that passes.
   *
   * @param allowedMillis from the asking to the deadline
   * @param hasCrowd whether this origin runs so many queries that they could fill its own link
   */
  boolean refuses(long query, long allowedMillis, boolean hasCrowd, long now) {
    return loses(query, allowedMillis, Math.max(millis(now), hasCrowd ? ownLinkMillis : 0));
  }

  /** The same, for a query that needs no other node. */
  synchronized boolean refusesHere(long query, long allowedMillis, long now) {
    Word own = ownWords.getOrDefault(here, NOTHING);
    return !own.hasLapsed(now) && loses(query, allowedMillis, own.millis(now));
  }

  private static boolean loses(long query, long allowedMillis, long backlog) {
    double excess = backlog - toleratedMillis(allowedMillis);
    return excess > 0 && (query >>> 11) * 0x1p-53 > StrictMath.exp(-excess / MEAN_EXTRA_MILLIS);
  }

  /** Whether it refuses some of the queries that allow so long. */
  boolean isDrawing(long allowedMillis, long now) {
    return millis(now) > toleratedMillis(allowedMillis);
  }

  private static double toleratedMillis(long allowedMillis) {
    return Math.clamp(allowedMillis, 5000, 30_000) * TOLERATED_SHARE;
  }

  /** One of this node's own workers has this backlog. */
  void measured(int backlogMillis, long now) {
    hear(here, new LoadNote(backlogMillis, 0, 0), now);
  }

  /** Takes no lock while no node has a backlog. */
  void hear(int sender, LoadNote note, long now) {
    if (isSilent && note.ownMillis() + note.heardMillis() == 0) {
      return;
    }
    synchronized (this) {
      isSilent = false;
      if (note.ownMillis() > 0 || isSaidToBeFull(sender)) {
        ownWords.put(sender, new Word(sender, note.ownMillis(), now));
      }
      if (note.ownMillis() > 0) {
        vouchedUntil.put(sender, now + VOUCHED_MILLIS);
      }
      if (note.heardMillis() > 0 && note.heardOf() != sender) {
        hearsay.putAndMoveToLast(sender, new Word(note.heardOf(), note.heardMillis(), now));
        if (hearsay.size() > MOST_WITNESSES) {
          hearsay.removeFirst();
        }
      }
      update(now);
    }
  }

  /** What to say in a frame, from a worker that has this backlog. */
  LoadNote note(int ownMillis, int hub, long now) {
    Word word = toTell;
    int heardMillis = word.isFresh(now) ? word.millis(now) : 0;
    return new LoadNote(ownMillis, heardMillis > 0 ? word.node : hub, heardMillis);
  }

  long millis(long now) {
    if (!isSilent && now >= updatedAt + UPDATE_MILLIS) {
      update(now);
    }
    return expectedMillis;
  }

  /**
   * Whether there is any sign of load. This node can't see the queue in its own link, and the
   * witnesses can. They may be lying, so that gets only a crowd refused.
   */
  boolean hasSignOfLoad(long now) {
    return millis(now) > 0 || isOwnLinkSaidToBeFull();
  }

  boolean isOwnLinkSaidToBeFull() {
    return ownLinkMillis > 0;
  }

  private synchronized void update(long now) {
    if (now < updatedAt + UPDATE_MILLIS) {
      return;
    }
    updatedAt = now;
    ownWords.values().removeIf(word -> word.hasLapsed(now));
    hearsay.values().removeIf(word -> word.hasLapsed(now));
    long longest = 0;
    Word fullest = NOTHING;
    for (Word word : ownWords.values()) {
      if (hubs.isOftenNeeded(word.node)) {
        longest = Math.max(longest, word.millis(now));
        fullest = word.isFresh(now) && word.millis(now) > fullest.millis(now) ? word : fullest;
      }
    }
    for (Word word : hearsay.values()) {
      boolean isVouchedFor = now < vouchedUntil.getOrDefault(word.node, Long.MIN_VALUE);
      long witnessed =
          isVouchedFor && hubs.mayBeOftenNeeded(word.node) ? witnessedMillis(word.node, now) : 0;
      if (witnessed > 0 && ownWords.get(word.node) instanceof Word own && own.isFresh(now)) {
        witnessed = own.millis(now);
      }
      longest = Math.max(longest, witnessed);
    }
    expectedMillis = longest;
    ownLinkMillis = witnessedMillis(here, now);
    toTell = fullest;
    isSilent = ownWords.isEmpty() && hearsay.isEmpty();
  }

  private boolean isSaidToBeFull(int node) {
    return (ownWords.get(node) instanceof Word last && last.backlogMillis > 0)
        || hearsay.values().stream().anyMatch(word -> word.node == node);
  }

  /** The most that a majority of the witnesses, and at least three, agree on. */
  private long witnessedMillis(int node, long now) {
    long[] said =
        hearsay.values().stream()
            .filter(word -> word.node == node)
            .mapToLong(word -> word.millis(now))
            .sorted()
            .toArray();
    int agreeing = Math.max(WITNESSES, said.length / 2 + 1);
    return agreeing > said.length ? 0 : said[said.length - agreeing];
  }
}
