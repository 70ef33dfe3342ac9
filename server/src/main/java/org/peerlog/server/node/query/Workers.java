package org.peerlog.server.node.query;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.Engine;
import org.peerlog.datalog.engine.api.BindingMeter;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Snapshots;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.transport.Jobs;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.SecretSeed;
import org.peerlog.peer.process.Heartbeat;
import org.peerlog.server.admission.Admissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's query workers. A query's id picks its worker, so its state needs no locks. */
public final class Workers implements Queries, Links.Listener, AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Workers.class);

  private final List<Worker> workers = new ArrayList<>();

  private final FrameQuota quota;
  private final Counter malformed;
  private final Counter bundles;

  private final Admissions admissions;
  private final AdmissionTicker ticker;

  /**
   * @param memory shared with the rest of the node
   * @param cacheBytes for the {@link ExpansionCache}
   * @param fewNodes see {@link EngineLimits#fewNodes}
   */
  public record Settings(
      int threads,
      MemoryBudget memory,
      long cacheBytes,
      int fewNodes,
      Hints hints,
      RecordTokens tokens,
      KeptStore kept) {}

  public Workers(
      int node,
      Supplier<Directory> directory,
      Snapshots snapshots,
      Links links,
      Jobs jobs,
      Disclosures disclosures,
      BindingMeter.Factory meters,
      Settings settings,
      MeterRegistry metrics) {
    MemoryBudget memory = settings.memory();
    quota = links.quota();
    var cache = new ExpansionCache(settings.cacheBytes(), SecretSeed.VALUE);
    FunctionCounter.builder("peerlog.query.cache.hits", cache.hits, LongAdder::sum)
        .description("Subgoals whose result was in the cache")
        .register(metrics);
    FunctionCounter.builder("peerlog.query.cache.misses", cache.misses, LongAdder::sum)
        .description("Subgoals that had to be worked out")
        .register(metrics);
    measure(settings.tokens(), metrics);
    var context =
        new SiteContext(
            node,
            directory,
            snapshots,
            Planner::of,
            disclosures,
            meters,
            EngineLimits.usual(settings.fewNodes()),
            memory,
            cache,
            settings.hints(),
            settings.tokens());
    admissions =
        new Admissions(
            node, settings.threads(), new AdmissionHost(directory, links, memory), metrics);
    ticker = new AdmissionTicker(admissions);
    for (int i = 0; i < settings.threads(); i++) {
      workers.add(
          new Worker(
              i,
              context,
              settings.kept(),
              links,
              jobs,
              admissions,
              this::passOnEnded,
              i == 0 ? null : workers.getFirst()));
    }
    malformed =
        Counter.builder("peerlog.query.frames.malformed")
            .description("Frames from other nodes that could not be read")
            .register(metrics);
    bundles =
        Counter.builder("peerlog.query.bundles")
            .description("Frames of sealed batches that an origin has sorted for this node")
            .register(metrics);
    Gauge.builder("peerlog.query.running", () -> total(Engine.Footprint::coordinators))
        .description("Queries asked at this node")
        .register(metrics);
    Gauge.builder("peerlog.query.sites", () -> total(Engine.Footprint::openSites))
        .description("Queries with tables on this node")
        .register(metrics);
    Gauge.builder("peerlog.kept.disk", settings.kept(), KeptStore::diskBytes)
        .description("Disk that the records of this node's earlier queries take")
        .baseUnit("bytes")
        .register(metrics);
    measure(settings.hints(), metrics);

    workers.forEach(Worker::start);
    ticker.start();
  }

  private static void measure(RecordTokens tokens, MeterRegistry metrics) {
    FunctionCounter.builder("peerlog.confirm.same", tokens.confirmed, LongAdder::sum)
        .description("Records that an origin had kept, and that this node has confirmed")
        .register(metrics);
    FunctionCounter.builder("peerlog.confirm.changed", tokens.changed, LongAdder::sum)
        .description("Records that an origin had kept, and that this node has not confirmed")
        .register(metrics);
    FunctionCounter.builder("peerlog.confirm.misses", tokens.misses, LongAdder::sum)
        .description("Kept records that had to be looked up or worked out as for a call")
        .register(metrics);
    Gauge.builder("peerlog.confirm.memory", tokens, RecordTokens::bytes)
        .description("Memory that the tokens of kept records take")
        .baseUnit("bytes")
        .register(metrics);
  }

  private static void measure(Hints hints, MeterRegistry metrics) {
    Gauge.builder("peerlog.paths.links", hints, Hints::size)
        .description("Subgoals on this node that are known to lie on long chains")
        .register(metrics);
    Gauge.builder("peerlog.paths.memory", hints, Hints::memoryBytes)
        .description("Memory that the learnt chains take")
        .baseUnit("bytes")
        .register(metrics);
    for (Hints.Event event : Hints.Event.values()) {
      String name = "peerlog.paths." + event.name().toLowerCase(Locale.ROOT);
      FunctionCounter.builder(name, hints, each -> each.count(event))
          .description(event.description)
          .register(metrics);
    }
  }

  @Override
  public CompletionStage<Admission> admit(Question question) {
    return admissions.admit(question);
  }

  @Override
  public void noteColdCrowd() {
    admissions.noteColdCrowd();
  }

  @Override
  public void received(int node, byte[] frame) {
    try {
      if (admissions.received(node, frame)) {
        return;
      }
    } catch (MalformedException e) {
      drop(node, e);
      return;
    }
    Runnable release = quota.of(node).hold(frame);
    Worker worker = workerOf(frame.length < Long.BYTES ? 0 : Codec.queryOf(frame));
    worker.submit(
        node,
        engine -> {
          release.run();
          try {
            engine.receive(node, frame);
            worker.monitor().received(node, frame, worker.nowMillis());
            if (Codec.isBundle(frame)) {
              bundles.increment();
            }
          } catch (MalformedException e) {
            drop(node, e);
          }
        });
  }

  @Override
  public void lost(int node) {
    admissions.lost(node);
    for (Worker worker : workers) {
      worker.tell(
          node,
          "lost",
          engine -> {
            worker.monitor().lost(node);
            engine.lost(node);
          });
    }
  }

  @Override
  public void restored(int node) {
    admissions.setSilent(node, false);
    workers.forEach(worker -> worker.tell(node, "restored", engine -> engine.restored(node)));
  }

  @Override
  public void suspected(int node) {
    admissions.setSilent(node, true);
    workers.forEach(worker -> worker.tell(node, "suspected", engine -> engine.suspected(node)));
  }

  @Override
  public void cleared(int node) {
    admissions.setSilent(node, false);
    workers.forEach(worker -> worker.tell(node, "cleared", engine -> engine.cleared(node)));
  }

  /** For each worker, the heartbeat of its turn, or null between turns. */
  public List<Supplier<@Nullable Heartbeat>> turns() {
    return workers.stream().<Supplier<@Nullable Heartbeat>>map(worker -> worker::turn).toList();
  }

  @Override
  public void close() {
    ticker.close();
    workers.forEach(Worker::stop);
  }

  private void drop(int node, MalformedException why) {
    malformed.increment();
    log.debug("Dropped a frame from node {}: {}", node, why.getMessage());
  }

  private long[] passOnEnded(Worker from, int origin, long[] queries, boolean canWait) {
    if (workers.size() == 1) {
      return queries;
    }
    Map<Worker, LongList> byWorker = new HashMap<>();
    for (long query : queries) {
      byWorker.computeIfAbsent(workerOf(query), _ -> new LongArrayList(1)).add(query);
    }
    LongList own = byWorker.remove(from);
    byWorker.forEach(
        (worker, ended) -> {
          long bytes = Message.ENTRY_BYTES + 2L * Long.BYTES * ended.size();
          quota.of(origin).take(bytes);
          Consumer<Engine> event =
              engine -> {
                quota.of(origin).release(bytes);
                engine.queriesEnded(origin, ended.toLongArray());
              };
          if (canWait) {
            worker.submitLazily(origin, event);
          } else {
            worker.submit(origin, event);
          }
        });
    return own == null ? new long[0] : own.toLongArray();
  }

  private Worker workerOf(long query) {
    return workers.get(Math.floorMod(query, workers.size()));
  }

  private long total(ToLongFunction<Engine.Footprint> measure) {
    long total = 0;
    for (Worker worker : workers) {
      total += measure.applyAsLong(worker.footprint());
    }
    return total;
  }

  private final class AdmissionHost implements Admissions.Host {
    private final SecureRandom random = new SecureRandom();
    private final Supplier<Directory> directory;
    private final Links links;
    private final MemoryBudget memory;

    AdmissionHost(Supplier<Directory> directory, Links links, MemoryBudget memory) {
      this.directory = directory;
      this.links = links;
      this.memory = memory;
    }

    @Override
    public long nowMillis() {
      return Worker.clockMillis();
    }

    @Override
    public long randomLong() {
      return random.nextLong();
    }

    @Override
    public void submit(long query, Consumer<Engine> event) {
      workerOf(query).submit(event);
    }

    @Override
    public void send(int node, byte[] frame) {
      links.send(node, frame);
    }

    @Override
    public void probe(int node) {
      links.probe(node);
    }

    @Override
    public long sites() {
      return total(Engine.Footprint::openSites);
    }

    @Override
    public void flush() {
      links.flush();
    }

    @Override
    public int nodes() {
      return directory.get().nodes().size();
    }

    @Override
    public boolean hasMemory() {
      return !memory.isCrowded();
    }

    @Override
    public void resumeTicks() {
      ticker.resume();
    }
  }
}
