package org.peerlog.server.admission;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.fairness.FairQueue;
import org.peerlog.datalog.fairness.Usage;

/**
 * The queries that are booked and have yet to start. A token runs only enough at once to keep the
 * node busy, since more would only hold more memory.
 */
final class StartQueue {
  private static final long RUNNING_MICROS = 750_000;

  /** Beyond so much for all tokens, none runs more than an equal share of it. */
  private static final long ALL_MICROS = 2_400_000;

  /** Workers that never rest need so many times fewer, and the collector then has less to copy. */
  private static final int FEWER_IF_FULL = 6;

  /** However costly they are, since they may be waiting for other nodes. */
  private static final int FEWEST_FOR_A_WORKER = 8;

  /** No usage is added, so tokens take turns. */
  private final FairQueue<RunningQuery> waiting = new FairQueue<>(new Usage(Long.MAX_VALUE));

  private final Object2LongOpenHashMap<Asker> runningMicros = new Object2LongOpenHashMap<>();
  private final int workers;
  private long allMicros;

  StartQueue(int workers) {
    this.workers = workers;
  }

  void add(RunningQuery query) {
    waiting.add(query.asker, query);
  }

  /** The next that may start, which then counts as running until it has {@link #ended}. */
  @Nullable RunningQuery poll(boolean isNodeFull, long now) {
    RunningQuery next = waiting.poll(this::mayStart, now);
    if (next != null) {
      next.startedWithMicros = weightOf(next.ticket(), isNodeFull);
      allMicros += next.startedWithMicros;
      runningMicros.addTo(next.asker, next.startedWithMicros);
    }
    return next;
  }

  private boolean mayStart(Asker asker) {
    long own = runningMicros.getLong(asker);
    return own < RUNNING_MICROS
        && (allMicros < ALL_MICROS || own * runningMicros.size() < ALL_MICROS);
  }

  /** Of a token's untried queries only a few start, since each may be far larger than its price. */
  private long weightOf(Ticket ticket, boolean isNodeFull) {
    Account account = ticket.account;
    long most = RUNNING_MICROS / FEWEST_FOR_A_WORKER / workers;
    long ifFull = Math.min(FEWER_IF_FULL * account.placeMicros, most / 4);
    long priced = Math.max(account.placeMicros, isNodeFull ? ifFull : 0);
    long known = account.isUntried() ? most : Math.min(priced, most);
    double untried = RUNNING_MICROS / (2.0 * workers + 4 * account.cost.justEnded);
    return ticket.isBeyondCap() ? Math.max(known, (long) untried) : known;
  }

  void ended(RunningQuery query) {
    allMicros -= query.startedWithMicros;
    runningMicros.addTo(query.asker, -query.startedWithMicros);
    runningMicros.remove(query.asker, 0L);
  }

  void removeIf(Predicate<RunningQuery> givesUp) {
    waiting.removeIf(givesUp);
  }

  int size() {
    return waiting.size();
  }
}
