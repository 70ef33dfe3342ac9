package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.kept.KeptFiles;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.MemoryFiles;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.SpillSpace;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.datalog.value.Value;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Portfolios;
import org.peerlog.keelworks.Rules;
import org.peerlog.keelworks.graph.Scale;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.Summary;
import org.peerlog.supply.form.SummaryAnswer;
import org.peerlog.supply.rules.SupplyLoops;
import org.peerlog.supply.sweep.SweepGuard;

/**
 * What one member's portfolio costs its origin in memory and on disk, night after night. It has 400
 * real engines on one thread, computed facts, and the real form. See journal/a-night-in-memory.md.
 *
 * <p>Arguments: the member's number and how many nights, or none to list the members' sizes. {@code
 * -Dseed} and {@code -Dfacts} choose the graph. {@code -DheapMegabytes} is the heap that the origin
 * divides as a node does, and {@code -DotherMegabytes} what other requests hold there meanwhile.
 */
public final class NightBenchmark {
  private static final Keelworks WORLD =
      new Keelworks(
          Long.getLong("seed", 1),
          new Scale(400, Long.getLong("facts", 8_000_000_000L)),
          Rules.STANDARD);
  private static final long HEAP_BYTES = Long.getLong("heapMegabytes", 2048) << 20;
  private static final Program RULES = Program.parse(StandardRules.text());
  private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** A frame takes from 20 ms to so much more, since suppliers have other work. */
  private static final int MOST_DELAY_MILLIS = 200;

  private static final int GATHER_MILLIS = 50;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PriorityQueue<Arrival> arrivals =
      new PriorityQueue<>(
          Comparator.comparingLong(Arrival::millis).thenComparingLong(Arrival::number));
  private final List<Machine> machines = new ArrayList<>();
  private final Traffic spilled = new Traffic();
  private final Traffic keptReads = new Traffic();
  private final List<PageCache> caches =
      List.of(new PageCache(HEAP_BYTES / 8), new PageCache(HEAP_BYTES / 4));
  private final MemoryBudget originsMemory = new MemoryBudget(HEAP_BYTES / 2, new CountedSpill());
  private final KeptStore kept =
      new KeptStore(
          new KeptStore.Settings(HEAP_BYTES, HEAP_BYTES / 16, 1, SupplyLoops.LIKE_DOSSIERS),
          new CountedFiles());
  private final Directory directory;
  private final Peer origin;
  private long millis;
  private long made;
  private long originsNanos;
  private long mostHeld;
  private long maintainedAt;

  private record Arrival(long millis, long number, Machine machine, Runnable action) {}

  private static final class Traffic {
    long reads;
    long readBytes;
    long writtenBytes;

    String take() {
      String all =
          "%d reads of %d MB, %d MB written".formatted(reads, readBytes >> 20, writtenBytes >> 20);
      reads = 0;
      readBytes = 0;
      writtenBytes = 0;
      return all;
    }
  }

  /** Counts what a system's cache of that size would read from the disk, with no reading ahead. */
  private static final class PageCache {
    private static final int BLOCK_BYTES = 4096;

    private final LongLinkedOpenHashSet blocks = new LongLinkedOpenHashSet();
    private final long bytes;
    private long missedBytes;

    PageCache(long bytes) {
      this.bytes = bytes;
    }

    void use(Object file, int offset, int length, boolean isRead) {
      for (int at = offset / BLOCK_BYTES; at * BLOCK_BYTES < offset + length; at++) {
        boolean isNew = blocks.addAndMoveToLast((long) file.hashCode() << Integer.SIZE | at);
        missedBytes += isNew && isRead ? BLOCK_BYTES : 0;
        if ((long) BLOCK_BYTES * blocks.size() > bytes) {
          blocks.removeFirstLong();
        }
      }
    }

    String take() {
      String all = "%d MB past a cache of %d".formatted(missedBytes >> 20, bytes >> 20);
      missedBytes = 0;
      return all;
    }
  }

