package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MILLISECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.Engine;
import org.peerlog.datalog.engine.EngineHost;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.PathForgeries;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.disclosure.Guesses;
import org.peerlog.simulation.workload.Dice;
import org.peerlog.supply.sweep.SweepGuard;

/** One process: an engine, the worker that turns it, and a clock that agrees with no other. */
final class SimulatedNode implements EngineHost, Links, Seals {
  private static final Engine.Footprint NOTHING = new Engine.Footprint(0, 0);

  final int id;
  final Copies copies;

  /** A link to or from it has been lost at some time, so it may be taken for down. */
  boolean suspect;

  /** How many nodes have found it silent for long and still do, and when one last ceased to. */
  private int longSilences;

  private long silentUntil = Long.MIN_VALUE;

  /** How busy it takes itself to be, since work takes no time here. */
  IntSupplier busyPercent = () -> 0;

  /** What it is charged for each subgoal that a probe or a mapping reads. */
  long learningMillis;

  /** The nodes that it takes to be of a release without visits. That may change at any time. */
  IntPredicate isOlder = _ -> false;

  int olderWireVersion = Visit.FIRST_WIRE_VERSION - 1;

  /** Those that it has ever taken to be so. */
  final Set<Integer> seemedOlder = new HashSet<>();

  /** Null if it keeps no tables. */
  @Nullable KeptDisk kept;

  boolean isBeingAsked;
  long crashedAt = Long.MIN_VALUE;

  private final Scheduler scheduler;
  private final Network network;
  private final Dice dice;
  private final Function<MemoryBudget, SiteContext> context;
  private final long memoryBytes;
  private MemoryBudget memory;
  private final long turnNanos;
  private final long clockOffset;
  private final List<Audit> audits = new ArrayList<>();

  /** What fell due while it was paused. */
  private final List<Runnable> deferred = new ArrayList<>();

  private final PathSettings pathSettings;
  private Hints hints;
  private Engine engine;
  private int incarnation;
  private int crashes;
  private int pauses;
  private long resumedAt;
  private boolean turnPlanned;
  private long alarmAt = Long.MAX_VALUE;

  SimulatedNode(
      int id,
      Scheduler scheduler,
      Network network,
      Consortium consortium,
      Tuning tuning,
      Dice dice) {
    this.id = id;
    this.scheduler = scheduler;
    this.network = network;
    this.dice = dice;
    copies = new Copies(id, consortium, tuning.pageRows());
    turnNanos = tuning.turnNanos() * dice.pick(1, 1, 1, 1, 5);
    clockOffset = dice.below(1L << 40) - (1L << 39);
    pathSettings = tuning.paths();
    hints = PathForgeries.hints(pathSettings, id, () -> scheduler.now() / Scheduler.MILLISECOND);
    Map<Program, Planner> planners = new HashMap<>();
    context =
        budget ->
            new SiteContext(
                id,
                () -> consortium.directory,
                copies,
                program -> planners.computeIfAbsent(program, Planner::new),
                _ -> {},
                SweepGuard.within(Guesses.UNLIMITED),
                tuning.limits(),
                budget,
                // From a cache that holds next to nothing, to one that seldom drops an entry.
                new ExpansionCache(id % 4 == 3 ? 256 << id % 7 : 1 << 17, id),
                hints(),
                new RecordTokens(id % 3 == 2 ? 256 * (id % 4) : 1 << 16, Set.of()));
    memoryBytes = tuning.memoryBytes();
    memory = new MemoryBudget(memoryBytes);
    engine = new Engine(context.apply(memory), this);
  }

  void longSilenceBegins() {
    longSilences++;
  }

  void longSilenceEnds() {
    longSilences--;
    silentUntil = scheduler.now();
  }

  boolean wasLongSilentSince(long time) {
    return longSilences > 0 || silentUntil >= time;
  }

  void ask(Audit audit) {
    audits.add(audit);
    isBeingAsked = true;
    handle(running -> running.ask(audit.id, audit.question, audit));
    isBeingAsked = false;
  }

  void cancel(Audit audit) {
    audit.abandoned = true;
    handle(running -> running.cancel(audit.id));
  }

  void receive(int from, byte[] frame, Runnable onArrival) {
    handle(
        running -> {
          onArrival.run();
          running.receive(from, frame);
        });
  }

  void receiveLie(int from, byte[] frame) {
    handle(
        running -> {
          try {
            running.receive(from, frame);
          } catch (MalformedException refused) {
            // A worker counts it and goes on.
          }
        });
  }

  void lost(int node) {
    handle(running -> running.lost(node));
  }

  void restored(int node) {
    handle(running -> running.restored(node));
  }

  void suspected(int node) {
    handle(running -> running.suspected(node));
  }

  void cleared(int node) {
    handle(running -> running.cleared(node));
  }

