package org.peerlog.peer.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.NoRoomException;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.Reconciliation.Phase;
import org.peerlog.peer.replication.ReplicationMessage.Leave;

/**
 * One copy's side of the protocol. Its host calls it from one thread at a time: some events, then
 * {@link #flush}. This class holds what {@link Primary} and {@link Replica} have in common.
 *
 * <p>Invariant: a <em>whole</em> copy holds every write that was acknowledged or read. A copy that
 * starts can't know that of its disk, so it serves only once a reconciliation has matched the logs.
 * From then on no write is acknowledged without it, so it stays right however long it is alone.
 * That holds after a move too, since writes wait until it has stopped; see {@link Roll}.
 *
 * <p>With three copies a write needs only one of the two replicas. So a serving replica is
 * <em>skippable</em> and not whole, and each read must first pass its {@link ReadIndex}. A primary
 * that retires makes one replica whole, until the next epoch.
 */
public abstract sealed class Replicator permits Primary, Replica {
  /** The reconciliation id of a frame that belongs to none. */
  static final long NO_RECONCILIATION = 0;

  static final String UNREACHABLE = "the other copy is out of reach";

  /** Why a copy leaves its partners when it gets a new placement. Release 0.4.0 says the same. */
  static final String MOVING = "the peer's copies are being moved";

  /** How long the version that this copy has reached may go unsynced, outside its log. */
  static final int UNSAVED_TICKS = 10;

  /** How often a pause or a patience may double. */
  static final int MOST_DOUBLINGS = 5;

  final Text peer;
  final CopyRole role;
  final Store store;
  final ReplicatorHost host;
  final ReplicationLimits limits;
  final NodeMemory memory;
  final Epochs epochs;
  final EntryCodes codes;
  final Stamping stamping;
  final ReaderExchange readers;
  final CatchUp catchUp = new CatchUp(this);
  final List<Partner> partners;
  final boolean hasThreeCopies;

  private final StatusReport report = new StatusReport(this);

  /** Frames and outcomes, held back until the status that they imply has been published. */
  private final Queue<Runnable> outbox = new ArrayDeque<>();

  private boolean serving;
  private long skippableUnder = Roster.NO_STAMP;
  private long readable;
  private long safe;
  private long filledUnderMillis;
  private LastWriter lastWriter = LastWriter.UNKNOWN;
  private int unsavedTicks;
  private @Nullable String failure;

  /** Why the logs can't be matched. It stands until a later reconciliation finds that they can. */
  private @Nullable String conflict;

  /** Which writes the last meeting found to be lost, for operators; or empty. */
  String lostWrites = "";

  Replicator(Text peer, CopyRole role, Store store, ReplicatorHost host, ReplicationLimits limits) {
    this.peer = peer;
    this.role = role;
    this.store = store;
    this.host = host;
    this.limits = limits;
    this.codes = new EntryCodes(store, host);
    this.memory = new NodeMemory(host, store);
    this.epochs = new Epochs(store, memory.standing());
    if (store.lostVersion() > 0) { // It was set aside, perhaps with its own note.
      epochs.learn(memory.reached().certain(host.assignment().moves()));
    }
    this.stamping = new Stamping(peer, store, epochs, host, this::later);
    this.readers = new ReaderExchange(this, host, store.lastVersion());
    List<Assignment.Other> others = host.assignment().others();
    this.hasThreeCopies = others.size() > 1;
    this.partners =
        others.stream()
            .limit(role == CopyRole.PRIMARY ? others.size() : 1)
            .map(other -> new Partner(other.node()))
            .toList();
  }

  /** A copy that has just been opened, and is about to seek its partners. */
  public static Replicator start(
      Text peer, CopyRole role, Store store, ReplicatorHost host, ReplicationLimits limits) {
    Replicator copy = create(peer, role, store, host, limits);
    copy.guard(() -> copy.stamping.stampStoreOfFormat3(copy.memory.record()));
    copy.guard(host::recallKeptVersions);
    copy.seekPartners();
    return copy;
  }

  private static Replicator create(
      Text peer, CopyRole role, Store store, ReplicatorHost host, ReplicationLimits limits) {
    return switch (role) {
      case PRIMARY -> new Primary(peer, store, host, limits);
      case REPLICA -> new Replica(peer, store, host, limits);
    };
  }

