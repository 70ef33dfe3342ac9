package org.peerlog.engine;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.peerlog.engine.api.AnswerListener;
import org.peerlog.engine.api.EngineLimits;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.api.Verdict;
import org.peerlog.engine.evaluation.ExpansionCache;
import org.peerlog.engine.path.Hints;
import org.peerlog.engine.path.PathSettings;
import org.peerlog.engine.site.SiteContext;
import org.peerlog.keelworks.Audits;
import org.peerlog.language.Program;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.plan.compiler.Planner;
import org.peerlog.store.StoreSettings;
import org.peerlog.store.rocks.RocksStores;
import org.peerlog.transport.Seals;
import org.peerlog.value.Row;

/**
 * What the relay does to an audit's wait: real engines and stores, on a network and a clock that
 * are made up. A node has one core, which spends a fixed time on each frame and on each byte. There
 * is no admission control. See journal/relay-rounds.md.
 *
 * <p>Arguments: a folder for the stores, as for {@link EngineBenchmark}; the number of nodes; and
 * then any number of runs, each as "rate,round trip,jitter,loss,resend", such as
 * "100,40,10,0.5,200". Times are in milliseconds, and the loss is a percentage. {@code
 * -DmanyLoops=true} chooses the graph with thousands of loops, as it does there.
 *
 * <p>Each run asks new audits, goes on until the nodes are at rest, and leaves the paths that it
 * has learnt to the next. So the first is cold. {@code -DnoPaths=true} learns none, {@code
 * -Dstream} chooses the first run's audits, and {@code -Dsubjects} how they are drawn.
 */
public final class RelayBenchmark {
  private static final int AUDITS = 600;
  private static final long FRAME_MICROS = Long.getLong("frame", 60);
  private static final double BYTE_MICROS = 0.03;
  private static final int BUSIEST_ORIGINS = 6;
  private static final PathSettings PATHS =
      Boolean.getBoolean("noPaths") ? PathSettings.OFF : PathSettings.usual();
  private static final Audits.Subjects SUBJECTS =
      Audits.Subjects.valueOf(System.getProperty("subjects", "ZIPF"));

