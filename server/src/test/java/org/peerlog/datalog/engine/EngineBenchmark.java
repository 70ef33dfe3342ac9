package org.peerlog.datalog.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Snapshots;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Stores;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Audits;
import org.peerlog.keelworks.Facts;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Relation;
import org.peerlog.keelworks.graph.Scale;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.peer.store.rocks.RocksStores;
import org.peerlog.server.http.format.AnswerLines;
import org.peerlog.supply.sweep.SweepGuard;

/**
 * What evaluation alone costs: real engines, stores, frames and JSON, on one thread and with no
 * network. Every round asks the same questions. See journal/evaluator-cost.md.
 *
 * <p>Arguments: a folder for the stores, which are loaded once; the number of nodes; the number of
 * rounds; and "audits", or the names of guards. With {@code -Dcache=0}, every subgoal is expanded
 * afresh. With {@code -DmanyLoops=true}, the graph is the variant with thousands of loops, which
 * needs a folder of its own.
 */
public final class EngineBenchmark implements Snapshots {
  static final Keelworks WORLD =
      new Keelworks(
          Long.getLong("seed", 1),
          new Scale(400, Long.getLong("facts", 20_000_000), 0, Boolean.getBoolean("manyLoops")));
  private static final int AUDITS = 200;
  private static final long CACHE_BYTES = Long.getLong("cache", 128 << 20);
  private static final int AT_ONCE = 8;
  private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final List<Store> copies;
  private final Directory directory;
  private final List<Machine> machines = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Verdict.Stats> finished = new ArrayList<>();
  private long micros;
  private long frames;

  private EngineBenchmark(Stores stores, Path folder, int nodes) {
    int peers = WORLD.scale().peers();
    copies =
        IntStream.range(0, peers)
            .parallel()
            .mapToObj(peer -> loaded(stores.open(folder.resolve("p" + peer)), peer))
            .toList();
    directory = directoryOf(nodes);
    IntStream.range(0, nodes).forEach(node -> machines.add(new Machine(node)));
  }

  static Directory directoryOf(int nodes) {
    return new Directory(
        1,
        IntStream.range(0, nodes).mapToObj(i -> new NodeAddress(i, "n" + i, "", 0, "")).toList(),
        IntStream.range(0, WORLD.scale().peers())
            .mapToObj(i -> new Peer(i, Value.of(WORLD.peers().get(i)), i % nodes, (i + 1) % nodes))
            .toList());
  }