  private void use(Traffic traffic, Object file, int offset, int length, boolean isRead) {
    traffic.reads += isRead ? 1 : 0;
    traffic.readBytes += isRead ? length : 0;
    traffic.writtenBytes += isRead ? 0 : length;
    caches.forEach(cache -> cache.use(file, offset, length, isRead));
  }

  private NightBenchmark(int member) {
    int count = WORLD.scale().peers();
    directory =
        new Directory(
            1,
            IntStream.range(0, count)
                .mapToObj(i -> new NodeAddress(i, "n" + i, "", 0, ""))
                .toList(),
            IntStream.range(0, count)
                .mapToObj(i -> new Peer(i, Value.of(WORLD.peers().get(i)), i, count - 1 - i))
                .toList());
    origin = directory.peers().get(member);
    IntStream.range(0, count).forEach(node -> machines.add(new Machine(node)));
    originsMemory.open(new Asker(1, "other")).reserve(Long.getLong("otherMegabytes", 0) << 20);
  }

  public static void main(String[] arguments) {
    if (arguments.length == 0) {
      IntStream.range(0, WORLD.scale().peers() / 5)
          .map(i -> WORLD.scale().peers() - 1 - i)
          .parallel()
          .forEach(peer -> System.out.println(peer + ": " + partsOf(peer) + " parts"));
      return;
    }
    var benchmark = new NightBenchmark(Integer.parseInt(arguments[0]));
    for (int night = 1; night <= Integer.parseInt(arguments[1]); night++) {
      System.out.println("night " + night);
      benchmark.new Night().run();
    }
  }

  private static int partsOf(int peer) {
    var reached = new LongOpenHashSet(Portfolios.productsOf(WORLD, peer));
    for (var due = new LongArrayList(reached); !due.isEmpty(); ) {
      StandardFacts.billOf(WORLD, due.popLong())
          .longStream()
          .filter(reached::add)
          .forEach(due::add);
    }
    return reached.size();
  }

  /** Stands for a query's admission, and for its client. */
  private final class Night implements Queries.Admitted, Queries.Client {
    private final MemoryAccount memory = originsMemory.open(new Asker(origin.id(), "night"));
    private final Form form = Form.of(Forms.SAVED, "portfolio", Map.of(), directory);
    private final long id = random.nextLong();
    private final CompletableFuture<Verdict> end = new CompletableFuture<>();
    private long rowsNanos;
    private long digest;

    void run() {
      originsNanos = 0;
      mostHeld = 0;
      memory.allowPaging();
      Supplier<Summary> summary =
          () -> requireNonNull(form.summary(origin.name(), Dates.TODAY, memory));
      new SummaryAnswer(this, summary.get(), summary, origin.name(), () -> false).start(this);
      while (arrivals.poll() instanceof Arrival next) {
        millis = next.millis;
        next.machine.take(next.action);
      }
      Verdict verdict = end.join();
      System.out.printf(
          "  rows: %d ms; pages: %s; %d MB held%n  %d rows, digest %x, missing %s; %s%n",
          rowsNanos / 1_000_000,
          spilled.take(),
          originsMemory.heldBytes() >> 20,
          verdict.stats().rows(),
          digest,
          verdict.missing(),
          verdict.stats());
      System.out.println("  the disk: " + caches.stream().map(PageCache::take).toList());
      memory.close();
    }

    @Override
    public void start(Queries.Client client) {
      Query query = Query.parse(form.queryFor(RULES), RULES, false);
      var question =
          new Question(origin, "night", false, query, Map.of(), Dates.TODAY, Duration.ofHours(1));
      Machine machine = machines.get(origin.primary());
      machine.take(() -> machine.engine.ask(id, question, client));
    }

    /** The form says so once the walk has ended, on the thread that makes the rows. */
    @Override
    public void confirmed() {
      System.out.printf(
          "  walk: %d ms; pages: %s; kept: %s; at most %d MB held%n",
          originsNanos / 1_000_000, spilled.take(), keptReads.take(), mostHeld >> 20);
      rowsNanos = -THREAD.getCurrentThreadCpuTime();
    }

    @Override
    public void rows(List<Row> rows) {
      rows.forEach(row -> digest += row.hash(1));
    }

