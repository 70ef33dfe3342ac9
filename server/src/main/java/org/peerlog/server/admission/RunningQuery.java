package org.peerlog.server.admission;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Load;
import org.peerlog.datalog.engine.api.LoadListener;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;

/** Stands between one query's client and its engine, and tells admission what it has met. */
final class RunningQuery implements Queries.Admitted, AnswerListener, LoadListener {
  /** Work at one node beyond this is that of a long query. */
  private static final long LONG_MILLIS = 50;

  /** The nodes that a query has reached by this age are noted, though it goes on. */
  private static final long NOTED_MILLIS = 500;

  private static final int FEW_NODES = 4;

  private static final long LAST_CHANCE_MILLIS = 750;
  private static final long WARNED_MILLIS = 850;
  private static final long TOO_LATE_MILLIS = 950;

  final long id;
  final Question question;
  final Asker asker;
  final CompletableFuture<Queries.Admission> admission = new CompletableFuture<>();
  final long askedAt;
  final long deadline;

  /** True once its rows may leave, and false if it is refused first. */
  final CompletableFuture<Boolean> mayAnswer = new CompletableFuture<>();

  /** Whether it waits for a peer of which no copy is in reach. */
  volatile boolean lacksAPeer;

  /** Whether its client is to be told of peers that it waits for. */
  volatile boolean isStalled;

  volatile boolean hasMetAFullNode;

  /** Whether some node has said that others keep it waiting for too long. */
  volatile boolean wasStarved;

  /** Its refusal is on its way, and no verdict may overtake it. */
  volatile boolean isWithdrawn;

  // Guarded by the lock of admissions.
  @Nullable Ticket ticket;
  long startedAt;
  long startedWithMicros;
  boolean countsAsSmall;

  /** For how long of its time this node has had signs of load. */
  long loadedMillis;

  private final Admissions admissions;
  private final Admissions.Host host;
  private volatile Queries.@Nullable Client client;
  private volatile Load load = Load.NONE;
  private volatile int nodesReached;
  private volatile boolean isLong;

  // Confined to the query's worker.
  private final IntSet nodes = new IntOpenHashSet();
  private boolean isNoted;
  private long millisHere;
  private long countedMillis = LONG_MILLIS;

  RunningQuery(Admissions admissions, Admissions.Host host, long id, Question question, long now) {
    this.admissions = admissions;
    this.host = host;
    this.id = id;
    this.question = question;
    asker = question.asker();
    askedAt = now - question.waited().toMillis();
    deadline = now + question.timeLeft().toMillis();
  }

  Ticket ticket() {
    return requireNonNull(ticket);
  }

  /** A client with little time left may ask again sooner, or the node would rest while it waits. */
  Queries.Busy busy() {
    long millis = Math.clamp((deadline - host.nowMillis()) / 4, 100, 1000);
    return new Queries.Busy(Duration.ofMillis(millis));
  }

  /** Whether its first second is nearly over, and a refusal could still reach its client in it. */
  boolean isAtLastChance(long now) {
    return now - askedAt >= LAST_CHANCE_MILLIS && !countsAsAdmitted(now);
  }

  boolean countsAsAdmitted(long now) {
    return now - askedAt >= TOO_LATE_MILLIS;
  }

  /** Whether it has spent over a third of its time under load, or waiting for other queries. */
  boolean isHeldUp(long now) {
    // Others measured its queues, so they are not believed beyond what this node's clock allows.
    long lost = startedAt - askedAt + Math.min(load.queuedMillis(), now - startedAt);
    return wasStarved || 3 * Math.max(lost, loadedMillis) > now - askedAt;
  }

  /**
   * Whether one node has spent a third of the time on it, and other queries have hardly delayed it.
   * Time alone makes any delay look small, so one that could make it late is never so.
   */
  boolean isWorkedOn(long now) {
    return !hasMetAFullNode
        && 5 * load.queuedMillis() < now - startedAt
        && 10 * load.queuedMillis() < deadline - askedAt
        && 3 * load.workedMillis() * admissions.workers() > now - startedAt;
  }