  /**
   * Takes over after {@link #closeForMove}, when the directory names another partner, role or
   * placement.
   */
  public final Replicator successor(CopyRole newRole) {
    Replicator next = create(peer, newRole, store, host, limits);
    if (serving) {
      next.stamping.succeed(stamping);
      next.skippableUnder = isWhole() ? next.skippableInItsRole() : skippableUnder;
    }
    next.serving = serving;
    next.readable = readable;
    next.readers.succeed(readers);
    next.safe = safe;
    next.filledUnderMillis = filledUnderMillis;
    next.lastWriter = lastWriter;
    next.epochs.learn(epochs.known());
    next.partners.forEach(partner -> partner.whyApart = UNREACHABLE);
    next.failure = failure;
    next.conflict = conflict;
    next.succeed(this);
    next.seekPartners();
    return next;
  }

  /** Takes over the last one's held writes, or fails them. */
  void succeed(Replicator last) {
    last.abandonHeldWrites(MOVING, this::later);
  }

  /** This copy, or that partner, is about to leave for a new placement. */
  void expectMove(Partner partner) {}

  void abandonHeldWrites(String reason, Executor outbox) {}

  /** Once in each tick, whatever the partners do. */
  void ticked() {}

  /**
   * A node that holds no copy may only answer a roll call, for itself.
   *
   * @throws MalformedException if the frame can't be decoded; nothing has changed
   */
  public final void received(int node, byte[] bytes) {
    ReplicationFrame frame = ReplicationFrame.decode(bytes);
    long id = frame.reconciliation();
    switch (frame.message()) {
      case ReplicationMessage.Present present -> stamping.take(node, id, present);
      case ReplicationMessage _ when !host.assignment().isOtherCopy(node) -> {}
      case ReplicationMessage.Call call ->
          guard(() -> stamping.answer(node, id, call, serving, isWhole()));
      default -> withPartner(node, partner -> receivedFrom(partner, id, frame.message()));
    }
  }

  private void receivedFrom(Partner partner, long id, ReplicationMessage message) {
    Reconciliation current = partner.reconciliation;
    if (message instanceof ReplicationMessage.Hello
        || message instanceof ReplicationMessage.Knock) {
      if (failure != null) {
        send(partner.node, id, new Leave(true, failure));
      }
      guard(partner, () -> greeted(partner, id, message));
    } else if (message instanceof Leave(boolean stopped, String reason)) {
      if (failure == null && id == (current == null ? NO_RECONCILIATION : current.id)) {
        if (reason.equals(MOVING)) {
          expectMove(partner);
        }
        part(
            partner, (stopped ? "the other copy has stopped: " : "the other copy left: ") + reason);
        partner.lastContact = stopped ? new Status.Contact(CopyState.STOPPED, 0) : null;
      }
    } else if (current != null && current.id == id) {
      guard(partner, () -> handle(current, message));
    }
  }

  private void withPartner(int node, Consumer<Partner> step) {
    for (Partner partner : partners) {
      if (partner.node == node) {
        step.accept(partner);
      }
    }
  }

  /** The machine with this key, which the directory no longer lists, has said that it stopped. */
  public final void departed(String key, RollAnswer answer) {
    stamping.takeFarewell(key, answer);
  }

  /** Frames to or from that node may have been lost. */
  public final void lost(int node) {
    suspect(node, false);
    withPartner(node, partner -> part(partner, UNREACHABLE));
  }

  /** That node has fallen silent, or has answered after all. No frame has been lost. */
  public final void suspect(int node, boolean isSilent) {
    withPartner(node, partner -> partner.isSuspected = isSilent);
  }

  /** That node may be in reach again. */
  public final void restored(int node) {
    withPartner(node, this::seekUnlessMet);
  }

  final void seekPartners() {
    partners.forEach(this::seekUnlessMet);
  }

  private void seekUnlessMet(Partner partner) {
    if (partner.met() == null) {
      guard(partner, () -> seek(partner));
    }
  }

  /** Time has passed; see {@link ReplicationLimits#TICK_MILLIS}. */
  public final void tick() {
    partners.forEach(partner -> guard(partner, () -> waited(partner)));
    stamping.tick(limits.retryTicks());
    ticked();
    if (hasUnsyncedNotes() && ++unsavedTicks >= UNSAVED_TICKS) {
      unsavedTicks = 0;
      if (epochs.needsSync()) {
        guard(epochs::syncKnown);
      }
      guard(store::syncTimeIfIdle);
    }
  }

