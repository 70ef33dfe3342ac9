package org.peerlog.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.peerlog.replication.Meeting.Phase;
import org.peerlog.replication.Message.Leave;
import org.peerlog.store.Entry;
import org.peerlog.store.Store;
import org.peerlog.store.StoreFailedException;
import org.peerlog.store.Write;
import org.peerlog.value.ByteReader;
import org.peerlog.value.MalformedException;

/**
 * One copy's side of the protocol. Its host calls it from one thread at a time: some events, then
 * {@link #flush}. This class holds what {@link Primary} and {@link Replica} have in common.
 *
 * <p>Invariant: a serving copy holds every write that was acknowledged or read. A copy that starts
 * can't know that of its disk, so it serves only once a meeting has matched both logs. From then on
 * no write is acknowledged without it, so it stays right however long it is alone.
 */
public abstract sealed class Replicator permits Primary, Replica {
  /** The meeting id of a frame that belongs to none. */
  static final long NO_MEETING = 0;

  static final String UNREACHABLE = "the other copy is out of reach";

  final Store store;
  final ReplicatorHost host;
  final ReplicationLimits limits;
  final Epochs epochs;
  @Nullable Meeting meeting;

  private final int peer;
  private final Role role;

  /** Frames and outcomes, held back until the status that they imply has been published. */
  private final Queue<Runnable> outbox = new ArrayDeque<>();

  private boolean serving;
  private long readable;
  private @Nullable String failure;
  private String whyApart = "waiting for the other copy, since this disk may be old or empty";
  private boolean partnerStopped;

  Replicator(int peer, Role role, Store store, ReplicatorHost host, ReplicationLimits limits) {
    this.peer = peer;
    this.role = role;
    this.store = store;
    this.host = host;
    this.limits = limits;
    this.epochs = new Epochs(store);
  }

  /** A copy that has just been opened, and is about to seek its partner. */
  public static Replicator start(
      int peer, Role role, Store store, ReplicatorHost host, ReplicationLimits limits) {
    Replicator copy = create(peer, role, store, host, limits);
    copy.restored();
    return copy;
  }