  /**
   * Whether it has had work, or come far, with no sign of a queue. Silence shows neither, until a
   * node with a surge would have warned it.
   */
  boolean movesFreely(boolean areHubsIdle, long now) {
    return load.queuedMillis() < Math.max(LONG_MILLIS, load.workedMillis())
        && (load.workedMillis() > 0
            || nodesReached >= FEW_NODES
            || (areHubsIdle && now - askedAt >= WARNED_MILLIS));
  }

  /** Whether it has gone far with no long work, as round a loop, and so only holds its place. */
  boolean provesSmall(long now) {
    return now - startedAt > NOTED_MILLIS && nodesReached >= FEW_NODES && !isLong;
  }

  boolean hasSomethingToSend() {
    return client instanceof Queries.Client started && started.hasSomethingToSend();
  }

  @Override
  public long queryId() {
    return id;
  }

  @Override
  public void start(Queries.Client given) {
    client = given;
    long readAt = askedAt + question.waited().toMillis();
    host.submit(
        id,
        engine ->
            engine.ask(
                id, question.after(Duration.ofMillis(host.nowMillis() - readAt)), this, this));
    var _ =
        mayAnswer.thenAccept(
            isIn -> {
              if (isIn) {
                given.confirmed();
              } else {
                given.refused(busy());
                cancel();
              }
            });
  }

  @Override
  public void cancel() {
    host.submit(id, engine -> engine.cancel(id));
    admissions.leave(this);
  }

  @Override
  public boolean needsEveryOwnRow() {
    return requireNonNull(client).needsEveryOwnRow();
  }

  @Override
  public @Nullable KeyedRows keyedRows() {
    return requireNonNull(client).keyedRows();
  }

  @Override
  public boolean discardRows() {
    return requireNonNull(client).discardRows();
  }

  @Override
  public boolean expectsLoad() {
    return admissions.hasLatelySeenLoad();
  }

  @Override
  public void began(Supplier<Verdict> soFar) {
    requireNonNull(client).began(soFar);
  }

  @Override
  public void rows(List<Row> rows) {
    requireNonNull(client).rows(rows);
  }

  @Override
  public void block(RowBlock rows) {
    requireNonNull(client).block(rows);
  }

  @Override
  public void progress(int node, Load reported) {
    load = load.worst(reported);
    nodesReached = nodes.size();
    if (!hasMetAFullNode && admissions.saysItIsFull(node)) {
      hasMetAFullNode = true;
    }
    if (nodes.add(node) && !isNoted && host.nowMillis() - askedAt > NOTED_MILLIS) {
      isNoted = true;
      admissions.hubs.neededSoFar(nodes);
    }
    countLongWork(load.workedMillis());
  }

  /** A site at the origin may work for long before it has anything to report. */
  void workedHere(long millis) {
    millisHere += millis;
    countLongWork(millisHere / admissions.workers());
  }

  private void countLongWork(long millis) {
    if (millis > countedMillis) {
      long more = Math.max(0, Math.min(millis, host.nowMillis() - askedAt) - countedMillis);
      countedMillis += more;
      isLong = true;
      admissions.workedLong(this, more);
    }
  }

  @Override
  public void ending() {
    admissions.ending(this);
  }

  @Override
  public void starved() {
    wasStarved = true;
  }

  /** After its first second a refusal is a miss, so one that has lost its memory tries again. */
  @Override
  public boolean mayBeRefused() {
    return host.nowMillis() - askedAt <= Ticket.DUE_MILLIS && requireNonNull(client).mayBeRefused();
  }

  @Override
  public void waiting(List<Wait> peers) {
    requireNonNull(client).waiting(peers);
    isStalled = !peers.isEmpty();
    lacksAPeer = peers.stream().anyMatch(each -> each.reason() == Wait.Reason.UNREACHABLE);
  }

  @Override
  public void awaitsPeer() {
    requireNonNull(client).awaitsPeer();
    lacksAPeer = true;
  }

  @Override
  public void verdict(Verdict verdict) {
    admissions.hubs.needed(nodes);
    admissions.ended(this, verdict, nodes.size());
    if (!isWithdrawn) {
      requireNonNull(client).verdict(verdict);
    }
  }
}
