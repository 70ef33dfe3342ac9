package org.peerlog.datalog.engine.origin;

import static java.util.stream.Collectors.joining;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.engine.wire.CriticalPath;

/**
 * How long one query's visits have taken at its origin, for the log of slow queries. It keeps only
 * totals and the slowest few, and no binding or name.
 */
public final class VisitTimes {
  private static final int SLOWEST = 8;

  /** A node may answer no checks, so visits beyond so many that are out go untimed. */
  private static final int MOST_OUT = 1024;

  private static final int NO_REPLY = -1;

  private final long startedAt;

  /** By id, those of the running attempt. */
  private final Int2ObjectMap<Timed> out = new Int2ObjectOpenHashMap<>(0);

  /** The slowest first. */
  private final List<Timed> slowest = new ArrayList<>(0);

  private long visits;
  private long waitedMillis;
  private long idleMillis;
  private long idleSince;

  private static final class Timed {
    int node;
    int calls;
    int checks;
    long sentAt;
    long waitMillis;

    /** Along its chain until it left, and after the reply what that node has added. */
    long queuedMillis;

    int replyBytes = NO_REPLY;
  }

  VisitTimes(long startedAt) {
    this.startedAt = startedAt;
    idleSince = startedAt;
  }

  /**
   * @param checks links and kept records that it asks about
   */
  void sent(int node, int id, int calls, int checks, CriticalPath path, long now) {
    if (out.size() >= MOST_OUT) {
      return;
    }
    idleMillis += out.isEmpty() ? now - idleSince : 0;
    var visit = new Timed();
    visit.node = node;
    visit.calls = calls;
    visit.checks = checks;
    visit.sentAt = now;
    visit.queuedMillis = path.load().queuedMillis();
    out.put(id, visit);
  }

  void replied(int node, int id, int recordBytes, CriticalPath path, long now) {
    if (out.get(id) instanceof Timed visit && visit.node == node) {
      out.remove(id);
      visit.replyBytes = recordBytes;
      visit.queuedMillis =
          Math.clamp(path.load().queuedMillis() - visit.queuedMillis, 0, now - visit.sentAt);
      close(visit, now);
    }
  }

  /** The visits that are out will get no reply, and the next attempt uses their ids again. */
  void attemptEnded(long now) {
    out.values().forEach(visit -> close(visit, now));
    out.clear();
  }

  public boolean isEmpty() {
    return visits == 0;
  }

  public long elapsedMillis(long now) {
    return now - startedAt;
  }

  /** For a query that has ended, and is not {@linkplain #isEmpty empty}. */
  public String describe(long now) {
    return "%d ms, %d with no visit out; %d visits, mean wait %d ms; slowest: %s"
        .formatted(
            elapsedMillis(now),
            idleMillis + now - idleSince,
            visits,
            waitedMillis / visits,
            slowest.stream().map(this::describe).collect(joining("; ")));
  }

  private String describe(Timed visit) {
    return "node %d sent %d wait %d calls %d checks %d %s"
        .formatted(
            visit.node,
            visit.sentAt - startedAt,
            visit.waitMillis,
            visit.calls,
            visit.checks,
            visit.replyBytes == NO_REPLY
                ? "unanswered"
                : "queued %d bytes %d".formatted(visit.queuedMillis, visit.replyBytes));
  }

  private void close(Timed visit, long now) {
    visit.waitMillis = now - visit.sentAt;
    visits++;
    waitedMillis += visit.waitMillis;
    idleSince = now;
    int place = slowest.size();
    while (place > 0 && slowest.get(place - 1).waitMillis < visit.waitMillis) {
      place--;
    }
    if (place < SLOWEST) {
      if (slowest.size() == SLOWEST) {
        slowest.removeLast();
      }
      slowest.add(place, visit);
    }
  }
}