  private static Replicator create(
      int peer, Role role, Store store, ReplicatorHost host, ReplicationLimits limits) {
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
  public static int peerOf(byte[] frame) {
    return new ByteReader(frame).getInt();
  }

  /** Takes over after {@link #close}, when the directory names another partner or role. */
  public final Replicator successor(Role newRole) {
    Replicator next = create(peer, newRole, store, host, limits);
    next.serving = serving;
    next.readable = readable;
    next.whyApart = UNREACHABLE;
    next.failure = failure;
    next.restored();
    return next;
  }

  /**
   * A frame from the partner's node.
   *
   * @throws MalformedException if it can't be decoded; nothing has changed
   */
  public final void received(byte[] bytes) {
    Frame frame = Frame.decode(bytes);
    Message message = frame.message();
    if (failure != null) {
      if (message instanceof Message.Hello || message instanceof Message.Knock) {
        send(frame.meeting(), new Leave(true, failure));
      }
    } else if (message instanceof Leave(boolean stopped, String reason)) {
      if (frame.meeting() == (meeting == null ? NO_MEETING : meeting.id)) {
        part((stopped ? "the other copy has stopped: " : "the other copy left: ") + reason);
        partnerStopped = stopped;
      }
    } else {
      guard(() -> handle(frame.meeting(), message));
    }
  }

  /** Frames to or from the partner may have been lost. */
  public final void lost() {
    part(UNREACHABLE);
  }

  /** The partner's node may be in reach again. */
  public final void restored() {
    if (meeting == null || meeting.phase == Phase.CALLING) {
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
      String reason = role == Role.PRIMARY ? reason() : "this copy is not the primary";
      later(() -> receipt.failed(new UnavailableException(reason)));
    }
  }

  /**
   * May come just before {@link #flush}, so that the flushes of several copies share one sync.
   * Nothing gets out yet.
   *
   * @return whether that flush will be brief
   */
  public final boolean stage() {
    Meeting current = meeting;
    var isBrief = new boolean[1];
    if (current != null && current.phase == Phase.OPEN) {
      guard(
          () -> {
            List<Entry> entries = nextAppend(current);
            isBrief[0] = entries.isEmpty() || store.stage(entries);
          });
    }
    return isBrief[0];
  }

  /**
   * Syncs what the events so far have brought, and lets their effects out.
   *
   * @return whether there is more to do, even with no further event
   */
  public final boolean flush() {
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

  /** Ends the meeting and fails the writes under way. No event may follow. */
  public final void close(String reason) {
    leave(reason);
    release();
  }

  abstract void handle(long meetingId, Message message);

  abstract void seekPartner();

  abstract boolean isWaiting();

  abstract void waited();

  abstract boolean accept(Write write, Receipt receipt);

  /** What the next {@link #sync} will append, in a meeting that is open. */
  abstract List<Entry> nextAppend(Meeting current);

  abstract void sync();

  abstract boolean hasBacklog();

  /** A meeting has just ended. */
  abstract void parted(String reason);

  final Standing standing() {
    long firstEpoch = store.epochAt(Math.min(1, store.lastVersion()));
    return new Standing(serving, readable, epochs.opened(), firstEpoch, Position.endOf(store));
  }

  /** Everything up to this version is on both disks, in a meeting that both have opened. */
  final void serve(long version) {
    serving = true;
    readable = version;
    // Or a partner that has only missed the last few writes would stop serving, for a checkpoint.
    store.keepLogAfter(version);
  }

  final long readable() {
    return readable;
  }

  final void feed(Meeting current) {
    current.feed = new Feed(store, host, limits, current.partnersEnd);
    current.feed.pour(0, this::send);
  }

  /** The messages of a catch-up, which runs the same way in either direction. */
  final void catchUp(Meeting current, Message message) {
    switch (message) {
      case Message.Entries entries when current.isReceiving() ->
          current.intake.take(entries.entries());
      case Message.Piece piece when current.isReceiving() -> current.intake.take(piece);
      case Message.Install(long pieces) when current.isReceiving() ->
          current.intake.install(pieces, this::withdraw);
      case Message.Confirm(long taken, Position end) when current.feed != null -> {
        current.partnersEnd = end;
        current.feed.pour(taken, this::send);
      }
      default ->
          throw new MalformedException(message.getClass().getSimpleName() + " came out of turn");
    }
  }

  /** Stops serving, at once, because the store is about to be replaced. */
  private void withdraw() {
    serving = false;
    readable = 0;
    release();
  }

  final void send(Message message) {
    send(meeting == null ? NO_MEETING : meeting.id, message);
  }

  private void send(long meetingId, Message message) {
    later(() -> host.send(new Frame(peer, meetingId, message).encode()));
  }

  final void later(Runnable effect) {
    outbox.add(effect);
  }

  /** Ends the meeting, and says so. */
  final void leave(String reason) {
    if (meeting != null) {
      send(new Leave(failure != null, reason));
    }
    part(reason);
  }

  final void part(String reason) {
    Meeting ended = meeting;
    meeting = null;
    whyApart = reason;
    partnerStopped = false;
    if (ended != null) {
      parted(reason);
      try {
        ended.close();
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
    boolean paired = meeting != null && meeting.phase == Phase.OPEN;
    Status.Partner partner = meeting == null ? null : meeting.partner();
    if (partner == null && partnerStopped) {
      partner = new Status.Partner(State.STOPPED, 0);
    }
    return new Status(role, state(), readable, store.lastVersion(), paired, partner, reason());
  }

  private State state() {
    if (failure != null) {
      return State.STOPPED;
    }
    if (serving) {
      return State.SERVING;
    }
    return meeting == null || meeting.phase == Phase.CALLING
        ? State.WAITING_FOR_PARTNER
        : State.CATCHING_UP;
  }

  private String reason() {
    if (failure != null) {
      return failure;
    }
    if (meeting == null || meeting.phase == Phase.CALLING) {
      return whyApart;
    }
    return meeting.phase == Phase.OPEN ? "" : meeting.describe();
  }

  /** Ends any meeting in favour of a new one, and keeps the explanation of a longer absence. */
  final Meeting convene(long id, Phase phase) {
    if (meeting != null && meeting.phase != Phase.CALLING) {
      leave("the two copies are meeting afresh");
    }
    meeting = new Meeting(id, phase, store);
    return meeting;
  }
}