  private boolean hasUnsyncedNotes() {
    return epochs.needsSync() || store.hasUnsyncedTime();
  }

  /** So many ticks have passed, all before the {@linkplain #ticksToNextWork next with work}. */
  public final void skipTicks(int ticks) {
    unsavedTicks += ticks;
  }

  /** Which of the next ticks is the first to do anything; {@link Integer#MAX_VALUE} if none. */
  public final int ticksToNextWork() {
    if (isWaiting()) {
      return 1;
    }
    return failure == null && hasUnsyncedNotes() ? UNSAVED_TICKS - unsavedTicks : Integer.MAX_VALUE;
  }

  /** Whether every partner is in step or away, and nothing waits to be logged or synced. */
  public final boolean isSteady() {
    for (Partner partner : partners) {
      if (partner.met() instanceof Reconciliation met && !met.isPaired()) {
        return false;
      }
    }
    return isServing() && stamping.isStamped() && !hasBacklog() && memory.isSynced();
  }

  boolean isWaiting() {
    boolean isWaiting = stamping.isCalling();
    for (Partner partner : partners) {
      isWaiting |= isWaitingFor(partner);
    }
    return failure == null && isWaiting;
  }

  public final void write(Write write, Receipt receipt) {
    if (!accept(write, receipt)) {
      refuse(receipt);
    }
  }

  /** Has the copies give up the versions before one. The receipt is told that version. */
  public final void forget(long before, Receipt receipt) {
    if (!acceptOrderToForget(before, receipt)) {
      refuse(receipt);
    }
  }

  private void refuse(Receipt receipt) {
    String reason = whyNoWrites();
    later(() -> receipt.failed(new UnavailableException(reason)));
  }

  final String whyNoWrites() {
    String reason =
        role == CopyRole.PRIMARY ? report.status().reason() : "this copy is not the primary";
    return reason.isEmpty() ? "the copies are busy; try again" : reason;
  }

  /**
   * Syncs what the events so far have brought, and lets their effects out.
   *
   * @return whether there is more to do, even with no further event
   */
  public final boolean flush() {
    guard(this::heedWitnesses);
    guard(this::callRoll);
    partners.forEach(catchUp::pour);
    release(); // What is ready need not wait for the sync.
    guard(this::sync);
    release();
    // It overlaps the round trip that the frames above begin, and so comes before any outcome.
    guard(memory::sync);
    guard(this::afterSending);
    if (!mayBeAmidParts()) {
      guard(store::dropParts); // Now, so that the next write need not wait for it.
    }
    return hasBacklog();
  }

  private void heedWitnesses() {
    if (memory.recall()) {
      doubtOwnDisk();
    }
  }

  /** Goes on as a copy that has just started. */
  final void doubtOwnDisk() {
    leaveAll("another node has seen a write that this copy lacks");
    withdraw();
    seekPartners();
  }

  /** The disk can't be trusted. The copy answers nothing more, and tells its partners why. */
  public final void stop(String problem) {
    if (failure == null) {
      failure = problem;
      stamping.stop();
      leaveAll(problem);
      abandonHeldWrites(problem, this::later);
    }
  }

  /** Ends the reconciliations, and fails the writes and reads under way. No event may follow. */
  public final void close(String reason) {
    leaveAll(reason);
    abandonHeldWrites(reason, this::later);
    release();
  }

  /** The same, but a {@link #successor} must follow, which may finish the writes. */
  public final void closeForMove() {
    partners.forEach(this::expectMove);
    leaveAll(MOVING);
    release();
  }

  /** Finds out which replicas are there to hear it {@link #retire}. Some may never answer. */
  public void soundReplicas(Runnable onceAllHaveAnswered) {
    onceAllHaveAnswered.run();
  }

  /** Goes just before a {@link #close} that no {@link #successor} follows. */
  public void retire() {}

  /** A partner asks for a new reconciliation. */
  abstract void greeted(Partner partner, long reconciliationId, ReplicationMessage message);

  abstract void handle(Reconciliation current, ReplicationMessage message);

  abstract void seek(Partner partner);

  /** Goes on with the roll call that is due, if any. */
  abstract void callRoll();

  abstract boolean isWaitingFor(Partner partner);

  abstract void waited(Partner partner);

  abstract boolean accept(Write write, Receipt receipt);

  abstract boolean acceptOrderToForget(long before, Receipt receipt);

  abstract void sync();

  /** Work that the frames of a flush need not wait for. */
  void afterSending() {}

