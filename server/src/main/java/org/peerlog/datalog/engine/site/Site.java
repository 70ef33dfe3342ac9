package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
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
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.store.Pin;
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
public final class Site {
  private static final int MESSAGE_BYTES = 64;
  private static final int PATH_STEP_FUEL = 4;

  private final long query;
  private final int node;
  private final Terms terms;
  private final Directory directory;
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

  private final Supplier<Directory> currentDirectory;

  /** The newest that is known to agree with the one that the site opened under. */
  private Directory confirmedDirectory;

  private boolean hasWorked;
  private boolean hasWorkedSinceLog;
  private long unreadBytes;
  private int lastSender;
  private long flushAtFuel;

  /** How much more fuel the walk has had than the tables, since both have had work. */
  private long walksLead;

  private record Arrival(int sender, Message.Ledgered message) {}

  /**
   * @param memory for all that the site holds; the caller closes it
   * @param id fresh and random
   */
  public Site(
      SiteContext context,
      Workspace workspace,
      Tags tags,
      SiteOpening opening,
      MemoryAccount memory,
      long id) {
    Message.Opening first = opening.first();
    terms = opening.terms();
    this.memory = memory;
    this.workspace = workspace;
    query = first.query();
    node = context.node();
    limits = context.limits();
    directory = context.directory().get();
    currentDirectory = context.directory();
    confirmedDirectory = directory;
    lastSender = node;
    flushAtFuel = limits.flushFuel();

    Route route = terms.route();
    Peer origin = requireNonNull(directory.peer(route.originPeer()));
    boolean mayRelay = terms.mayRelay() && directory.nodes().size() > limits.fewNodes();
    evaluation = new QueryContext(directory, origin, terms.today(), limits, memory, workspace);
    agenda = new Agenda(workspace, memory, this::unreadBytes);
    outbox = new Outbox(memory, limits.batchBytes(), this::endSlice);
    reporter = new Reporter(first, node, route.originNode(), id, limits, mayRelay, terms.pulling());
    peers = new LocalPeers(context, directory, opening, evaluation, outbox);
    paths =
        new SitePaths(
            context.hints(),
            new SitePaths.Place(node, id, first.attempt(), terms, directory),
            memory);
    inquiries = new Inquiries(node, id, new Self(), outbox, reporter.waits(), memory);
    router =
        new CallRouter(
            new SiteParts(node, id, directory, route, outbox, paths, inquiries),
            evaluation,
            peers,
            context.meters(),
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
    router.tables().announceWalksTo(walks);
    peers.keepOriginsRules(question.readBy());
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

  /** This comes too late for a peer that the query has already reached. */
  public void pin(List<Message.Version> versions) {
    for (Message.Version each : versions) {
      if (directory.peer(each.peer()) != null) {
        terms.pins().put(each.peer(), new Pin.Served(each.version()));
      }
    }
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

  /**
   * Works for one slice. Sends only when the work is done or much has gathered, so batches grow by
   * themselves under load.
   *
   * @throws FaultException if the attempt can't go on
   */
  public void work(MessageSink sink, CriticalPath criticalPath, long millisLeft) {
    router.wireVersions = sink::wireVersion;
    confirmDirectory();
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
      List<Integer> latePeers = latePeers();
      Message.PathNotes notes = paths.takeNotes(peers.takeCheckedVersions(), sink.seals());
      var progress =
          new Reporter.Progress(
              workFor(sink),
              messages,
              Math.max(deepestLevel(), paths.mayStartLinks() ? 0 : -1),
              latePeers.isEmpty() ? List.of(busiestPeer()) : latePeers,
              criticalPath,
              millisLeft,
              notes.withLoss(peers.takeLossMillis()));
      reporter.routeOpenCalls(outbox, terms.route(), directory);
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

  /** For work that was done on its behalf during a slice. */
  public void spendFuel(int fuel) {
    if (!workspace.spendInExpansion(fuel)) {
      agenda.spend(fuel);
    }
  }

  /** The peer that is being worked for. */
  public int currentPeer() {
    return agenda.current().peer();
  }

  /** The peer to name if this site is too big or broken. */
  public int busiestPeer() {
    return agenda.busiestPeer(router.lastCallee);
  }

  /** The peer to name if memory runs out. */
  public int largestPeer() {
    return agenda.largestPeer(busiestPeer());
  }

  /** Tells each peer's owner what this attempt has taken since the last time. */
  public void disclose() {
    if (hasWorkedSinceLog) {
      hasWorkedSinceLog = false;
      peers.disclose(query, paths.onlyChecked());
    }
  }

  /** Returns false if there was nothing to do. */
  private boolean takeStep(Seals seals) {
    if (arrivals.peek() instanceof Arrival arrival) {
      take(arrival, seals);
    } else if (paths.hasWork()) {
      agenda.spend(PATH_STEP_FUEL);
      paths.takeStep(this::runCheck, router::start);
    } else if (hasTask()) {
      runNextTask();
    } else {
      return false;
    }
    return true;
  }

  private boolean hasTask() {
    return (!agenda.isEmpty() || router.visits().hasWork()) && !awaitsOrigin();
  }

  /** -1 if no work is left. */
  private int deepestLevel() {
    return Math.max(agenda.deepestLevel(), router.visits().hasWork() ? 0 : -1);
  }

  private List<Integer> latePeers() {
    if (!router.visits().hasWork()) {
      return agenda.peersWithTasks();
    }
    Set<Integer> late = new LinkedHashSet<>(agenda.peersWithTasks());
    router.visits().listQueues(late);
    return List.copyOf(late);
  }

  private void confirmDirectory() {
    Directory current = currentDirectory.get();
    if (!current.equals(confirmedDirectory) && !current.keepsPlacesOf(confirmedDirectory)) {
      throw new FaultException(new FaultCause.Outdated(busiestPeer()));
    }
    confirmedDirectory = current;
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
          paths.beginMessage(work.criticalPath().hops(), batchBytes(work), query);
          router.receive(arrival.sender, work.batch());
        }
        case Message.TableCalls visit -> {
          paths.beginMessage(visit.criticalPath().hops(), batchBytes(visit), query);
          router.visits().take(visit);
        }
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

  private void runCheck(int peerId, ToIntFunction<PeerContext> check) {
    if (peers.openForCheck(peerId) instanceof PeerContext peer && !peer.isOutOfFuel()) {
      agenda.workForNobody();
      try {
        agenda.spend(Fuel.observedBy(new CheckFuel(), () -> check.applyAsInt(peer)));
      } catch (MemoryLimitException e) {
        peer.giveUp(e); // Only on its checks. A call has a context of its own, and more fuel.
      } catch (FaultException _) {
        // The copy can't be read, which matters only if a call reaches it.
      }
    }
  }

  /** A call's return address and tag may lead back here, and are only checked when answered. */
  private void runNextTask() {
    try {
      // Whichever has had less goes first, so neither can keep the other waiting.
      long before = agenda.spent();
      boolean areBothBusy = router.visits().hasWork() && !agenda.isEmpty();
      boolean isWalks = areBothBusy ? walksLead <= 0 : agenda.isEmpty();
      if (isWalks) {
        router.visits().work();
      } else {
        agenda.runNext();
      }
      walksLead = areBothBusy ? walksLead + (isWalks ? 1 : -1) * (agenda.spent() - before) : 0;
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
      case Message.TableCalls visit -> visit.shape().length + visit.calls().length;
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
      return deepestLevel();
    }

    @Override
    public int busiestPeer() {
      return Site.this.busiestPeer();
    }
  }

  /** A peer's first report says when its version was written, so that a dead feed shows. */
  private List<Message.PeerWork> workFor(MessageSink sink) {
    List<Message.PeerWork> work = peers.takeWork();
    if (sink.wireVersion(terms.route().originNode()) >= Message.PeerWork.FIRST_WITH_TIMES) {
      work.replaceAll(
          each ->
              each.epoch() != 0 && peers.called(each.peer()) instanceof PeerContext peer
                  ? each.writtenAt(peer.snapshot().servedMillis() / 1000)
                  : each);
    }
    return work;
  }
}
