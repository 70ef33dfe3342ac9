package org.peerlog.datalog.engine.site;

import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.engine.exchange.Inquiries;
import org.peerlog.datalog.engine.exchange.Outbox;
import org.peerlog.datalog.engine.exchange.Reporter;
import org.peerlog.datalog.engine.path.SitePaths;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.engine.table.Tags;
import org.peerlog.datalog.engine.table.WalkStart;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.MessageSink;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.transport.Seals;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.SecretSeed;

/**
 * One attempt of one query at one node, with all the peers that the attempt uses there. Confined to
 * one worker, and never saved: after a fault it is recomputed.
 *
 * <p>Invariant: however long it has been open, it takes in nothing once a peer has moved, and sends
 * nothing once an export that it has used is withdrawn.
 */
public final class Site implements SlicedWork {
  private static final int MESSAGE_BYTES = 64;

  private final SiteOpening attempt;
  private final int node;
  private final Terms terms;
  private final EngineLimits limits;
  private final MemoryAccount memory;
  private final Workspace workspace;
  private final QueryContext evaluation;
  private final Agenda agenda;
  private final Outbox outbox;
  private final Reporter reporter;
  private final LocalPeers peers;
  private final CallRouter router;
  private final SitePaths paths;
  private final Inquiries inquiries;

  /** The names of all the messages that have come, so that a duplicate is dropped. */
  private final LongSet seen = new LongOpenHashSet(4);

  /** Those of them that have yet to be read to their end. */
  private final LongSet unread = new LongOpenHashSet(4);

  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(4);

  private boolean hasWorked;
  private boolean hasWorkedSinceLog;
  private long unreadBytes;
  private int lastSender;
  private long flushAtFuel;

  private record Arrival(int sender, Message.Ledgered message) {}

  /**
   * @param id fresh and random
   */
  public Site(SiteOpening attempt, Tags tags, long id) {
    this.attempt = attempt;
    terms = attempt.terms;
    evaluation = attempt.evaluation;
    memory = evaluation.memory();
    workspace = evaluation.workspace();
    node = attempt.context.node();
    limits = evaluation.limits();
    lastSender = node;
    flushAtFuel = limits.flushFuel();

    Directory directory = attempt.directory;
    Route route = terms.route();
    int nodes = directory.nodes().size();
    // Among a few nodes batches are full already, and the detour would only add to the wait.
    boolean mayRelay = terms.mayRelay() && nodes > limits.fewNodes();
    agenda = new Agenda(workspace, memory, this::unreadBytes);
    outbox = new Outbox(memory, limits.batchBytes(), this::endSlice);
    reporter =
        new Reporter(
            new Reporter.Attempt(
                attempt.query, attempt.attempt, attempt.encodedTerms, route.originNode()),
            node,
            id,
            limits,
            mayRelay ? terms.pulling().directReports(nodes) : Integer.MAX_VALUE);
    peers = new LocalPeers(attempt, outbox::fail);
    paths = attempt.newPaths(id, memory);
    inquiries = new Inquiries(node, id, new Self(), outbox, reporter.waits(), memory);
    router =
        new CallRouter(
            new SiteParts(node, id, directory, route, outbox, paths, inquiries),
            attempt,
            peers,
            self ->
                new TableContext(
                    node, id, tags, workspace, memory, agenda, self, reporter.waits()));
  }

  /**
   * Makes this the origin's site, which evaluates the query's own text.
   *
   * @param walks hears if the query begins a pulled walk; null if it must not
   */
  public void ask(Question question, @Nullable Consumer<WalkStart> walks) {
    router.tables().announceWalksTo(walks == null ? null : walks.andThen(router.walks::began));
    attempt.readBy = question.readBy();
    agenda.workFor(question.origin().id());
    agenda.add(
        0,
        () -> {
          if (peers.open(question.origin().id(), 0) instanceof PeerTables origin) {
            Plan body = Exports.planQuery(origin.peer(), question);
            origin.table(router.tables(), body, LongList.of()).evaluateQuery();
          }
        });
  }

