package org.peerlog.node.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event model of a consortium, with a real {@link AdmissionQueue} at each node. An audit
 * is a dozen rounds, each spread over nodes by their popularity, and for a third of audits a long
 * thin loop as well. Cores serve their tasks in turn, a slice at a time. Times are in milliseconds.
 */
final class Consortium {
  private static final int PEERS = 400;
  private static final int WIDE_ROUNDS = 12;
  private static final double SLICE = 2;
  private static final int TICK = 25;

  /** An audit costs as much as its rows, and so many more. */
  private static final int OVERHEAD_ROWS = 400;

  private static final double MEAN_ROWS = 4100;

  final List<Audit> audits = new ArrayList<>();

  private final SplittableRandom random;
  private final Shape shape;
  private final AdmissionQueue[] lobbies;
  private final Cores[] cores;
  private final int[] passing;
  private final double[] origins = cumulative(PEERS, rank -> Math.pow(rank + 1, -0.88));
  private final double[] suppliers = cumulative(PEERS, rank -> 1.0 / (rank + 4));
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final double millisPerRow;
  private double now;

  /**
   * @param nodes 400 have a machine each, and the first 12 of those 4 cores; fewer share a core
   *     each
   * @param capacity the audits a second that fill the busiest core
   * @param hop the time that a message travels
   */
  record Shape(int nodes, int capacity, double hop) {}

