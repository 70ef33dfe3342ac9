package org.peerlog.replication;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.peerlog.replication.Reconciliation.Phase;
import org.peerlog.replication.ReplicationMessage.Leave;
import org.peerlog.store.Store;
import org.peerlog.store.StoreFailedException;
import org.peerlog.store.Write;
import org.peerlog.value.ByteReader;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Text;

/**
 * One copy's side of the protocol. Its host calls it from one thread at a time: some events, then
 * {@link #flush}. This class holds what {@link Primary} and {@link Replica} have in common.
 *
 * <p>Invariant: a serving copy holds every write that was acknowledged or read. A copy that starts
 * can't know that of its disk, so it serves only once a reconciliation has matched both logs. From
 * then on no write is acknowledged without it, so it stays right however long it is alone.
 */
public abstract sealed class Replicator permits Primary, Replica {
  /** The reconciliation id of a frame that belongs to none. */
  static final long NO_RECONCILIATION = 0;

  static final String UNREACHABLE = "the other copy is out of reach";

  final Store store;
  final ReplicatorHost host;
  final ReplicationLimits limits;
  final Epochs epochs;
  @Nullable Reconciliation reconciliation;

  private final Text peer;
  private final CopyRole role;

  /** Frames and outcomes, held back until the status that they imply has been published. */
  private final Queue<Runnable> outbox = new ArrayDeque<>();

  private boolean serving;
  private long readable;
  private @Nullable String failure;
  private String whyApart = "waiting for the other copy, since this disk may be old or empty";

  /** What the partner was when the last reconciliation ended, if that is why it ended. */
  private Status.@Nullable Partner absentPartner;

  /** Why the logs can't be matched. It stands until a later reconciliation finds that they can. */
  private @Nullable String conflict;

  Replicator(Text peer, CopyRole role, Store store, ReplicatorHost host, ReplicationLimits limits) {
    this.peer = peer;
    this.role = role;
    this.store = store;
    this.host = host;
    this.limits = limits;
    this.epochs = new Epochs(store);
  }