  void crash(boolean silently) {
    if (crashes++ == 0) {
      incarnation++;
      memory = new MemoryBudget(memoryBytes);
      restartHints();
      if (kept != null) {
        kept.restart();
      }
      copies.forgetReaders();
      crashedAt = scheduler.now();
      engine = new Engine(context.apply(memory), this);
      turnPlanned = false;
      alarmAt = Long.MAX_VALUE;
      audits.forEach(audit -> audit.abandoned = true);
      network.crashed(this, silently);
    }
  }

  /** Two crashes in three leave the file of hints. Without it, the node names its links anew. */
  private void restartHints() {
    var saved = hints.encode();
    hints =
        PathForgeries.hints(
            pathSettings,
            (long) incarnation << 32 | id,
            () -> scheduler.now() / Scheduler.MILLISECOND);
    if ((id + incarnation) % 3 != 0) {
      saved.forEach(hints::load);
    }
  }

  @Override
  public void sendingToSelf(Message message) {
    network.wiretap.calls.sentToSelf(id, message);
  }

  Hints hints() {
    return hints;
  }

  void restart() {
    if (--crashes == 0) {
      // Nothing that was sent to it while it was down can reach it now.
      incarnation++;
      if (startsProbes()) {
        ring();
      }
    }
  }

  void pause() {
    pauses++;
  }

  /** Timers and frames that fell due meanwhile race, as its threads wake. */
  void resume() {
    if (--pauses == 0) {
      resumedAt = scheduler.now();
      List<Runnable> due = List.copyOf(deferred);
      deferred.clear();
      due.forEach(Runnable::run);
    }
  }

  /** Runs it now, or when the node resumes; and never, if the node crashes first. */
  void whenRunning(Runnable action) {
    if (isRunning()) {
      action.run();
    } else if (isUp()) {
      deferred.add(unlessCrashed(action));
    }
  }

  void later(long delay, Runnable action) {
    scheduler.after(delay, unlessCrashed(() -> whenRunning(action)));
  }

  private Runnable unlessCrashed(Runnable action) {
    int planner = incarnation;
    return () -> {
      if (incarnation == planner) {
        action.run();
      }
    };
  }

  private void handle(Consumer<Engine> event) {
    whenRunning(
        () -> {
          event.accept(engine);
          if (!turnPlanned && engine.hasWork()) {
            turnPlanned = true;
            later(turnNanos, this::turn);
          }
          if (!turnPlanned && engine.wakesAt() < alarmAt) {
            alarmAt = engine.wakesAt();
            later((alarmAt - nowMillis()) * MILLISECOND, this::ring);
          }
        });
  }

  private void turn() {
    turnPlanned = false;
    copies.isInTurn = true;
    handle(Engine::work);
    copies.isInTurn = false;
  }

  /** Has the engine say when it next wants to wake. */
  void ring() {
    alarmAt = Long.MAX_VALUE;
    handle(_ -> {});
  }

  boolean isEmpty() {
    return hasNoTables() && memory.heldBytes() == 0;
  }

  boolean hasNoTables() {
    return footprint().equals(NOTHING);
  }

  /** It then looks for writes every second. */
  boolean startsProbes() {
    return pathSettings.startsProbes();
  }

  boolean hasTimers() {
    return engine.wakesAt() != Long.MAX_VALUE;
  }

  Engine.Footprint footprint() {
    return engine.footprint();
  }

  boolean isUp() {
    return crashes == 0;
  }

  boolean isRunning() {
    return isUp() && pauses == 0;
  }

  int incarnation() {
    return incarnation;
  }

  long resumedAt() {
    return resumedAt;
  }

  @Override
  public @Nullable KeptStore keptStore() {
    return kept == null ? null : kept.store();
  }

  @Override
  public Links links() {
    return this;
  }

  @Override
  public long nowMillis() {
    return clockOffset + scheduler.now() / MILLISECOND;
  }

  @Override
  public long workMillis() {
    return nowMillis() + learningMillis * learningSteps();
  }

  long learningSteps() {
    return hints.count(Hints.Event.PROBES) + hints.count(Hints.Event.VISITS);
  }

  @Override
  public int busyPercent() {
    return busyPercent.getAsInt();
  }

  @Override
  public long randomLong() {
    return dice.bits();
  }

  @Override
  public void crashed(long query, RuntimeException error) {
    throw new AssertionError("the engine met a bug in query " + Long.toHexString(query), error);
  }

  @Override
  public void send(int node, byte[] frame) {
    network.link(id, node).send(frame);
  }

  @Override
  public void flush() {}

  @Override
  public void probe(int node) {
    network.link(id, node).probe();
  }

  @Override
  public boolean isCongested(int node) {
    return network.link(id, node).congestions > 0;
  }

  @Override
  public int wireVersion(int node) {
    if (isOlder.test(node)) {
      seemedOlder.add(node);
      return olderWireVersion;
    }
    return Links.super.wireVersion(node);
  }

  @Override
  public Seals seals() {
    return this;
  }

  @Override
  public byte @Nullable [] seal(int node, long context, byte[] contents) {
    return network.link(id, node).seal(context, contents);
  }

  @Override
  public byte @Nullable [] open(int node, long context, byte[] sealed) {
    return network.link(node, id).open(context, sealed);
  }
}
