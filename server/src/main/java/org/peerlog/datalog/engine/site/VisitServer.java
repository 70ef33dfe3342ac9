package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.path.SitePaths;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.MessageSink;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.value.MalformedException;

/**
 * Answers the visits of one attempt at this node, one after another. Confined to one worker.
 *
 * <p>Invariant: between visits it holds only what saves time, so it may be dropped whenever it has
 * no work. It sends nothing once a peer has moved, or an export that it has used is withdrawn.
 */
public final class VisitServer implements SlicedWork {
  private static final int SERVER_BYTES = 1024;
  private static final int VISIT_BYTES = 256;
  private static final int RECENT_VISITS = 16;

  /** A long walk's records are mostly on disk, and a query that comes waits for the slice. */
  private static final int LONG_SLICE_DIVISOR = 8;

  /** A long walk's paths are begun afresh once they hold so much. */
  private static final long MOST_PATH_BYTES = 256 << 10;

  private final SiteOpening attempt;
  private final MemoryAccount memory;
  private final Agenda agenda;
  private final LocalPeers peers;
  private final ConsultedPeers consulted;
  private final LongSupplier freshIds;
  private final ArrayDeque<Visit> waiting = new ArrayDeque<>(1);
  private final Set<Message.Failure> failures = new LinkedHashSet<>(0);

  /** One more than the ids of the last visits, so that a duplicate is dropped. */
  private final int[] recent = new int[RECENT_VISITS];

  private int visits;
  private SitePaths paths;

  /** Only a long walk has one, so that it can be given back. */
  private @Nullable MemoryAccount pathMemory;

  private @Nullable WalkPeers walk;
  private @Nullable VisitConsults consults;
  private byte[] shape = {};
  private @Nullable VisitRun run;
  private boolean hasWorked;
  private boolean hasWorkedSinceLog;
  private long bytesSent;

  /**
   * @param freshIds which no member can predict
   */
  public VisitServer(SiteOpening attempt, LongSupplier freshIds) {
    this.attempt = attempt;
    this.freshIds = freshIds;
    memory = attempt.evaluation.memory();
    memory.reserve(SERVER_BYTES);
    agenda = new Agenda(attempt.evaluation.workspace(), memory, () -> 0);
    peers = new LocalPeers(attempt, (level, why) -> failures.add(new Message.Failure(level, why)));
    consulted = new ConsultedPeers(attempt.evaluation, peers, agenda);
    paths = attempt.newPaths(freshIds.getAsLong(), memory);
  }

  /** Queues a visit from the attempt's origin, unless it is a duplicate. */
  public void receive(Visit visit) {
    for (int each : recent) {
      if (each == visit.id() + 1) {
        return;
      }
    }
    memory.reserve(bytesOf(visit));
    recent[visits++ & (RECENT_VISITS - 1)] = visit.id() + 1;
    attempt.evaluation.proveOrigin();
    attempt.pin(visit.versions());
    waiting.add(visit);
  }

  @Override
  public boolean hasWork() {
    return !waiting.isEmpty();
  }

  @Override
  public void work(MessageSink sink, CriticalPath criticalPath, long millisLeft) {
    if (attempt.isOutdated()) {
      throw new FaultException(new FaultCause.Outdated(busiestPeer()));
    }
    boolean isFirstSlice = !hasWorked;
    hasWorked = true;
    hasWorkedSinceLog = true;
    Visit visit = waiting.element();
    int fuel = attempt.evaluation.limits().sliceFuel();
    agenda.refuel(visit.isLong() ? Math.ceilDiv(fuel, LONG_SLICE_DIVISOR) : fuel);
    VisitRun current;
    try {
      current = run != null ? run : begin(visit, sink);
      run = current;
      if (!current.advance()) {
        return;
      }
    } catch (MalformedException _) {
      throw new FaultException(new FaultCause.LinkLost(originNode()));
    }
    if (!isFirstSlice) { // In that one, the exports have only just been read.
      peers.confirmExports(paths.checkedCalls(), /* hasBacklog= */ false);
    }
    reply(visit, current, sink, criticalPath);
    paths.askForMappings(sink);
    current.close();
    if (visit.isLong()) {
      requireNonNull(walk).trim();
      consulted.trim();
    }
    run = null;
    memory.release(bytesOf(waiting.remove()));
  }

