package org.peerlog.peer.copy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.peer.replication.ReplicationLimits;

/**
 * When each of a peer's copies has forgotten some of its {@link Readers}, and at which version. Any
 * thread may call.
 *
 * <p>Invariant: to stay small, two losses become one with the later time and the earlier version.
 * That can make a retry incomplete for no reason, but can't let it read a later version unnoticed.
 */
public final class ReaderLosses {
  /** For each copy and origin. */
  private static final int MOST_LOSSES = 4;

  /** Beyond these, a loss counts against every origin. */
  private static final int MOST_KEYS = ReplicationLimits.MOST_READER_LOSSES / MOST_LOSSES - 3;

  /** The same loss, told twice, differs by the time that its frames took. */
  private static final long SAME_MOMENT_MILLIS = 250;

  /** No query lasts longer. */
  private static final long KEPT_MILLIS = 25 * 3_600_000;

  private record Key(boolean isOwn, int originNode) {}

  private final LongSupplier clockMillis;

  /** Each list is in the order of time. */
  private final Map<Key, List<ReaderLoss>> losses = new LinkedHashMap<>();

  /** By origin, the time of this copy's last loss that its partner has not been told of. */
  private final Map<Integer, Long> untold = new LinkedHashMap<>();

  /** The loss of all that an earlier process knew, until the partner says at which version. */
  private List<ReaderLoss> start;

  private boolean isUnsaved;

  ReaderLosses(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    long now = clockMillis.getAsLong();
    start = List.of(new ReaderLoss(true, ReaderLoss.ANY_ORIGIN, now, ReaderLoss.UNKNOWN_VERSION));
  }

  /** For a query from that origin, which is about to read this version. */
  public synchronized LossAges before(long version, int originNode) {
    return new LossAges(ageOf(true, originNode, version), ageOf(false, originNode, version));
  }

  private long ageOf(boolean isOwn, int originNode, long version) {
    long now = clockMillis.getAsLong();
    long age = LossAges.NEVER;
    for (List<ReaderLoss> some :
        List.of(
            isOwn ? start : List.<ReaderLoss>of(),
            of(isOwn, ReaderLoss.ANY_ORIGIN),
            of(isOwn, originNode))) {
      for (ReaderLoss loss : some) {
        age = loss.version() < version ? Math.min(age, now - loss.millis()) : age;
      }
    }
    return age;
  }

  private List<ReaderLoss> of(boolean isOwn, int originNode) {
    return losses.getOrDefault(new Key(isOwn, originNode), List.of());
  }

  /** This copy will not name one of that origin's queries before the next write. */
  synchronized void readerLost(int originNode, long version) {
    long now = clockMillis.getAsLong();
    untold.put(add(new ReaderLoss(true, originNode, now, version)), now);
  }

  /** The version that was kept for a query, which may have read either copy, has been given up. */
  synchronized void versionLost(int originNode, long keptAtMillis, long version) {
    var loss = new ReaderLoss(true, originNode, keptAtMillis, version);
    var _ = add(loss);
    var _ = add(loss.forPartner());
  }

  /**
   * What to tell the partner, with ages in place of times.
   *
   * @param isMeeting whether it may have missed any. Otherwise it is serving, and needs only news.
   */
  public synchronized List<ReaderLoss> takeNews(boolean isMeeting) {
    List<ReaderLoss> news = new ArrayList<>();
    if (isMeeting) {
      news.addAll(start);
      losses.values().forEach(news::addAll);
    } else {
      untold.forEach(
          (origin, millis) ->
              news.add(new ReaderLoss(true, origin, millis, ReaderLoss.UNKNOWN_VERSION)));
    }
    untold.clear();
    long now = clockMillis.getAsLong();
    news.replaceAll(loss -> loss.forPartner().withMillis(Math.max(0, now - loss.millis())));
    return news;
  }

  /**
   * Takes the partner's {@link #takeNews}. No write passes one copy alone, so a copy that has been
   * serving is still at the version that its partner's lost readers had read.
   *
   * @param ownVersion what the readers had read that this copy lost when it started
   * @param partnersVersion the same for the partner
   */
  public synchronized void hear(
      List<ReaderLoss> news, boolean hasMissedNoWrite, long ownVersion, long partnersVersion) {
    long now = clockMillis.getAsLong();
    for (ReaderLoss told : news) {
      ReaderLoss loss = told.withMillis(now - told.millis());
      if (!hasMissedNoWrite || !loss.isOwn()) {
        boolean isKnown = !hasMissedNoWrite && loss.version() != ReaderLoss.UNKNOWN_VERSION;
        var _ = add(isKnown ? loss : loss.withVersion(partnersVersion));
      }
    }
    for (ReaderLoss loss : start) {
      var _ = add(loss.withVersion(ownVersion));
    }
    start = List.of();
  }

  /** All the losses if they have changed since the last call, and otherwise none. */
  synchronized List<ReaderLoss> takeUnsaved() {
    boolean hasChanged = isUnsaved;
    isUnsaved = false;
    return hasChanged ? losses.values().stream().flatMap(List::stream).toList() : List.of();
  }

  /** The copy has another store, or its store has another state, which holds these. */
  synchronized void recall(List<ReaderLoss> saved) {
    long now = clockMillis.getAsLong();
    for (ReaderLoss loss : saved) {
      var _ = add(loss.withMillis(Math.min(now, loss.millis())));
    }
    isUnsaved = true;
  }

  /** Returns the origin that it counts against. */
  private int add(ReaderLoss loss) {
    var key = new Key(loss.isOwn(), loss.originNode());
    if (!losses.containsKey(key) && losses.size() >= MOST_KEYS) {
      long expiry = clockMillis.getAsLong() - KEPT_MILLIS;
      losses.values().removeIf(some -> some.getLast().millis() < expiry);
      key = losses.size() < MOST_KEYS ? key : new Key(loss.isOwn(), ReaderLoss.ANY_ORIGIN);
    }
    List<ReaderLoss> some = losses.computeIfAbsent(key, _ -> new ArrayList<>());
    some.add(new ReaderLoss(key.isOwn, key.originNode, loss.millis(), loss.version()));
    some.sort(Comparator.comparingLong(ReaderLoss::millis));
    for (int i = some.size() - 1; i > 0; i--) {
      ReaderLoss earlier = some.get(i - 1);
      ReaderLoss later = some.get(i);
      if (later.version() <= earlier.version()
          || later.millis() - earlier.millis() < SAME_MOMENT_MILLIS
          || (i == 1 && some.size() > MOST_LOSSES)) {
        some.set(i - 1, later.withVersion(Math.min(earlier.version(), later.version())));
        some.remove(i);
      }
    }
    isUnsaved = true;
    return key.originNode;
  }
}