  /** Queues a message, unless it is a duplicate. */
  public void receive(int sender, Message.Ledgered message) {
    if (!terms.pins().isEmpty()) { // Without pins, the terms are too short to be worth leaving out.
      reporter.informed(sender);
    }
    if (seen.add(keyOf(sender, message.id()))) {
      memory.reserve(MESSAGE_BYTES + batchBytes(message));
      unread.add(keyOf(sender, message.id()));
      unreadBytes += batchBytes(message);
      arrivals.add(new Arrival(sender, message));
    }
  }

  /** Of the batches that have come, and have yet to be read to their end. */
  public long unreadBytes() {
    return unreadBytes;
  }

  public boolean hasReceived(int sender, long messageId) {
    return seen.contains(keyOf(sender, messageId));
  }

  /** Queues checks of links. They are kept off the agenda, which the ledger counts. */
  public void receive(List<Message.Letter> letters, Seals seals) {
    paths.receiveChecks(letters, seals);
  }

  /** See {@link Reporter#joinWideRound}. */
  public void joinWideRound() {
    reporter.joinWideRound();
  }

  @Override
  public boolean hasWork() {
    return !arrivals.isEmpty() || paths.hasWork() || hasTask() || outbox.hasRest();
  }

  /**
   * The origin's own node has vouched for this attempt.
   *
   * @return whether any work was waiting for that
   */
  public boolean proveOrigin() {
    boolean wasWaiting = awaitsOrigin();
    evaluation.proveOrigin();
    return wasWaiting;
  }

  /**
   * Whether its agenda waits for {@link #proveOrigin}, since a call is allowed only to that origin.
   */
  public boolean awaitsOrigin() {
    return evaluation.awaitsOrigin();
  }

  /** Sends only when the work is done or much has gathered, so batches grow by themselves. */
  @Override
  public void work(MessageSink sink, CriticalPath criticalPath, long millisLeft) {
    router.wireVersions = sink::wireVersion;
    if (attempt.isOutdated()) {
      throw new FaultException(new FaultCause.Outdated(busiestPeer()));
    }
    boolean isFirstSlice = !hasWorked;
    hasWorked = true;
    hasWorkedSinceLog = true;
    agenda.refuel(limits.sliceFuel());
    boolean hasRest = outbox.hasRest() && !router.isInBatch();
    // Messages first: a release or an answer must not wait behind a recursion that never ends.
    // But nothing more is made while what has been made is still being sent.
    while (!hasRest && takeStep(sink.seals()) && agenda.hasFuel()) {}
    // A report must not show what a batch has led to before it shows that batch as consumed.
    if (!router.isInBatch() && (hasRest || !hasWork() || agenda.spent() >= flushAtFuel)) {
      if (!isFirstSlice) { // In that one, the exports have only just been read.
        peers.confirmExports(paths.checkedCalls(), outbox.hasRest());
      }
      flushAtFuel = agenda.spent() + limits.flushFuel();
      int messages = peers.takeMessages();
      agenda.giveWay();
      List<Integer> latePeers = agenda.peersWithTasks();
      int originsVersion = sink.wireVersion(terms.route().originNode());
      Message.PathNotes notes = paths.takeNotes(peers.takeCheckedVersions(), sink.seals());
      var progress =
          new Reporter.Progress(
              peers.takeWork(
                  /* isAlone= */ false, originsVersion >= Message.PeerWork.FIRST_WITH_TIMES),
              messages,
              Math.max(agenda.deepestLevel(), paths.mayStartLinks() ? 0 : -1),
              latePeers.isEmpty() ? List.of(busiestPeer()) : latePeers,
              criticalPath,
              millisLeft,
              notes.withLoss(peers.takeLossMillis()));
      reporter.send(outbox, inquiries, progress, sink);
      paths.askForMappings(sink);
    }
  }

  /** The nodes that this site has sent to. */
  public IntSet usedLinks() {
    return reporter.usedLinks();
  }