  /** In replies. */
  public long bytesSent() {
    return bytesSent;
  }

  @Override
  public void spendFuel(int fuel) {
    if (!attempt.evaluation.workspace().spendInExpansion(fuel)) {
      agenda.spend(fuel);
    }
  }

  @Override
  public int currentPeer() {
    return agenda.current().peer();
  }

  @Override
  public int busiestPeer() {
    return agenda.busiestPeer(attempt.evaluation.origin().id());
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

  /** It must not be used afterwards. */
  public void close() {
    disclose();
    if (pathMemory != null) {
      pathMemory.close();
    }
  }

  private VisitRun begin(Visit visit, MessageSink sink) {
    if (walk == null || !Arrays.equals(shape, visit.shape())) {
      memory.reserve(SiteOpening.DECODED_EXPANSION * visit.shape().length);
      walk =
          new WalkPeers(
              WalkShape.decode(visit.shape()),
              attempt,
              peers,
              agenda,
              sink.wireVersion(originNode()));
      shape = visit.shape();
    }
    if (visit.isLong() && (pathMemory == null || pathMemory.reservedBytes() > MOST_PATH_BYTES)) {
      close();
      hasWorkedSinceLog = true;
      pathMemory = memory.openAnother();
      paths = attempt.newPaths(freshIds.getAsLong(), pathMemory);
      paths.askForNoMappings();
    }
    if (visit.isLong()) {
      attempt.context.hints().noteLongVisit();
    }
    paths.beginMessage(visit.criticalPath().hops(), visit.calls().length, attempt.query);
    paths.receiveChecks(visit.checks());
    if (consults == null) {
      consults =
          new VisitConsults(
              attempt, consulted, agenda, sink.seals(), sink.wireVersion(originNode()));
    }
    consults.hear(visit.consults().answers());
    List<SealedConsults.Sealed> asks = visit.consults().asks();
    return new VisitRun(
        visit,
        new VisitRun.Context(attempt, walk, peers, paths, agenda, consults),
        asks.isEmpty() ? null : new AskedConsults(asks, attempt, consulted, agenda, sink.seals()));
  }

  private void reply(Visit visit, VisitRun done, MessageSink sink, CriticalPath criticalPath) {
    int messages = peers.takeMessages();
    List<VisitReply.Checked> checked = paths.takeChecked();
    List<Message.CheckedVersion> versions = peers.takeCheckedVersions();
    long lossMillis = peers.takeLossMillis();
    boolean hasPaths =
        !(done.hints().isEmpty() && checked.isEmpty() && versions.isEmpty())
            || lossMillis != LossAges.NEVER;
    var reply =
        new VisitReply(
            attempt.query,
            attempt.attempt,
            visit.id(),
            criticalPath,
            done.credit(visit.isLong() && attempt.context.memory().isHalfFull()),
            peers.takeWork(/* isAlone= */ true, /* hasTimes= */ true),
            List.copyOf(failures),
            messages,
            // A frame is encoded at once, but a message to this node waits as it is.
            originNode() == attempt.context.node() ? done.records().copy() : done.records(),
            hasPaths
                ? new VisitReply.Paths(done.hints(), paths.nonce(), checked, versions, lossMillis)
                : VisitReply.Paths.NONE,
            done.confirmations(),
            done.consults(),
            HeightReplies.exchange(visit, done.records(), requireNonNull(walk).shape, attempt));
    failures.clear();
    bytesSent += sink.send(originNode(), reply);
  }

  private int originNode() {
    return attempt.terms.route().originNode();
  }

  private static long bytesOf(Visit visit) {
    return (long) VISIT_BYTES
        + visit.terms().length
        + visit.shape().length
        + visit.calls().length
        + visit.held().length
        + visit.consults().memoryBytes()
        + (long) Long.BYTES * visit.ended().length
        + (visit.lessons() instanceof int[] lessons ? (long) Integer.BYTES * lessons.length : 0)
        + (long) Message.ENTRY_BYTES * (visit.checks().size() + visit.versions().size());
  }
}
