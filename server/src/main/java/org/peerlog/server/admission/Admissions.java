package org.peerlog.server.admission;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.peerlog.datalog.engine.Engine;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.wire.BookingFrame;
import org.peerlog.datalog.engine.wire.LoadNote;
import org.peerlog.datalog.fairness.Asker;

/**
 * Puts each query on trial for its first second, and refuses it if a node says in that time that it
 * is kept waiting. After that it is never refused. Any thread may call.
 */
public final class Admissions implements Queries {
  /** How often to call {@link #tick} while it {@linkplain #needsTicks needs it}. */
  public static final long TICK_MILLIS = 50;

  private static final long TRIAL_MILLIS = 940;

  /** A token that has lately asked so often has a door of its own. */
  private static final int BUSY_TOKEN = 20;

  /** A trial that has waited for this long counts as failed at the door, though it goes on. */
  private static final long EARLY_MILLIS = 100_000;

  /** The world outside: real in a node, made up in a simulation. Nothing may block. */
  public interface Host {
    long nowMillis();

    /** Whoever knows a query's id can send answers, so it must not be guessable. */
    long randomLong();

    /** Runs the event later, on the thread of that query's engine. */
    void submit(long query, Consumer<Engine> event);

    void send(int node, byte[] frame);

    default void flush() {}

    /** See {@link org.peerlog.datalog.transport.Links#probe}. */
    void probe(int node);

    /** How many queries, from any origin, have tables on this node. */
    long sites();

    /** How many nodes the consortium has. */
    int nodes();

    default boolean hasMemory() {
      return true;
    }

    /** {@link #needsTicks} has become true. */
    default void resumeTicks() {}
  }

  private final int workers;
  private final Host host;
  private final Counter refused;
  private final Map<Asker, Door> doors = new HashMap<>();
  private final Door shared;
  private final Set<RunningQuery> trials = new LinkedHashSet<>();
  private volatile boolean needsTicks;

  public Admissions(int node, int workers, Host host, MeterRegistry metrics) {
    this.workers = workers;
    this.host = host;
    shared = new Door(host.nowMillis());
    refused =
        Counter.builder("peerlog.query.refused")
            .description("Queries refused as busy")
            .register(metrics);
  }

  @Override
  public CompletionStage<Admission> admit(Question question) {
    return admitAs(question, host.randomLong());
  }

  @Override
  public Series beginSeries(Admitted first) {
    long id = first.queryId();
    host.submit(id, engine -> engine.beginSeries(id));
    return new Series() {
      @Override
      public CompletionStage<Admission> admit(Question next) {
        return admitAs(next, id);
      }

      @Override
      public void end() {
        host.submit(id, engine -> engine.endSeries(id));
      }
    };
  }

  private synchronized CompletionStage<Admission> admitAs(Question question, long id) {
    long now = host.nowMillis();
    Door own = doors.computeIfAbsent(question.asker(), _ -> new Door(now)).at(now);
    Door door = ++own.asked > BUSY_TOKEN ? own : shared.at(now);
    if (door.isShut() || !host.hasMemory()) {
      refused.increment();
      return CompletableFuture.completedFuture(Busy.FOR_A_SECOND);
    }
    var query = new RunningQuery(this, host, id, question, door, now);
    door.onTrial++;
    trials.add(query);
    if (!needsTicks) {
      needsTicks = true;
      host.resumeTicks();
    }
    return CompletableFuture.completedFuture(query);
  }

  public void tick() {
    List<RunningQuery> passed = new ArrayList<>();
    synchronized (this) {
      long now = host.nowMillis();
      doors.values().removeIf(door -> door.at(now).asked < 0.1);
      trials.stream().filter(each -> now - each.askedAt >= TRIAL_MILLIS).forEach(passed::add);
      needsTicks = !trials.isEmpty();
    }
    passed.forEach(query -> endTrial(query, /* hasPassed= */ true));
  }

  void keptWaiting(RunningQuery query) {
    endTrial(query, host.nowMillis() - query.askedAt >= TRIAL_MILLIS);
  }

  /** Harmless to repeat. */
  void endTrial(RunningQuery query, boolean hasPassed) {
    synchronized (this) {
      if (!trials.remove(query)) {
        return;
      }
      long now = host.nowMillis();
      query.door.onTrial--;
      Door judged =
          doors.get(query.question.asker()) instanceof Door own && own.asked > BUSY_TOKEN
              ? own
              : query.door;
      judged.at(now).judged(hasPassed && query.queuedMillis < EARLY_MILLIS);
    }
    refused.increment(hasPassed ? 0 : 1);
    query.mayAnswer.complete(hasPassed);
  }

  /** False on a node that holds no query. */
  public boolean needsTicks() {
    return needsTicks;
  }

  public int workers() {
    return workers;
  }

  /** A node of 0.3.0 books nothing while it is offered places. */
  public void sending(int to, byte[] frame, long now) {
    new LoadNote.Offer(0xFF, 0).writeTo(frame);
  }

  /** Whether it is such a node's booking all the same, which is granted. */
  public boolean received(int from, byte[] frame) {
    BookingFrame booking = LoadNote.isIn(frame) ? BookingFrame.decode(frame) : null;
    if (booking instanceof BookingFrame.Ask ask && !ask.wishes().isEmpty()) {
      List<Long> all = ask.wishes().stream().map(BookingFrame.Wish::number).toList();
      host.send(from, new BookingFrame.Reply(all, List.of(), 0).encode());
      host.flush();
    }
    return booking != null;
  }
}