  public static void main(String[] arguments) {
    var settings = new StoreSettings(3L << 30, true, Duration.ofDays(30), 1 << 20);
    try (var stores = new RocksStores(settings)) {
      var benchmark =
          new EngineBenchmark(stores, Path.of(arguments[0]), Integer.parseInt(arguments[1]));
      for (String name : Arrays.asList(arguments).subList(3, arguments.length)) {
        for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
          if (name.equals("audits")) {
            benchmark.measure(name, AUDITS, new Audits(WORLD, Audits.Subjects.ZIPF, 1)::next);
          } else {
            Guard guard = Guard.valueOf(name.toUpperCase(Locale.ROOT));
            benchmark.measure(name, AT_ONCE, () -> guard.ask(WORLD, Guard.AIRFRAME_TIER, 0));
          }
        }
      }
    }
  }

  @Override
  public Reading open(Peer peer, Pin pin) {
    Store store = copies.get(peer.id());
    return store.snapshot(store.lastVersion(), store.lastVersion());
  }

  private void measure(String name, int count, Supplier<Ask> asks) {
    List<Question> questions =
        IntStream.range(0, count).mapToObj(_ -> read(directory, asks.get())).toList();
    finished.clear();
    frames = 0;
    long nanos = THREAD.getCurrentThreadCpuTime();
    long bytes = THREAD.getCurrentThreadAllocatedBytes();
    for (int asked = 0; finished.size() < count; micros += 10) {
      if (asked < count && asked - finished.size() < AT_ONCE) {
        ask(questions.get(asked++));
      }
      machines.get(random.nextInt(machines.size())).run();
    }
    System.out.printf(
        "%s: %.2f ms, %d KB, %d frames, %d rows, %d facts, %d tuples, %d bytes sent%n",
        name,
        (THREAD.getCurrentThreadCpuTime() - nanos) / 1e6 / count,
        (THREAD.getCurrentThreadAllocatedBytes() - bytes) / 1000 / count,
        frames / count,
        finished.stream().mapToLong(Verdict.Stats::rows).sum() / count,
        finished.stream().mapToLong(Verdict.Stats::factsRead).sum() / count,
        finished.stream().mapToLong(Verdict.Stats::tuplesShipped).sum() / count,
        finished.stream().mapToLong(Verdict.Stats::bytes).sum() / count);
  }

  static Question read(Directory directory, Ask ask) {
    Program rules = Program.parse(WORLD.practice(ask.origin()).rules());
    return new Question(
        directory.peers().get(ask.origin()),
        "bench",
        ask.form().needsOwner(),
        Query.parse(ask.text(WORLD), rules, ask.form().needsOwner()),
        Map.of(),
        Dates.TODAY,
        Duration.ofSeconds(100));
  }

  private void ask(Question question) {
    var lines = new AnswerLines(List.of());
    var listener =
        new AnswerListener() {
          @Override
          public void rows(List<Row> rows) {
            for (Row row : rows) {
              lines.row(row);
              if (lines.size() >= 56 << 10) {
                var _ = lines.take();
              }
            }
          }

          @Override
          public void verdict(Verdict verdict) {
            if (!verdict.isComplete()) {
              throw new AssertionError(verdict.missing());
            }
            var _ = lines.finish(verdict, Dates.TODAY, null, false, null);
            finished.add(verdict.stats());
          }
        };
    machines.get(question.origin().primary()).engine.ask(random.nextLong(), question, listener);
  }

  private static Store loaded(Store store, int peer) {
    if (store.lastVersion() == 0) {
      store.append(List.of(store.prepare(new Write.Rules(WORLD.practice(peer).rules()), 1)));
      for (Relation relation : Facts.relations(WORLD, peer)) {
        var add = Map.of(relation.id(), facts(peer, relation));
        store.append(
            List.of(store.prepare(new Write.Facts(Map.of(), add, OptionalLong.empty()), 1)));
      }
    }
    return store;
  }

  private static List<Value[]> facts(int peer, Relation relation) {
    var csv = new ByteArrayOutputStream();
    try {
      Facts.write(WORLD, peer, relation, csv);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return csv.toString(US_ASCII)
        .lines()
        .skip(1)
        .map(line -> Arrays.stream(line.split(",")).map(EngineBenchmark::cell))
        .map(cells -> cells.toArray(Value[]::new))
        .toList();
  }

  private static Value cell(String text) {
    return text.chars().allMatch(Character::isDigit)
        ? Value.of(Long.parseLong(text))
        : Value.of(text);
  }

  private final class Machine extends FakeHost {
    private final int node;
    private final Engine engine;
    private final Queue<Runnable> arrivals = new ArrayDeque<>();

    Machine(int node) {
      super(() -> micros / 1000, random);
      this.node = node;
      Map<Program, Planner> planners = new HashMap<>();
      var context =
          new SiteContext(
              node,
              () -> directory,
              EngineBenchmark.this,
              program -> planners.computeIfAbsent(program, Planner::new),
              _ -> {},
              SweepGuard.within(Guesses.UNLIMITED),
              EngineLimits.usual(0),
              new MemoryBudget(2L << 30),
              new ExpansionCache(CACHE_BYTES, node),
              Hints.none());
      engine = new Engine(context, this);
    }

    void run() {
      while (arrivals.poll() instanceof Runnable arrival) {
        arrival.run();
      }
      for (int slices = 0; slices < AT_ONCE && engine.hasWork(); slices++) {
        engine.work();
      }
    }

    @Override
    public void send(int to, byte[] frame) {
      frames++;
      Machine other = machines.get(to);
      other.arrivals.add(() -> other.engine.receive(node, frame));
    }
  }
}