  /** In batches, also to the origin. */
  public long bytesSent() {
    return reporter.bytesSent();
  }

  @Override
  public void spendFuel(int fuel) {
    if (!workspace.spendInExpansion(fuel)) {
      agenda.spend(fuel);
    }
  }

  @Override
  public int currentPeer() {
    return agenda.current().peer();
  }

  @Override
  public int busiestPeer() {
    return agenda.busiestPeer(router.lastCallee);
  }

  @Override
  public int largestPeer() {
    return agenda.largestPeer(busiestPeer());
  }

  @Override
  public void disclose() {
    if (hasWorkedSinceLog) {
      hasWorkedSinceLog = false;
      peers.disclose(paths.onlyChecked());
    }
  }

  /** Returns false if there was nothing to do. */
  private boolean takeStep(Seals seals) {
    if (arrivals.peek() instanceof Arrival arrival) {
      take(arrival, seals);
    } else if (paths.hasWork()) {
      agenda.spend(SitePaths.STEP_FUEL);
      paths.takeStep((peer, check) -> peers.runCheck(peer, check, agenda), router::start);
    } else if (hasTask()) {
      runNextTask();
    } else {
      return false;
    }
    return true;
  }

  private boolean hasTask() {
    return !agenda.isEmpty() && !awaitsOrigin();
  }

  /** Stops as soon as may be, and sends what there is. */
  private void endSlice() {
    agenda.refuel(0);
    flushAtFuel = 0;
  }

  private void take(Arrival arrival, Seals seals) {
    if (arrival.sender != node) {
      lastSender = arrival.sender;
    }
    boolean wasInBatch = router.isInBatch();
    agenda.spend(1);
    try {
      switch (arrival.message) {
        case Message.Work work -> {
          paths.beginMessage(work.criticalPath().hops(), batchBytes(work), attempt.query);
          router.receive(arrival.sender, work.batch());
        }
        case Message.TableCalls calls -> router.walks.take(calls);
        case Message.PathReplies replies -> paths.receiveReplies(replies.letters(), seals);
        case Message.Release release -> take(release);
      }
    } catch (MalformedException _) {
      throw new FaultException(new FaultCause.LinkLost(arrival.sender));
    }
    if (wasInBatch || router.isInBatch()) {
      agenda.refuel(0);
    }
    if (!router.isInBatch()) {
      arrivals.remove();
      unreadBytes -= batchBytes(arrival.message);
      unread.remove(keyOf(arrival.sender, arrival.message.id()));
      reporter.consume(arrival.sender, arrival.message.id());
      memory.release(batchBytes(arrival.message));
    }
  }

  /** Only this node's own ledger is believed. */
  private void take(Message.Release release) {
    if (terms.route().originNode() == node) {
      reporter.waits().release(release.level(), release.throughReport());
    } else {
      inquiries.verifyRelease(release.level());
    }
  }

  /** A call's return address and tag may lead back here, and are only checked when answered. */
  private void runNextTask() {
    try {
      agenda.runNext();
    } catch (MalformedException e) {
      if (lastSender == node) {
        throw e;
      }
      throw new FaultException(new FaultCause.LinkLost(lastSender));
    }
  }

  private static long keyOf(int sender, long messageId) {
    return SecretSeed.scramble(Message.nameOf(sender, messageId));
  }

  private static int batchBytes(Message.Ledgered message) {
    return switch (message) {
      case Message.Work work -> work.batch().length;
      case Message.TableCalls calls -> calls.shape().length + calls.calls().length;
      case Message.PathReplies _, Message.Release _ -> 0;
    };
  }

  private final class Self implements Inquiries.Self {
    @Override
    public boolean hasTaken(long name) {
      long key = SecretSeed.scramble(name);
      return seen.contains(key) && !unread.contains(key);
    }

    @Override
    public int deepestTask() {
      return agenda.deepestLevel();
    }

    @Override
    public int busiestPeer() {
      return Site.this.busiestPeer();
    }
  }
}