  private record Event(double at, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return Double.compare(at, other.at);
    }
  }

  Consortium(Shape shape, long seed) {
    this.shape = shape;
    random = new SplittableRandom(seed);
    lobbies = new AdmissionQueue[shape.nodes];
    cores = new Cores[shape.nodes];
    passing = new int[shape.nodes];
    boolean isShared = shape.nodes < PEERS;
    var machine = new Cores(shape.nodes);
    Arrays.setAll(cores, node -> isShared ? machine : new Cores(node < 12 ? 4 : 1));
    Arrays.setAll(lobbies, node -> new AdmissionQueue(2 * (isShared ? 2 : cores[node].idle), 0));
    double busiestShare = isShared ? 1.0 / shape.nodes : suppliers[12] - suppliers[11];
    millisPerRow = 1000 / (shape.capacity * busiestShare * (MEAN_ROWS + OVERHEAD_ROWS));
    tick();
  }

  /** Sends audits at random times in the next so many milliseconds, and lets those pass. */
  void offer(int count, int millis, int deadline) {
    for (int i = 0; i < count; i++) {
      after(random.nextDouble(millis), () -> new Audit(deadline).arrive());
    }
    pass(millis);
  }

  void pass(int millis) {
    double end = now + millis;
    while (events.element().at <= end) {
      Event event = events.remove();
      now = event.at;
      event.action.run();
    }
    now = end;
  }

  enum Fate {
    OPEN,
    ON_TIME,
    LATE,
    REFUSED,
    /** Refused after it had started. */
    WITHDRAWN
  }

  final class Audit implements Ticket.Decision {
    final double askedAt = now;
    Fate fate = Fate.OPEN;
    double startedAt;
    double endedAt;

    private final int deadline;

    /** Who asks a lot is unrelated to who supplies a lot. */
    private final int origin = (draw(origins) * 7 + 20) % PEERS % shape.nodes;

    private final double rows = Math.min(1e6, 1000 * Math.exp(1.68 * random.nextGaussian()));
    private final int rounds = WIDE_ROUNDS + (random.nextInt(3) == 0 ? random.nextInt(30, 60) : 0);
    private final BitSet visited = new BitSet();
    private @Nullable Ticket ticket;
    private int round;
    private int tasks;
    private double queued;
    private double queuedBeforeRound;

    private Audit(int deadline) {
      this.deadline = deadline;
    }

    private void arrive() {
      audits.add(this);
      lobbies[origin].arrive(random.nextInt(2000), deadline, this, (long) now);
      lobbies[origin].admit((long) now);
    }

    @Override
    public void admit(Ticket given) {
      ticket = given;
      startedAt = now;
      visit(origin);
      after(askedAt + deadline - now, () -> finish(Fate.LATE));
      nextRound();
    }

    @Override
    public void confirm() {}

    @Override
    public void refuse() {
      end(ticket == null ? Fate.REFUSED : Fate.WITHDRAWN);
    }

    private void nextRound() {
      boolean isWide = round++ < WIDE_ROUNDS;
      double share =
          isWide ? (rows + OVERHEAD_ROWS) * round / (WIDE_ROUNDS * (WIDE_ROUNDS + 1) / 2.0) : 1;
      tasks = Math.clamp(Math.round(2 * Math.sqrt(share) - 1), 1, shape.nodes);
      queuedBeforeRound = queued;
      double work = share * millisPerRow / tasks;
      int count = tasks;
      after(
          shape.hop,
          () -> {
            for (int i = 0; i < count && fate == Fate.OPEN; i++) {
              int node = draw(suppliers) % shape.nodes;
              visit(node);
              cores[node].add(new Task(this, work));
            }
          });
    }

    private void visit(int node) {
      passing[node] += visited.get(node) ? 0 : 1;
      visited.set(node);
    }

    private void done(Task task) {
      if (fate != Fate.OPEN || ticket == null) {
        return;
      }
      queued = Math.max(queued, queuedBeforeRound + task.waited);
      ticket.progress((long) queued, (long) now);
      if (--tasks == 0 && round < rounds) {
        nextRound();
      } else if (tasks == 0) {
        finish(Fate.ON_TIME);
      }
    }

    private void finish(Fate reached) {
      if (fate == Fate.OPEN && ticket != null) {
        end(reached);
        lobbies[origin].finish(ticket, (long) now);
        lobbies[origin].admit((long) now);
      }
    }

    private void end(Fate reached) {
      fate = reached;
      endedAt = now;
      visited.stream().forEach(node -> passing[node]--);
    }
  }

  private final class Task {
    final Audit audit;
    final double sentAt = now;
    double work;

    /** Until its first slice, as the engine counts it; negative before that. */
    double waited = -1;

    Task(Audit audit, double work) {
      this.audit = audit;
      this.work = work;
    }
  }

  private final class Cores {
    final ArrayDeque<Task> queue = new ArrayDeque<>();
    int idle;

    Cores(int count) {
      idle = count;
    }

    void add(Task task) {
      queue.add(task);
      serve();
    }

    void serve() {
      while (idle > 0 && queue.poll() instanceof Task task) {
        if (task.audit.fate == Fate.OPEN) {
          idle--;
          task.waited = task.waited < 0 ? now - task.sentAt : task.waited;
          double slice = Math.min(SLICE, task.work);
          task.work -= slice;
          after(slice, () -> sliced(task));
        }
      }
    }

    void sliced(Task task) {
      idle++;
      if (task.work > 0) {
        queue.add(task);
      } else {
        task.audit.done(task);
      }
      serve();
    }
  }

  private void tick() {
    for (int node = 0; node < lobbies.length; node++) {
      lobbies[node].tick(passing[node], (long) now);
      lobbies[node].admit((long) now);
    }
    after(TICK, this::tick);
  }

  private void after(double millis, Runnable action) {
    events.add(new Event(now + millis, action));
  }

  private int draw(double[] cumulative) {
    int found = Arrays.binarySearch(cumulative, random.nextDouble());
    return Math.min(found < 0 ? -found - 1 : found, cumulative.length - 1);
  }

  private static double[] cumulative(int count, IntToDoubleFunction weight) {
    double total = IntStream.range(0, count).mapToDouble(weight).sum();
    double[] sums =
        IntStream.range(0, count).mapToDouble(i -> weight.applyAsDouble(i) / total).toArray();
    Arrays.parallelPrefix(sums, Double::sum);
    return sums;
  }
}
