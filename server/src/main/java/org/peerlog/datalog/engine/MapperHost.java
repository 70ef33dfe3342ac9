package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.engine.origin.CoordinatorContext;
import org.peerlog.datalog.engine.path.Learner;
import org.peerlog.datalog.engine.path.Mapper;
import org.peerlog.datalog.engine.path.MappingContext;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.Date;

/** Runs a {@link Learner} in an engine, within the same limits of memory and fuel as a query. */
final class MapperHost implements MappingContext {
  private static final Asker ASKER = new Asker(Asker.STRANGERS, Mapper.ASKER);

  /** A busy hub would otherwise hold up the learning of every loop that passes through it. */
  private static final int QUERY_TURNS_PER_OWN = 32;

  final Learner learner;

  private final SiteContext context;
  private final CoordinatorContext engine;
  private final EngineHost host;

  /** Its cache is empty, so that mappings don't displace what queries have put in theirs. */
  private final Workspace workspace = new Workspace(new ExpansionCache(0, 0));

  private final Map<Opened, PeerContext> opened = new HashMap<>();
  private @Nullable MemoryAccount memory;
  private int turnsPassedUp;

  private record Opened(int peer, Date today) {}

  MapperHost(SiteContext context, CoordinatorContext engine, EngineHost host) {
    this.context = context;
    this.engine = engine;
    this.host = host;
    this.learner = new Learner(context.hints(), this, host.learnsPaths());
  }

  /** Whether the next turn is the learner's. Call it once for each turn. */
  boolean takesTurn(boolean doQueriesWait) {
    return learner.wakesAt() <= nowMillis()
        && (!doQueriesWait || ++turnsPassedUp > QUERY_TURNS_PER_OWN);
  }

  void work() {
    turnsPassedUp = 0;
    try (MemoryAccount account = context.memory().open(ASKER)) {
      memory = account;
      Fuel.runPaidBy(new SliceFuel(account, workspace::spendInExpansion, () -> 0), learner::work);
    } catch (MemoryLimitException | FaultException | UnreadableException _) {
      // A mapping may end anywhere, and queries will meet the same trouble and report it.
    } finally {
      opened.clear();
    }
  }

  @Override
  public @Nullable PeerContext open(Peer peer, Date today) {
    return opened.computeIfAbsent(new Opened(peer.id(), today), _ -> openLatest(peer, today));
  }

  @Override
  public boolean canSendTo(int node) {
    return node == node() || !(engine.health().isSilent(node) || engine.links().isCongested(node));
  }

  @Override
  public void send(int node, Message.Mapping mapping) {
    engine.send(node, mapping);
  }

  @Override
  public void record(Disclosure disclosure) {
    context.disclosures().record(disclosure);
  }

  @Override
  public int node() {
    return context.node();
  }

  @Override
  public Directory directory() {
    return engine.directory();
  }

  @Override
  public long nowMillis() {
    return engine.nowMillis();
  }

  @Override
  public long workMillis() {
    return host.workMillis();
  }

  @Override
  public int busyPercent() {
    return host.busyPercent();
  }

  @Override
  public @Nullable Snapshot latest(Peer peer) {
    return engine.latest(peer);
  }

  @Override
  public long randomLong() {
    return engine.freshId();
  }

  private @Nullable PeerContext openLatest(Peer peer, Date today) {
    if (!(latest(peer) instanceof Snapshot at)) {
      return null;
    }
    var query =
        new QueryContext(
            directory(), peer, today, context.limits(), requireNonNull(memory), workspace);
    return new PeerContext(query, peer, at, context.planners().apply(at.program()), _ -> {});
  }
}
