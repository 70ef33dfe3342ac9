package org.peerlog.datalog.engine.evaluation;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Expands the subgoals of one plan at one peer, for one query.
 *
 * <p>Invariant: a remembered expansion is used only if the interpreter would give the same now. Its
 * entry names the store's generation, the plan, the date and the binding, which must all be equal.
 * It also lists the lookups that it rests on, and the store's change feed must say that none of
 * them differs between the entry's version and this query's. Exports are checked before anything is
 * expanded, and what is disclosed is counted afterwards, so neither depends on the cache.
 */
public final class Evaluator {
  /** The hash of a subgoal that is never remembered. */
  static final long NOT_CACHED = 0;

  private final PeerContext peer;
  private final Plan plan;
  private final Workspace workspace;

  /** The store's generation, the query's date, and the plan. */
  private final byte[] keyStart;

  private final boolean isQueryText;
  private final boolean isCached;
  private final long seed;
  private boolean hasFailedToSolve;

  public Evaluator(PeerContext peer, Plan plan) {
    this.peer = peer;
    this.plan = plan;
    workspace = peer.query.workspace;
    long generation = peer.snapshot.generation();
    long day = peer.query.today.epochDay();
    var key = new ByteWriter(32).putByte(Workspace.EXPANSION).putLong(generation).putVarint(day);
    keyStart = key.putVarint(plan.serial()).toArray();
    isQueryText = plan.source().isQueryText();
    // A proof depends on who asks. A plan that reads no facts is quicker to run than to look up.
    isCached = !isQueryText && plan.goal().evidence() == Evidence.NONE && plan.readsFacts();
    long ofPeer = HashCommon.mix(workspace.cache.seed() + generation) + day;
    seed = HashCommon.mix(HashCommon.mix(ofPeer) + plan.shapeHash());
  }

  public PeerContext peer() {
    return peer;
  }

  /** Whether the plan is of a client's text, and not of the peer's own rules. */
  public boolean isQueryText() {
    return isQueryText;
  }

  public Plan plan() {
    return plan;
  }

  /**
   * Locates a subgoal in the cache. It is worked out early, so that the entry can be prefetched.
   */
  public long hash(Row binding) {
    return isCached ? binding.hash(seed) : NOT_CACHED;
  }

  /**
   * @param hash that of the binding
   */
  public Expansion expand(Row binding, long hash) {
    if (isCached) {
      if (remembered(binding, hash) instanceof Expansion expansion) {
        workspace.cache.hits.increment();
        return expansion;
      }
      workspace.cache.misses.increment();
    }
    var usage = new Usage(peer.query.memory, isCached);
    Expansion expansion = shouldSolve() ? solve(binding, usage) : null;
    if (expansion == null) {
      int wasted = usage.fuel;
      usage = wasted == 0 ? usage : new Usage(peer.query.memory, false);
      usage.fuel = wasted;
      Value[] frame = peer.frameFor(plan, binding);
      expansion = interpret(usage, (interpreter, out) -> interpreter.run(plan.roots(), frame, out));
    }
    if (usage.isRepeatable && expansion.isWhole()) {
      remember(binding, hash, expansion, usage);
    }
    return expansion;
  }

  /** Goes on with a rule that was suspended at a call, given one answer of that call. */
  public Expansion resume(ResumePoint point, Row kept, Row answer) {
    Value[] frame = peer.newFrame(plan);
    ByteReader in = kept.reader();
    for (int slot : point.live()) {
      frame[slot] = in.getValue();
    }
    boolean matches = point.match().apply(answer.values(point.match().width()), 0, frame);
    return interpret(
        new Usage(peer.query.memory, false),
        (interpreter, out) -> {
          if (matches) {
            interpreter.run(point.next(), frame, out);
          }
        });
  }

  public Expansion resume(Paused paused) {
    return interpret(
        new Usage(peer.query.memory, false), (interpreter, out) -> interpreter.resume(paused, out));
  }

  /**
   * Whether a rule could be suspended on recursion within the peer, before a tail call that leaves
   * it. Such a call would be on no path, and could not travel as one tuple with its answer.
   */
  private boolean shouldSolve() {
    if (hasFailedToSolve
        || isQueryText
        || !plan.forwards()
        || plan.joinsCalls()
        || plan.staysAtPeer()) {
      return false;
    }
    for (int i = 0; i < plan.callSites(); i++) {
      Step step = plan.callSite(i).step();
      if ((step instanceof Step.Call call && call.target().local() == null)
          || (step instanceof Step.Await await && await.target().local() == null)) {
        return true;
      }
    }
    return false;
  }

  /** Null if it is to be left to the tables after all. */
  private @Nullable Expansion solve(Row binding, Usage usage) {
    var solver = new Solver(peer, usage, Row.EMPTY);
    try {
      Expansion expansion =
          interpret(usage, (_, out) -> solver.expand(peer.frameFor(plan, binding), out));
      if (solver.neededCall() == null) {
        return expansion;
      }
    } catch (InlineCall.Abandoned _) {
      // The tables can pause, and can report a failure.
    }
    hasFailedToSolve = true;
    return null;
  }

  private Expansion interpret(Usage usage, BiConsumer<Interpreter, Output> work) {
    // A goal that finishes in one go can tell a negation that it is complete, so it gets more fuel.
    var limits = peer.query.limits;
    int fuel = plan.isSelfContained() ? limits.inlineFuel() : limits.sliceFuel();
    var builder =
        new ExpansionBuilder(plan, usage, fuel, workspace.emptyEffects(), peer.query.directory);
    workspace.usage = usage;
    try {
      work.accept(new Interpreter(peer, usage), builder);
    } finally {
      workspace.usage = null;
      workspace.dropLargeBuffer();
      usage.releaseMemory();
    }
    peer.countFacts(usage.factsRead);
    if (peer.query.ownReads != null) {
      peer.query.ownReads.add(usage.ownReads);
    }
    return builder.build(workspace.expansion);
  }

  private void remember(Row binding, long hash, Expansion expansion, Usage usage) {
    if (binding.length() + expansion.effects().length() > ExpansionCache.LARGEST_ENTRY_BYTES) {
      return;
    }
    ByteWriter entry =
        Basis.write(
            usage, peer.snapshot.version(), binding, workspace.newEntry(keyStart).putRow(binding));
    entry.putVarint(2L * usage.fuel + (expansion.isFinal() ? 1 : 0));
    workspace.cache.put(hash, entry.putRaw(expansion.effects()));
  }

  private @Nullable Expansion remembered(Row binding, long hash) {
    if (!(workspace.remembered(hash, keyStart) instanceof ByteReader in
        && in.getRow(workspace.view).equals(binding)
        && Basis.holdsAt(peer, in))) {
      return null;
    }
    ByteWriter entry = workspace.entry;
    int work = in.getInt();
    return workspace.expansion.set(
        entry.array(), in.position(), entry.size(), work >> 1, (work & 1) == 1);
  }
}
