package org.peerlog.peer.copy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.transport.LinkNews;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.replication.Assignment;
import org.peerlog.peer.replication.CopyRole;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Farewell;
import org.peerlog.peer.replication.FrameHeaders;
import org.peerlog.peer.replication.Pins;
import org.peerlog.peer.replication.ReadIndex;
import org.peerlog.peer.replication.ReplicationLimits;
import org.peerlog.peer.replication.Replicator;
import org.peerlog.peer.replication.RollAnswer;
import org.peerlog.peer.replication.Status;
import org.peerlog.peer.replication.UnavailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Replicator} with its store, links and thread.
 *
 * <p>Invariant: the replicator is touched only from the mailbox. Queries never go there: they read
 * the status that it last published.
 */
final class HostedCopy implements Copy, Mailbox.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(HostedCopy.class);
  private static final Duration CONFIRMATION_WAIT = Duration.ofSeconds(5);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Reading UNAVAILABLE = new Reading.Unavailable();

  private static final int HANDOVER_TICKS = 30;
  private static final long SOUNDING_MILLIS = 500;
  private static final long LOAD_NEWS_MILLIS = 2000;
  private static final String STUCK =
      "a query worker is stuck, as on a disk that hangs; the copy serves again once it is free";

  /**
   * What frames bring stays in memory until the flush. Beyond this much the flush comes at once,
   * and the frame counts in its sender's quota until then.
   */
  private static final int MOST_UNFLUSHED_BYTES = 3 << 20;

  /** News of all nodes keeps its order here, so it counts as that of one source. */
  private static final int ANY_NODE = 0;

  /** The wall clock, less the steady one, when the process began. */
  private static final long CLOCK_OFFSET_MILLIS =
      System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());

  private final CopyResources node;
  private final Mailbox mailbox;
  private final CopyLifecycle lifecycle;
  private final HostedReadIndex readIndex;
  private final CopyNotes notes;
  private final LinkNews<HostedCopy> news;
  private final WriteGate gate = new WriteGate(this::submit);
  private final AtomicInteger ticksToNextWork = new AtomicInteger(Integer.MAX_VALUE);
  private final Readers readers = new Readers(HostedCopy::steadyMillis);
  private final VersionAges versionAges = new VersionAges(HostedCopy::steadyMillis);

  private volatile Peer peer;
  private volatile Assignment assignment;

  /** That of the newest directory, which the mailbox may not have come to yet. */
  private volatile Assignment latestAssignment;

  private volatile Status status;
  private volatile long loadExpectedMillis;
  private long unflushedBytes;

  /** Confined to the timer. */
  private int ticksPassed;

  HostedCopy(Peer peer, Assignment assignment, CopyResources node) {
    this.assignment = assignment;
    this.latestAssignment = assignment;
    this.peer = peer;
    this.node = node;
    this.mailbox = new Mailbox(node.pool(), node.quickTurns(), this);
    this.lifecycle = new CopyLifecycle(this, node, mailbox, node.records().reachedFile(peer));
    this.readIndex = new HostedReadIndex(peer.name(), node);
    this.notes = new CopyNotes(this, node);
    this.status = without(CopyState.WAITING_FOR_PARTNER, "opening its store");
    this.news = new LinkNews<>((_, place) -> mailbox.post(() -> place.accept(this)));
  }

  private static long steadyMillis() {
    return CLOCK_OFFSET_MILLIS + TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  static String nameOf(Peer peer) {
    return new String(peer.name().utf8(), StandardCharsets.UTF_8);
  }

  @Override
  public Peer peer() {
    return peer;
  }

  @Override
  public Status status() {
    Status now = status;
    return now.serving() && isStuck()
        ? new Status(
            now.role(), CopyState.STOPPED, 0, now.storedVersion(), false, now.others(), STUCK)
        : now;
  }

  @Override
  public boolean isStuck() {
    return node.isStuck().getAsBoolean();
  }

  @Override
  public Reading open(Pin pin) {
    Status now = status();
    Store open = lifecycle.store();
    return open == null ? UNAVAILABLE : Pins.open(now, readIndex.newestElsewhere(), open, pin);
  }

  @Override
  public Reading openWatched(Pin pin) {
    return node.reads().watch(() -> open(pin));
  }

  @Override
  public boolean isSkippable() {
    return status.isSkippable() || peer.maySkip(node.node());
  }

  @Override
  public CompletableFuture<Boolean> confirmLatest() {
    return readIndex.confirmLatest();
  }

  LossAges lossesBefore(long version, int originNode) {
    LossAges ages = readers.losses().before(version, originNode);
    return peer.hasThreeCopies() ? ages.withTwoReplicas(versionAges.millisOf(version)) : ages;
  }

  VersionAges versionAges() {
    return versionAges;
  }

  CopyNotes notes() {
    return notes;
  }

  Readers readers() {
    return readers;
  }

  @Override
  public Map<String, Long> relationSizes() {
    Store open = lifecycle.store();
    return open != null && status().serving() ? open.relationSizes() : Map.of();
  }

  @Override
  public CompletableFuture<Long> write(Write write) {
    return gate.write(write);
  }

  @Override
  public CompletableFuture<Long> write(Write write, Executor helper) {
    return gate.write(write, unheld -> submit(unheld, helper));
  }

  @Override
  public WriteHold holdWrites(Set<String> relations) throws InterruptedException {
    return gate.hold(relations);
  }

  @Override
  public Path scratchFolder() {
    if (lifecycle.store() instanceof Store open) {
      return open.scratchFolder();
    }
    throw new UnavailableException(status.reason());
  }

  @Override
  public void expectLoad() {
    long now = steadyMillis();
    if (now - loadExpectedMillis > LOAD_NEWS_MILLIS && lifecycle.store() instanceof Store open) {
      loadExpectedMillis = now;
      open.expectLoad();
      for (int other :
          role() == CopyRole.PRIMARY ? peer.othersThan(node.node()) : List.<Integer>of()) {
        if (node.links().wireVersion(other) >= FrameHeaders.FIRST_WITH_LOAD_EXPECTED) {
          node.links().send(other, FrameHeaders.loadExpected(peer.name()));
          node.links().flush();
        }
      }
    }
  }

  private CompletableFuture<Long> submit(Write write) {
    return submit(write, node.pool());
  }

  private CompletableFuture<Long> submit(Write write, Executor first) {
    var pending = new PendingWrite(write, node.timer(), node.meters());
    return post(pending, copy -> copy.write(write, pending), first);
  }

  @Override
  public CompletableFuture<Long> forget(long before) {
    var pending = new PendingWrite(PendingWrite.FACTS_WAIT, node.timer(), node.meters());
    return post(pending, copy -> copy.forget(before, pending), node.pool());
  }

  private CompletableFuture<Long> post(
      PendingWrite pending, Consumer<Replicator> request, Executor first) {
    mailbox.post(
        () -> {
          if (lifecycle.replicator() instanceof Replicator replicator) {
            request.accept(replicator);
          } else {
            pending.failed(new UnavailableException(status.reason()));
          }
        },
        first);
    return pending.outcome();
  }

  @Override
  public CompletableFuture<Boolean> formersHaveStopped() {
    var outcome = new CompletableFuture<Boolean>();
    awaitFormers(outcome, HANDOVER_TICKS);
    return outcome;
  }

  private void awaitFormers(CompletableFuture<Boolean> outcome, int ticksLeft) {
    boolean isOver = status.stamp() == latestAssignment.moves().present().stamp();
    if (isOver || ticksLeft == 0) {
      outcome.complete(isOver);
      return;
    }
    Runnable again = Failures.guarded(() -> awaitFormers(outcome, ticksLeft - 1));
    var _ = node.timer().schedule(again, ReplicationLimits.TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public Backup backUp() {
    Store open = lifecycle.store();
    if (open == null || !status().serving()) {
      throw new UnavailableException("this copy is not serving; back up the other");
    }
    long stamp = status.stamp(); // First, since a later stamp may speak of later writes.
    Checkpoint checkpoint = open.checkpoint();
    Status now = awaitBothDisks(checkpoint.version());
    if (!now.serving()) { // It can no longer say how much of its log is on both disks.
      checkpoint.close();
      throw new UnavailableException("this copy has stopped serving; back up the other");
    }
    return new Backup(
        nameOf(peer), checkpoint, Math.min(checkpoint.version(), now.safeVersion()), stamp);
  }

  /** The status once any write under way, up to a version, has had time to reach both disks. */
  private Status awaitBothDisks(long version) {
    long began = System.nanoTime();
    Status now = status();
    while (now.safeVersion() < version
        && now.paired()
        && System.nanoTime() - began < CONFIRMATION_WAIT.toNanos()) {
      LockSupport.parkNanos(CONFIRMATION_WAIT.toNanos() / 1000);
      now = status();
    }
    return now;
  }

  /**
   * Opens the store in the background.
   *
   * @param vacated completes when no earlier copy has the folder open
   */
  void start(Path folder, CompletableFuture<Void> vacated) {
    node.meters().watch(this);
    mailbox.post(
        () -> {
          vacated.join();
          lifecycle.start(folder);
        });
  }

  /** The directory may have moved this peer's other copy, or swapped their roles. */
  void assign(Peer placed, Assignment next) {
    latestAssignment = next;
    news.separate(ANY_NODE);
    mailbox.post(
        () -> {
          if (placed.equals(peer) && next.continues(assignment)) {
            assignment = next;
            return;
          }
          lifecycle.reassign(
              () -> {
                peer = placed;
                assignment = next;
              });
        });
  }

  void received(int from, byte[] frame) {
    if (FrameHeaders.isOfReadIndex(frame)) {
      readIndex.received(from, frame);
      return;
    }
    if (FrameHeaders.noteIn(frame) instanceof ByteReader note) {
      notes.received(from, note);
      return;
    }
    if (FrameHeaders.isLoadExpected(frame) && from == peer.primary()) {
      expectLoad();
      return;
    }
    Runnable release = node.links().quota().of(from).hold(frame);
    news.separate(ANY_NODE);
    Runnable event =
        () -> {
          unflushedBytes += frame.length;
          if (unflushedBytes > MOST_UNFLUSHED_BYTES) {
            mailbox.endTurn(release);
          } else {
            release.run();
          }
          try {
            runIfOpen(copy -> copy.received(from, frame));
          } catch (MalformedException e) {
            node.meters().framesRejected.increment();
            LOG.warn("{}: node {} sent a malformed frame: {}", nameOf(peer), from, e.getMessage());
          }
        };
    if (FrameHeaders.needsNoSync(frame)) {
      mailbox.postQuick(event);
    } else {
      mailbox.post(event);
    }
  }

  void departed(String key, Farewell farewell) {
    RollAnswer answer = farewell.answerFor(nameOf(peer), RANDOM.nextLong());
    tell("departed " + key, copy -> copy.departed(key, answer));
  }

  /** Whether the next roll call here may need that machine's answer. From any thread. */
  boolean mayCall(String key) {
    return latestAssignment.moves().hasLeft(key, status.stamp());
  }

  void lost(int other) {
    readIndex.lost(other);
    notes.lost(other);
    tell("lost " + other, copy -> copy.lost(other));
  }

  void restored(int other) {
    tell("restored " + other, copy -> copy.restored(other));
  }

  void suspect(int other, boolean isSilent) {
    tell((isSilent ? "suspected " : "cleared ") + other, copy -> copy.suspect(other, isSilent));
  }

  /** Has the replicator flushed. */
  void wake() {
    mailbox.post(() -> {});
  }

  private void tell(String kind, Consumer<Replicator> event) {
    news.tell(ANY_NODE, kind, _ -> runIfOpen(event));
  }

  /** At most one tick is ever queued, so a long sync here is not held against the partner. */
  void tick() {
    readIndex.tick();
    int due = ticksToNextWork.get();
    if (due != Integer.MAX_VALUE && ++ticksPassed >= due) {
      ticksToNextWork.set(Integer.MAX_VALUE);
      int skipped = ticksPassed - 1;
      ticksPassed = 0;
      post(
          copy -> {
            copy.skipTicks(skipped);
            copy.tick();
          });
    }
  }

  /** Completes once a primary's replicas have answered, or have had their time. */
  CompletableFuture<Void> soundReplicas() {
    var sounded = new CompletableFuture<Void>();
    post(copy -> copy.soundReplicas(() -> sounded.complete(null)));
    return sounded.completeOnTimeout(null, SOUNDING_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Completes once the store is closed. */
  CompletableFuture<Void> close(String reason) {
    node.meters().forget(this);
    var closed = new CompletableFuture<Void>();
    mailbox.post(
        () -> {
          try {
            lifecycle.close(reason);
          } finally {
            closed.complete(null);
          }
        });
    return closed;
  }

  void post(Consumer<Replicator> event) {
    mailbox.post(() -> runIfOpen(event));
  }

  private void runIfOpen(Consumer<Replicator> event) {
    if (lifecycle.replicator() instanceof Replicator replicator) {
      event.accept(replicator);
    }
  }

  @Override
  public boolean flush() {
    unflushedBytes = 0;
    boolean more = false;
    if (lifecycle.replicator() instanceof Replicator replicator) {
      more = replicator.flush();
      ticksToNextWork.set(replicator.ticksToNextWork());
    }
    if (status.state() == CopyState.STOPPED && CopyLifecycle.mayPass(status.reason())) {
      lifecycle.reopenSoon();
    }
    return more;
  }

  @Override
  public boolean isSteady() {
    return lifecycle.replicator() instanceof Replicator replicator && replicator.isSteady();
  }

  @Override
  public void crashed(Throwable bug) {
    lifecycle.crashed(bug);
  }

  /** The {@link #status}, even if the node is stuck. */
  Status published() {
    return status;
  }

  /** Without a word in the log. */
  void noteStop(String reason) {
    readIndex.publish(null, () -> status = without(CopyState.STOPPED, reason));
  }

  void publishStop(String reason) {
    publish(without(CopyState.STOPPED, reason), null);
  }

  void publish(Status next, ReadIndex.@Nullable View view) {
    Status previous = status;
    versionAges.serve(next.version(), /* keepsEarlier= */ peer.hasThreeCopies());
    readIndex.publish(view, () -> status = next);
    if (next.serving()
        && !previous.serving()
        && open(new Pin.Latest()) instanceof Reading.Ready(Snapshot latest)) {
      ProgramExtension.installed()
          .warning(latest.program())
          .ifPresent(why -> LOG.warn("{}: {}", nameOf(peer), why));
    }
    if (next.paired() && !previous.paired()) {
      node.meters().reconciliations.increment();
    }
    StatusLog.changed(nameOf(peer), previous, next, assignment);
    node.meters().changed(this, next);
  }

  private Status without(CopyState state, String reason) {
    Store open = lifecycle.store();
    return new Status(
        role(), state, 0, open == null ? 0 : open.lastVersion(), false, List.of(), reason);
  }

  CopyRole role() {
    return peer.primary() == node.node() ? CopyRole.PRIMARY : CopyRole.REPLICA;
  }

  Assignment assignment() {
    return assignment;
  }
}