    @Override
    public void block(RowBlock rows) {
      rows(rows.toList());
    }

    @Override
    public void verdict(Verdict verdict) {
      rowsNanos += THREAD.getCurrentThreadCpuTime();
      end.complete(verdict);
    }

    @Override
    public long queryId() {
      return id;
    }

    @Override
    public void cancel() {}

    @Override
    public void refused(Queries.Busy busy) {}
  }

  private final class Machine extends FakeHost {
    private final int node;
    private final Engine engine;
    private final long[] lastArrivals = new long[WORLD.scale().peers()];
    private long alarmAt = Long.MAX_VALUE;

    Machine(int node) {
      super(() -> millis, random);
      this.node = node;
      var context =
          new SiteContext(
              node,
              () -> directory,
              (peer, _) -> new Reading.Ready(new StandardFacts(WORLD, peer.id(), RULES)),
              Planner::of,
              _ -> {},
              SweepGuard.within(Guesses.UNLIMITED),
              EngineLimits.usual(0),
              isOrigin() ? originsMemory : new MemoryBudget(1L << 30),
              new ExpansionCache(0, node),
              Hints.none(),
              new RecordTokens(64 << 20, Set.of()));
      engine = new Engine(context, this);
    }

    private boolean isOrigin() {
      return node == origin.primary();
    }

    void take(Runnable action) {
      long began = isOrigin() ? THREAD.getCurrentThreadCpuTime() : 0;
      action.run();
      while (engine.hasWork()) {
        engine.work();
      }
      if (isOrigin()) {
        originsNanos += THREAD.getCurrentThreadCpuTime() - began;
        mostHeld = Math.max(mostHeld, originsMemory.heldBytes());
        if (millis > maintainedAt + GATHER_MILLIS) {
          maintainedAt = millis;
          kept.maintain();
        }
      }
      if (engine.wakesAt() < alarmAt) {
        alarmAt = engine.wakesAt();
        Runnable wake = () -> alarmAt = Long.MAX_VALUE;
        arrivals.add(new Arrival(Math.max(millis, alarmAt), made++, this, wake));
      }
    }

    @Override
    public @Nullable KeptStore keptStore() {
      return isOrigin() ? kept : null;
    }

    @Override
    public void send(int to, byte[] frame) {
      Machine other = machines.get(to);
      lastArrivals[to] =
          Math.max(lastArrivals[to], millis + 20 + random.nextInt(MOST_DELAY_MILLIS));
      arrivals.add(
          new Arrival(lastArrivals[to], made++, other, () -> other.engine.receive(node, frame)));
    }
  }

  private final class CountedSpill implements SpillSpace, SpillSpace.Area {
    @Override
    public Area open() {
      return this;
    }

    @Override
    public Extent store(ByteBuffer bytes) {
      var stored = new byte[bytes.remaining()];
      var extent =
          new Extent() {
            @Override
            public void read(int offset, ByteBuffer into) {
              use(spilled, stored, offset, into.remaining(), true);
              into.put(stored, offset, into.remaining());
            }

            @Override
            public void write(int offset, ByteBuffer changed) {
              use(spilled, stored, offset, changed.remaining(), false);
              changed.get(stored, offset, changed.remaining());
            }
          };
      extent.write(0, bytes);
      return extent;
    }

    @Override
    public void close() {}
  }

  private final class CountedFiles implements KeptFiles {
    private final MemoryFiles files = new MemoryFiles();

    @Override
    public List<String> list() {
      return files.list();
    }

    @Override
    public long size(String name) {
      return files.size(name);
    }

    @Override
    public boolean isInMemory(String name, int offset, int length) {
      return true;
    }

    @Override
    public boolean read(String name, int offset, byte[] into, int length) {
      use(keptReads, name, offset, length, true);
      return files.read(name, offset, into, length);
    }

    @Override
    public boolean write(String name, int offset, byte[] bytes, int length) {
      use(keptReads, name, offset, length, false);
      return files.write(name, offset, bytes, length);
    }

    @Override
    public void delete(String name) {
      files.delete(name);
    }

    @Override
    public void wake() {}
  }
}