  private final SplittableRandom random = new SplittableRandom(1);
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::micros).thenComparingLong(Event::number));
  private final List<Machine> machines = new ArrayList<>();
  private final List<Long> waits = new ArrayList<>();
  private final Map<Integer, Hints> learnt;
  private final double roundTrip;
  private final double jitter;
  private final double loss;
  private final double resend;
  private long micros;
  private long made;
  private long frames;
  private long lastFrameAt;

  private record Event(long micros, long number, Runnable action) {}

  private RelayBenchmark(double[] run, Map<Integer, Hints> learnt) {
    this.learnt = learnt;
    roundTrip = run[1];
    jitter = run[2];
    loss = run[3] / 100;
    resend = run[4];
  }

  public static void main(String[] arguments) {
    var settings = new StoreSettings(1L << 30, true, Duration.ofDays(30), 1 << 20);
    try (var stores = new RocksStores(settings)) {
      var data = new EngineBenchmark(stores, Path.of(arguments[0]), Integer.parseInt(arguments[1]));
      Map<Integer, Hints> learnt = new HashMap<>();
      int stream = Integer.getInteger("stream", 1);
      for (String run : Arrays.asList(arguments).subList(2, arguments.length)) {
        double[] numbers = Arrays.stream(run.split(",")).mapToDouble(Double::parseDouble).toArray();
        System.out.println(
            run + ": " + new RelayBenchmark(numbers, learnt).measure(data, numbers[0], stream++));
      }
    }
  }

  private String measure(EngineBenchmark data, double rate, int stream) {
    int nodes = data.directory.nodes().size();
    IntStream.range(0, nodes).forEach(node -> machines.add(new Machine(node, data, nodes)));
    var audits = new Audits(EngineBenchmark.WORLD, SUBJECTS, stream);
    for (int rank = 0; rank < BUSIEST_ORIGINS; rank++) {
      machines.get(audits.origin(rank) % nodes).cores = 4;
    }
    long due = 0;
    for (int i = 0; i < AUDITS; i++) {
      due += (long) (random.nextExponential() / rate * 1e6);
      Question question = data.read(audits.next());
      at(due, () -> ask(question));
    }
    Map<Hints.Event, Long> before = pathEvents();
    while (events.poll() instanceof Event next) {
      micros = next.micros;
      next.action.run();
    }
    waits.sort(null);
    Map<Hints.Event, Long> events = pathEvents();
    events.replaceAll((event, count) -> count - before.getOrDefault(event, 0L));
    return "p50 %d, p90 %d, p99 %d ms; %d frames an audit; busiest node %.0f%%; at rest after %d s%n  %s; %d links, in at most %d KB a node"
        .formatted(
            waits.get(AUDITS / 2),
            waits.get(AUDITS * 90 / 100),
            waits.get(AUDITS * 99 / 100),
            frames / AUDITS,
            100.0 * machines.stream().mapToLong(each -> each.busyMicros).max().orElseThrow() / due,
            lastFrameAt / 1_000_000,
            events,
            learnt.values().stream().mapToInt(Hints::size).sum(),
            learnt.values().stream().mapToLong(Hints::memoryBytes).max().orElseThrow() >> 10);
  }

  private Map<Hints.Event, Long> pathEvents() {
    Map<Hints.Event, Long> counts = new EnumMap<>(Hints.Event.class);
    for (Hints.Event event : Hints.Event.values()) {
      counts.put(event, learnt.values().stream().mapToLong(each -> each.count(event)).sum());
    }
    return counts;
  }

  private void ask(Question question) {
    long askedAt = micros;
    Machine origin = machines.get(question.origin().primary());
    var listener =
        new AnswerListener() {
          @Override
          public void rows(List<Row> rows) {}

          @Override
          public void verdict(Verdict verdict) {
            if (!verdict.isComplete()) {
              throw new AssertionError(verdict.missing());
            }
            waits.add((micros - askedAt) / 1000);
          }
        };
    origin.submit(() -> origin.engine.ask(random.nextLong(), question, listener));
  }

  private void at(long time, Runnable action) {
    events.add(new Event(Math.max(micros, time), made++, action));
  }

  /** Like a real worker, it takes in all that has come, and then gives one query one slice. */
  private final class Machine extends FakeHost {
    private final int node;
    private final Engine engine;
    private final Hints hints;
    private final Queue<Runnable> arrivals = new ArrayDeque<>();

    /** Frames arrive in order, so a lost one holds up those behind it. */
    private final long[] lastArrivals;

    private int cores = 1;
    private long freeAt;
    private long busyMicros;
    private long alarmAt = Long.MAX_VALUE;
    private boolean isTurnPlanned;

    Machine(int node, EngineBenchmark data, int nodes) {
      super(() -> micros / 1000, random);
      this.node = node;
      lastArrivals = new long[nodes];
      hints = learnt.computeIfAbsent(node, _ -> new Hints(PATHS, random.nextLong()));
      Map<Program, Planner> planners = new HashMap<>();
      var context =
          new SiteContext(
              node,
              () -> data.directory,
              data,
              program -> planners.computeIfAbsent(program, Planner::new),
              _ -> {},
              EngineLimits.usual(0),
              new MemoryBudget(2L << 30),
              new ExpansionCache(8 << 20, node),
              hints);
      engine = new Engine(context, this);
    }

    void submit(Runnable event) {
      arrivals.add(event);
      planTurn();
    }

    @Override
    public void send(int to, byte[] frame) {
      frames++;
      lastFrameAt = micros;
      spend(frame);
      double millis = (roundTrip + random.nextDouble() * jitter) / 2;
      millis += random.nextDouble() < loss ? resend : 0;
      lastArrivals[to] = Math.max(lastArrivals[to], freeAt + (long) (millis * 1000));
      Machine other = machines.get(to);
      at(
          lastArrivals[to],
          () ->
              other.submit(
                  () -> {
                    other.spend(frame);
                    other.engine.receive(node, frame);
                  }));
    }

    @Override
    public Seals seals() {
      return new ClearSeals(node);
    }

    private void spend(byte[] frame) {
      long cost = (FRAME_MICROS + (long) (BYTE_MICROS * frame.length)) / cores;
      freeAt = Math.max(freeAt, micros) + cost;
      busyMicros += cost;
    }

    private void planTurn() {
      if (!isTurnPlanned) {
        isTurnPlanned = true;
        at(freeAt, this::turn);
      }
    }

    private void turn() {
      while (arrivals.poll() instanceof Runnable arrival) {
        arrival.run();
      }
      engine.work();
      isTurnPlanned = false;
      if (engine.hasWork()) {
        planTurn();
      } else if (engine.wakesAt() < alarmAt) {
        alarmAt = engine.wakesAt();
        at(alarmAt * 1000, () -> submit(() -> alarmAt = Long.MAX_VALUE));
      }
    }
  }
}
