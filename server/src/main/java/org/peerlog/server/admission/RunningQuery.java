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
  final Question question;
  final Door door;
  final long askedAt;

  /** True once its rows may leave, and false if it is refused first. */
  final CompletableFuture<Boolean> mayAnswer = new CompletableFuture<>();

  volatile long queuedMillis;

  private final long id;
  private final Admissions admissions;
  private final Admissions.Host host;
  private volatile Queries.@Nullable Client client;

  RunningQuery(
      Admissions admissions, Admissions.Host host, long id, Question question, Door door, long now) {
    this.admissions = admissions;
    this.host = host;
    this.id = id;
    this.question = question;
    this.door = door;
    askedAt = now - question.waited().toMillis();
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
                given.refused(Queries.Busy.FOR_A_SECOND);
                cancel();
              }
            });
  }

  @Override
  public void cancel() {
    host.submit(id, engine -> engine.cancel(id, this));
    admissions.endTrial(this, /* hasPassed= */ true);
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
    return door.hasFailures();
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
    queuedMillis = Math.max(queuedMillis, reported.queuedMillis());
  }

  @Override
  public void starved() {
    admissions.keptWaiting(this);
  }

  @Override
  public boolean mayBeRefused() {
    return !mayAnswer.isDone() && requireNonNull(client).mayBeRefused();
  }

  @Override
  public void waiting(List<Wait> peers) {
    requireNonNull(client).waiting(peers);
  }

  @Override
  public void awaitsPeer() {
    requireNonNull(client).awaitsPeer();
  }

  @Override
  public void verdict(Verdict verdict) {
    admissions.endTrial(this, /* hasPassed= */ true);
    if (mayAnswer.getNow(true)) {
      requireNonNull(client).verdict(verdict);
    }
  }
}