  /** A copy that has just been opened, and is about to seek its partner. */
  public static Replicator start(
      Text peer, CopyRole role, Store store, ReplicatorHost host, ReplicationLimits limits) {
    Replicator copy = create(peer, role, store, host, limits);
    copy.restored();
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
   * Whose frame it is.
   *
   * @throws MalformedException if it does not say
   */
  public static Text peerOf(byte[] frame) {
    return new Text(new ByteReader(frame).getBytes());
  }

  /** Takes over after {@link #close}, when the directory names another partner or role. */
  public final Replicator successor(CopyRole newRole) {
    Replicator next = create(peer, newRole, store, host, limits);
    next.serving = serving;
    next.readable = readable;
    next.whyApart = UNREACHABLE;
    next.failure = failure;
    next.conflict = conflict;
    next.restored();
    return next;
  }

  /**
   * A frame from the partner's node.
   *
   * @throws MalformedException if it can't be decoded; nothing has changed
   */
  public final void received(byte[] bytes) {
    ReplicationFrame frame = ReplicationFrame.decode(bytes);
    ReplicationMessage message = frame.message();
    if (failure != null) {
      if (message instanceof ReplicationMessage.Hello
          || message instanceof ReplicationMessage.Knock) {
        send(frame.reconciliation(), new Leave(true, failure));
      }
    } else if (message instanceof Leave(boolean stopped, String reason)) {
      if (frame.reconciliation()
          == (reconciliation == null ? NO_RECONCILIATION : reconciliation.id)) {
        part((stopped ? "the other copy has stopped: " : "the other copy left: ") + reason);
        absentPartner = stopped ? new Status.Partner(CopyState.STOPPED, 0) : null;
      }
    } else {
      guard(() -> handle(frame.reconciliation(), message));
    }
  }

  /** Frames to or from the partner may have been lost. */
  public final void lost() {
    part(UNREACHABLE);
  }

  /** The partner's node may be in reach again. */
  public final void restored() {
    if (reconciliation == null || reconciliation.phase == Phase.CALLING) {
      guard(this::seekPartner);
    }
  }

  /** Time has passed; see {@link ReplicationLimits#TICK_MILLIS}. */
  public final void tick() {
    guard(this::waited);
  }

  /** Whether {@link #tick} would do nothing. */
  public final boolean isIdle() {
    return failure != null || !isWaiting();
  }

  public final void write(Write write, Receipt receipt) {
    if (!accept(write, receipt)) {
      String reason = role == CopyRole.PRIMARY ? reason() : "this copy is not the primary";
      later(() -> receipt.failed(new UnavailableException(reason)));
    }
  }

  /**
   * Syncs what the events so far have brought, and lets their effects out.
   *
   * @return whether there is more to do, even with no further event
   */
  public final boolean flush() {
    guard(this::pour);
    release(); // What is ready need not wait for the sync.
    guard(this::sync);
    release();
    return hasBacklog();
  }

  /** The disk can't be trusted. The copy answers nothing more, and tells its partner why. */
  public final void stop(String problem) {
    if (failure == null) {
      failure = problem;
      leave(problem);
    }
  }

  /** Ends the reconciliation and fails the writes under way. No event may follow. */
  public final void close(String reason) {
    leave(reason);
    release();
  }

  abstract void handle(long reconciliationId, ReplicationMessage message);

  abstract void seekPartner();

  abstract boolean isWaiting();

  abstract void waited();

  abstract boolean accept(Write write, Receipt receipt);

  abstract void sync();

  abstract boolean hasBacklog();

  /** A reconciliation has just ended. */
  abstract void parted(Reconciliation ended, String reason);

  final LogSummary summary() {
    return epochs.summary(serving);
  }

  final boolean hasStopped() {
    return failure != null;
  }

  /** Stops serving, since the partner may hold acknowledged writes that this copy lacks. */
  final void enterConflict(Reconciliation current) {
    long theirs = current.partnersEnd.version();
    LogSummary mine = summary();
    String problem =
        mine.isShortTogetherWith(current.partnersLog)
            ? "a damaged disk had reached version %d or later, so both copies may lack acknowledged writes"
                .formatted(Math.max(mine.adopted(), current.partnersLog.adopted()))
            : "the copies hold two histories, and each may have acknowledged writes that the other"
                + " lacks";
    conflict =
        ("%s. This one goes up to version %d and the other up to %d. Neither has been changed. An"
             + " operator must keep both folders, and choose what to go on from; see the runbook")
            .formatted(problem, store.lastVersion(), theirs);
    part(conflict);
    absentPartner = new Status.Partner(CopyState.CONFLICT, theirs);
    withdraw();
  }

  /** Everything up to this version is on both disks, in a reconciliation that both have opened. */
  final void serve(long version) {
    serving = true;
    conflict = null;
    readable = version;
    // Or a partner that has only missed the last few writes would stop serving, for a checkpoint.
    store.keepLogAfter(version);
  }

  final long readable() {
    return readable;
  }

  final void feed(Reconciliation current) {
    conflict = null;
    current.feed = new CatchUpSender(store, host, limits, current.partnersEnd);
  }

  private void pour() {
    if (reconciliation != null && reconciliation.feed != null) {
      reconciliation.feed.pour(this::send);
    }
  }

  /** The messages of a catch-up, which runs the same way in either direction. */
  final void catchUp(Reconciliation current, ReplicationMessage message) {
    conflict = null;
    switch (message) {
      case ReplicationMessage.Entries entries when current.isReceiving() ->
          current.catchUpReceiver.take(entries.entries());
      case ReplicationMessage.Piece piece when current.isReceiving() ->
          current.catchUpReceiver.take(piece);
      case ReplicationMessage.Install(long pieces) when current.isReceiving() ->
          current.catchUpReceiver.install(pieces, this::withdraw);
      case ReplicationMessage.Confirm(long taken, Position end) when current.feed != null -> {
        current.feed.confirm(taken);
        current.partnersEnd = end;
      }
      default ->
          throw new MalformedException(message.getClass().getSimpleName() + " came out of turn");
    }
  }

  /** Stops serving, at once: queries must not wait for the next flush to hear of it. */
  private void withdraw() {
    serving = false;
    readable = 0;
    release();
  }

  final void send(ReplicationMessage message) {
    send(reconciliation == null ? NO_RECONCILIATION : reconciliation.id, message);
  }

  private void send(long reconciliationId, ReplicationMessage message) {
    later(() -> host.send(new ReplicationFrame(peer, reconciliationId, message).encode()));
  }

  final void later(Runnable effect) {
    outbox.add(effect);
  }

  /** Ends the reconciliation, and says so. */
  final void leave(String reason) {
    if (reconciliation != null) {
      send(new Leave(failure != null, reason));
    }
    part(reason);
  }

  final void part(String reason) {
    Reconciliation ended = reconciliation;
    reconciliation = null;
    whyApart = reason;
    absentPartner = null;
    if (ended != null) {
      try (ended) {
        parted(ended, reason);
      } catch (StoreFailedException e) {
        stop(String.valueOf(e.getMessage()));
      }
    }
  }

  private void guard(Runnable step) {
    if (failure != null) {
      return;
    }
    try {
      step.run();
    } catch (MalformedException e) {
      leave("the last meeting of the two copies broke off: " + e.getMessage());
    } catch (StoreFailedException e) {
      stop(String.valueOf(e.getMessage()));
    }
  }

  private void release() {
    host.publish(status());
    while (!outbox.isEmpty()) {
      outbox.remove().run();
    }
  }

  private Status status() {
    boolean paired = reconciliation != null && reconciliation.phase == Phase.OPEN;
    Status.Partner partner =
        reconciliation == null || reconciliation.phase == Phase.CALLING || conflict != null
            ? absentPartner
            : reconciliation.partner();
    return new Status(role, state(), readable, store.lastVersion(), paired, partner, reason());
  }

  private CopyState state() {
    if (failure != null) {
      return CopyState.STOPPED;
    }
    if (conflict != null) {
      return CopyState.CONFLICT;
    }
    if (serving) {
      return CopyState.SERVING;
    }
    return reconciliation == null || reconciliation.phase == Phase.CALLING
        ? CopyState.WAITING_FOR_PARTNER
        : CopyState.CATCHING_UP;
  }

  private String reason() {
    if (failure != null) {
      return failure;
    }
    if (conflict != null) {
      return conflict;
    }
    if (reconciliation == null || reconciliation.phase == Phase.CALLING) {
      return summary().isDamaged()
          ? "this copy was damaged, and will be rebuilt from the other; " + whyApart
          : whyApart;
    }
    return reconciliation.phase == Phase.OPEN ? "" : reconciliation.describe();
  }

  /**
   * Ends any reconciliation in favour of a new one, and keeps the explanation of a longer absence.
   */
  final Reconciliation convene(long id, Phase phase) {
    if (reconciliation != null && reconciliation.phase != Phase.CALLING) {
      leave("the two copies are meeting afresh");
    }
    reconciliation = new Reconciliation(id, phase, store);
    return reconciliation;
  }
}
