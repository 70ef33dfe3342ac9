package org.peerlog.node.query;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.peerlog.engine.api.AnswerListener;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.api.Verdict;
import org.peerlog.value.Value;

/** Puts the {@link Lobby} between clients and workers, under a lock and on the real clock. */
final class Admissions implements Queries {
  private static final Busy BUSY = new Busy(Duration.ofSeconds(1));

  private final Lobby lobby;
  private final LongFunction<Worker> workerOf;
  private final BooleanSupplier hasMemory;
  private final Counter refused;
  private final Timer queued;

  /** Whoever knows a query's id can send it answers, so ids must not be guessable. */
  private final SecureRandom ids = new SecureRandom();

  /** Decisions are announced outside the lock. */
  private List<Runnable> decided = new ArrayList<>();

  Admissions(
      int initialWindow,
      LongFunction<Worker> workerOf,
      BooleanSupplier hasMemory,
      MeterRegistry metrics) {
    this.lobby = new Lobby(initialWindow, Worker.clockMillis());
    this.workerOf = workerOf;
    this.hasMemory = hasMemory;
    refused =
        Counter.builder("peerlog.query.refused")
            .description("Queries refused as busy")
            .register(metrics);
    queued =
        Timer.builder("peerlog.query.queue.delay")
            .description("Time in workers' queues, along a query's longest chain of messages")
            .register(metrics);
    Gauge.builder("peerlog.query.waiting", lobby::waiting)
        .description("Queries not yet admitted or refused")
        .register(metrics);
    Gauge.builder("peerlog.query.window", lobby::windowSize)
        .description("How many queries this origin lets run at once")
        .register(metrics);
  }

  @Override
  public CompletionStage<Admission> admit(Question question) {
    var admission = new CompletableFuture<Admission>();
    long arrivedAt = Worker.clockMillis();
    var decision =
        new Lobby.Decision() {
          @Override
          public void admit(Lobby.Ticket ticket) {
            decided.add(() -> admission.complete(new Run(question, arrivedAt, ticket)));
          }

          @Override
          public void refuse() {
            refused.increment();
            decided.add(() -> admission.complete(BUSY));
          }
        };
    update(
        now ->
            lobby.arrive(
                List.of(question.origin().id(), question.asker().name()),
                question.timeLeft().toMillis(),
                decision,
                now));
    return admission;
  }

  void tick() {
    update(lobby::tick);
  }

  private void update(LongConsumer event) {
    List<Runnable> announcements;
    synchronized (this) {
      long now = Worker.clockMillis();
      event.accept(now);
      if (lobby.waiting() > 0 && hasMemory.getAsBoolean()) {
        lobby.admit(now);
      }
      announcements = decided;
      decided = new ArrayList<>();
    }
    announcements.forEach(Runnable::run);
  }

  private final class Run implements Admitted {
    private final long query = ids.nextLong();
    private final Question question;
    private final long arrivedAt;
    private final Lobby.Ticket ticket;

    Run(Question question, long arrivedAt, Lobby.Ticket ticket) {
      this.question = question;
      this.arrivedAt = arrivedAt;
      this.ticket = ticket;
    }

    @Override
    public long queryId() {
      return query;
    }

    @Override
    public void start(AnswerListener client) {
      var listener =
          new AnswerListener() {
            @Override
            public void rows(Value[] cells, int count) {
              client.rows(cells, count);
            }

            @Override
            public void awaitsPeer() {
              client.awaitsPeer();
              leave();
            }

            @Override
            public void verdict(Verdict verdict) {
              client.verdict(verdict);
              queued.record(verdict.stats().queuedMillis(), TimeUnit.MILLISECONDS);
              update(
                  now -> {
                    lobby.learn(ticket, verdict.stats().queuedMillis(), now);
                    lobby.leave(ticket);
                  });
            }
          };
      workerOf
          .apply(query)
          .submit(
              engine ->
                  engine.ask(
                      query,
                      question.after(Duration.ofMillis(Worker.clockMillis() - arrivedAt)),
                      listener));
    }

    @Override
    public void cancel() {
      workerOf.apply(query).submit(engine -> engine.cancel(query));
      leave();
    }

    private void leave() {
      update(_ -> lobby.leave(ticket));
    }
  }
}