  abstract boolean mayBeAmidParts();

  abstract boolean hasBacklog();

  /** A reconciliation has just ended. */
  abstract void parted(Reconciliation ended, String reason);

  /** Of those that have been met. */
  final List<LogSummary> partnersLogs() {
    List<LogSummary> logs = new ArrayList<>(partners.size());
    for (Partner partner : partners) {
      if (partner.met() instanceof Reconciliation met) {
        logs.add(met.partnersLog);
      }
    }
    return logs;
  }

  /** The partner has described itself. */
  final void meet(
      Reconciliation current, LogSummary theirs, ReplicationMessage.Introduction introduction) {
    Assignment now = host.assignment();
    if (!now.others().contains(new Assignment.Other(current.partner.node, introduction.key()))) {
      throw new MalformedException("the other copy is not on the machine that the directory names");
    }
    if (introduction.placedAtMillis() != now.moves().placedAtMillis()) {
      throw new MalformedException("one of the two nodes does not yet have the latest placement");
    }
    memory.meet(current, introduction);
    current.match(theirs);
    current.isPartnerStamped = theirs.isWhole() && theirs.stamp() == stamping.present();
  }

  /** Whether this copy's log has every entry of the partner's that a client may have seen. */
  final boolean covers(LogSummary theirs) {
    if (epochs.covers(theirs)) {
      return true;
    }
    // A write that a whole copy lacks was never seen, nor was one that a later stamp leaves out.
    boolean isLeftBehind = (hasThreeCopies && isWhole()) || stamping.isLaterThan(theirs.stamp());
    // A copy that was being filled has no stamp, but has already given its own tail up.
    return (isLeftBehind || theirs.lacksKnown())
        && theirs.isSettledIn(store)
        && !SkippedVersions.isSkipped(theirs.end().version(), store);
  }

  /** Whether this copy knows, with no word of its partner's, that it may lack another's writes. */
  final boolean mayLackAnotherPrimarysWrites() {
    return !isWhole() && (memory.record().endsInOthersWrite() || stamping.hasHadAnotherPrimary());
  }

  /** A version that the store's data is known to have reached, in case it has to be set aside. */
  public final long knownVersion() {
    long last = store.lastVersion();
    // What a replica was sent is on the primary's disk too. What a primary wrote may not be.
    boolean wasSent = role == CopyRole.REPLICA && endsInOthersWrite();
    return Math.max(epochs.known().version(), wasSent ? last : 0);
  }

  private boolean endsInOthersWrite() {
    return store.lastVersion() > 0 && !codes.isOwn(Position.endOf(store), store.lastMac());
  }

  final LogSummary summary() {
    return epochs.summary(isWhole(), memory.standing()).withSkippableUnder(skippableUnder);
  }

  final boolean isServing() {
    return serving && failure == null;
  }

  final boolean isWhole() {
    return serving && skippableUnder == Roster.NO_STAMP;
  }

  /** See {@link LogSummary#skippableUnder}. */
  final long skippableUnder() {
    return skippableUnder;
  }

  final long skippableInItsRole() {
    return hasThreeCopies && role == CopyRole.REPLICA ? stamping.present() : Roster.NO_STAMP;
  }

  final long readable() {
    return readable;
  }

  final long safe() {
    return safe;
  }

  final long filledUnderMillis() {
    return filledUnderMillis;
  }

  final LastWriter lastWriter() {
    return lastWriter;
  }

  final boolean hasStopped() {
    return failure != null;
  }

  final @Nullable String failure() {
    return failure;
  }

  final @Nullable String conflict() {
    return conflict;
  }

  final void endConflict() {
    conflict = null;
  }

  /** Stops serving, since the partner may hold acknowledged writes that this copy lacks. */
  final void enterConflict(Reconciliation current) {
    long theirs = current.partnersEnd().version();
    String why = StatusReport.describeConflict(summary(), current.partnersLog);
    conflict = why;
    part(current.partner, why);
    leaveAll(why);
    current.partner.lastContact = new Status.Contact(CopyState.CONFLICT, theirs);
    withdraw();
    if (summary().isRivalOf(current.partnersLog)) {
      memory.noteConflict(current.partnersLog.end());
    }
  }

  /** Everything up to this version is on two disks, in a reconciliation that both have opened. */
  final void secure(long version) {
    Position place = Position.at(version, store);
    memory.noteSecured(place, endsInOthersWrite());
    epochs.note(place);
    safe = version;
  }

  /** The partner, too, knows that this version is secure, so it may be offered as the latest. */
  final void serve(long version) {
    serving = true;
    skippableUnder = skippableInItsRole();
    conflict = null;
    readable = version;
    filledUnderMillis = host.assignment().moves().placedAtMillis();
    lastWriter = role == CopyRole.PRIMARY ? codes.lastWriter() : LastWriter.UNKNOWN;
  }

  /** The primary has retired, and no write will be acknowledged before this copy opens an epoch. */
  final void becomeWhole() {
    skippableUnder = Roster.NO_STAMP;
  }

  /** From now on a primary may go on with the other replica, if there is one. */
  final void allowSkipping() {
    if (isWhole()) {
      skippableUnder = skippableInItsRole();
    }
  }

  /** The logs match. */
  final void openEpoch(Reconciliation current) {
    if (hasThreeCopies) {
      epochs.learn(Position.endOf(store)); // See LogSummary.isSettledIn.
    }

    epochs.open(current.partnersLog.ends(), stamping.present());
  }

  /** The messages that go the same way in either direction. */
  final void handleCommon(Reconciliation current, ReplicationMessage message) {
    switch (message) {
      case ReplicationMessage.Readers theirs -> readers.take(current, theirs);
      case ReplicationMessage.KeptVersions theirs -> readers.take(current, theirs);
      case ReplicationMessage.ReaderLosses theirs -> readers.take(current, theirs);
      case ReplicationMessage.Ages theirs -> readers.take(theirs);
      default -> catchUp.take(current, message);
    }
  }

  /** Stops serving, at once: queries must not wait for the next flush to hear of it. */
  final void withdraw() {
    serving = false;
    skippableUnder = Roster.NO_STAMP;
    readable = 0;
    safe = 0;
    release();
  }

  final Consumer<ReplicationMessage> to(Reconciliation current) {
    return message -> send(current, message);
  }

  final void send(Reconciliation current, ReplicationMessage message) {
    send(current.partner.node, current.id, message);
  }

  final void send(int node, long reconciliationId, ReplicationMessage message) {
    later(() -> host.send(node, new ReplicationFrame(peer, reconciliationId, message).encode()));
  }

  final void later(Runnable effect) {
    outbox.add(effect);
  }

  /**
   * Ends any reconciliation in favour of a new one, and keeps the explanation of a longer absence.
   */
  final Reconciliation convene(Partner partner, long id, Phase phase) {
    if (partner.met() != null) {
      leave(partner, "the two copies are meeting afresh");
    }
    partner.reconciliation = new Reconciliation(partner, id, phase, store);
    return partner.reconciliation;
  }

  private void leaveAll(String reason) {
    partners.forEach(partner -> leave(partner, reason));
  }

  /** Ends the reconciliation, and says so. */
  final void leave(Partner partner, String reason) {
    if (partner.reconciliation instanceof Reconciliation current) {
      send(current, new Leave(failure != null, reason));
    }
    part(partner, reason);
  }

  private void part(Partner partner, String reason) {
    Reconciliation ended = partner.reconciliation;
    partner.reconciliation = null;
    partner.whyApart = reason;
    partner.lastContact = null;
    if (ended != null) {
      try (ended) {
        parted(ended, reason);
        if (failure == null) {
          epochs.sync();
        }
      } catch (StoreFailedException e) {
        stop(String.valueOf(e.getMessage()));
      }
    }
  }

  final void guard(Runnable step) {
    guard(null, step);
  }

  /**
   * @param suspect whom to leave if something is malformed; null for all
   */
  final void guard(@Nullable Partner suspect, Runnable step) {
    if (failure != null) {
      return;
    }
    try {
      step.run();
    } catch (MalformedException e) {
      for (Partner partner : suspect == null ? partners : List.of(suspect)) {
        leave(partner, "the last meeting of the two copies broke off: " + e.getMessage());
      }
    } catch (NoRoomException e) {
      partners.forEach(partner -> leave(partner, String.valueOf(e.getMessage())));
    } catch (StoreFailedException e) {
      stop(String.valueOf(e.getMessage()));
    }
  }

  private void release() {
    Status status = report.status();
    host.publish(status, isServing() ? new ReadIndex.View(this, status.paired()) : null);
    while (!outbox.isEmpty()) {
      outbox.remove().run();
    }
  }
}
