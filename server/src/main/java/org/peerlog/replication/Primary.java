package org.peerlog.replication;

import org.peerlog.replication.Reconciliation.Phase;
import org.peerlog.replication.ReplicationMessage.Confirm;
import org.peerlog.replication.ReplicationMessage.Welcome;
import org.peerlog.store.ConflictException;
import org.peerlog.store.Entry;
import org.peerlog.store.Forgotten;
import org.peerlog.store.Store;
import org.peerlog.store.Write;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Text;

/**
 * The copy that calls reconciliations, decides which log is kept, and takes writes.
 *
 * <p>Invariant: an entry is synced here before it is sent, and readable here only once the replica
 * has confirmed it. It is acknowledged once the replica shows it too. Any doubt, such as a lost
 * frame, ends the reconciliation: the next one sorts it out.
 */
final class Primary extends Replicator {
  /** How often the questions of a roll call are repeated while a write waits for it. */
  private static final int MOST_RETRIES_FOR_A_WRITE = 20;

  private final Pipeline pipeline;
  private final Forgetting forgetting;

  /** Since the partner was last heard, or the last reconciliation ended. */
  private int quietTicks;

  private int failedReconciliations;

  /** Whether the last meeting found both copies empty, though the peer is not new. */
  private boolean isEmptied;

  Primary(Text peer, Store store, ReplicatorHost host, ReplicationLimits limits) {
    super(peer, CopyRole.PRIMARY, store, host, limits);
    pipeline = new Pipeline(store, limits, this::later, this::addMac);
    forgetting = new Forgetting(store, host, this::send, this::later);
  }

  @Override
  void seekPartner() {
    // Positive, so that it fits in a frame as an epoch, and never NO_RECONCILIATION.
    convene(host.random() >>> 2 | 1, Phase.CALLING);
    send(new ReplicationMessage.Hello(summary(), introduction()));
    quietTicks = 0;
  }

  @Override
  void handle(long reconciliationId, ReplicationMessage message) {
    if (message instanceof ReplicationMessage.Knock) {
      seekPartner();
      return;
    }
    Reconciliation current = reconciliation;
    if (current == null || current.id != reconciliationId) {
      return;
    }
    quietTicks = 0;
    switch (message) {
      case Welcome welcome when current.phase == Phase.CALLING -> compareLogs(current, welcome);
      case ReplicationMessage.Stamped _ -> current.isPartnerStamped = true;
      case ReplicationMessage.Adopted _ when current.phase == Phase.ADOPTING -> open(current);
      case ReplicationMessage.Opened _ when current.phase == Phase.OPENING -> {
        current.phase = Phase.OPEN;
        failedReconciliations = 0;
        show(store.lastVersion());
      }
      case ReplicationMessage.Shown(long version) when current.phase == Phase.OPEN ->
          shown(current, version);
      case ReplicationMessage.PartTaken(long index) when current.phase == Phase.OPEN ->
          pipeline.partTaken(index);
      case Confirm confirm when current.phase == Phase.OPEN -> confirmed(current, confirm.end());
      case ReplicationMessage.Forget(Forgotten order) when current.phase != Phase.CALLING ->
          forgetting.confirmed(order);
      default -> catchUp(current, message);
    }
  }

  /**
   * A log that extends the other is kept whole: its extra writes may have been acknowledged. Of two
   * logs that have forked, one is given up only if no client can have seen what it alone holds.
   */
  private void compareLogs(Reconciliation current, Welcome welcome) {
    LogSummary theirs = welcome.summary();
    meet(current, theirs, welcome.introduction());
    current.partnersOrder = welcome.forgotten();
    if (theirs.end().isIn(store) && !theirs.lacksKnown() && !theirs.known().isIn(store)) {
      // Or the code of a write that this copy still has would pass for proof that it lost one.
      throw new MalformedException("the replica claims a place that its own log can't have");
    }
    LogSummary mine = summary();
    boolean isShort = mine.isShortTogetherWith(theirs);
    // A write waits here only if it is the owner's decision to begin afresh.
    isEmptied = mine.isEmptiedTogetherWith(theirs) && !isShort && pipeline.isEmpty();
    boolean mineWillDo = epochs.covers(theirs) && !mine.lacksKnown();
    boolean theirsWillDo = welcome.holdsYours() && !theirs.lacksKnown();
    if (isShort || isEmptied) {
      send(new ReplicationMessage.Conflict());
      enterConflict(current);
    } else if (mineWillDo && theirs.end().isIn(store)) {
      feed(current);
    } else if (theirsWillDo && mayTake(theirs)) {
      expect(theirs);
      send(new ReplicationMessage.Fetch(Position.endOf(store)));
    } else if (mineWillDo) {
      feed(current);
    } else if (theirsWillDo) {
      leave(
          ("the replica claims versions up to %d, with no proof that this node wrote them, and this"
                  + " copy is at version %d. Neither has been changed. Keep both folders, and see"
                  + " the runbook")
              .formatted(theirs.end().version(), store.lastVersion()));
    } else {
      send(new ReplicationMessage.Conflict());
      enterConflict(current);
    }
  }

  /**
   * Whether to let the replica's log replace or extend this one. The replica's host must not be
   * able to write, so it has to show that this disk has really gone back in time, by naming a later
   * version with this node's own code. A copy that has not yet written as the primary, such as an
   * empty one, has no such means, and must believe its partner. A copy that knows itself that it
   * has lost entries, or that the peer has had another primary, needs no proof of that.
   */
  private boolean mayTake(LogSummary theirs) {
    LogSummary mine = summary();
    return mine.isDamaged()
        || !isOwnWork(mine)
        || mayLackAnotherPrimarysWrites()
        || (isOwnWork(theirs) && theirs.end().version() > Math.max(mine.adopted(), readable()));
  }

  private boolean isOwnWork(LogSummary log) {
    return log.end().version() > 0 && log.mac() == host.mac(log.end().version(), log.end().epoch());
  }

  private Entry addMac(Entry entry) {
    return entry.withMac(host.mac(entry.version(), entry.epoch()));
  }

  private void confirmed(Reconciliation current, Position end) {
    if (end.version() < readable() || !end.isIn(store)) {
      throw new MalformedException("the replica confirmed " + end + ", which was not sent");
    }
    current.partnersEnd = end;
    show(end.version());
  }

  private void show(long version) {
    secure(version);
    sendReaders();
    serve(version);
    send(new ReplicationMessage.Show(version));
  }

  private void shown(Reconciliation current, long version) {
    if (version < current.shown || version > readable()) {
      throw new MalformedException("the replica shows version " + version + ", unasked");
    }
    current.shown = version;
    servedByBoth(version);
    pipeline.settle(version);
  }

  /**
   * Writes wait out the last steps of a meeting. An emptied peer takes only rules that say to begin
   * afresh, since it would then give complete answers with none of its facts.
   */
  @Override
  boolean accept(Write write, Receipt receipt) {
    if (hasStopped()) {
      return false;
    }
    if (isEmptied && write instanceof Write.Rules rules) {
      if (rules.afresh()) {
        pipeline.add(write, receipt);
        restored();
      } else {
        later(() -> receipt.failed(new ConflictException(BOTH_EMPTY, 0)));
      }
      return true;
    }
    if (reconciliation == null
        || reconciliation.phase == Phase.CALLING
        || reconciliation.phase == Phase.MATCHING) {
      return false;
    }
    if (pipeline.isEmpty()) {
      quietTicks = 0;
    }
    pipeline.add(write, receipt);
    return true;
  }

  @Override
  boolean acceptOrderToForget(long before, Receipt receipt) {
    if (hasStopped()
        || reconciliation == null
        || before > reconciliation.shown
        || forgetting.waiting() >= limits.queuedWrites()) {
      return false;
    }
    if (!isWaiting()) {
      quietTicks = 0;
    }
    guard(() -> forgetting.order(before, receipt));
    return true;
  }

  @Override
  void sync() {
    Reconciliation current = reconciliation;
    if (current != null && current.phase == Phase.MATCHING) {
      openIfMatched(current);
    } else if (current != null && hasBacklog()) {
      keepReadersVersions();
      pipeline.commitNext(current.id, this::send);
      pipeline.settle(current.shown);
    }
  }

  private void openIfMatched(Reconciliation current) {
    Confirm confirm = current.catchUpReceiver.sync();
    Position end = Position.endOf(store);
    if (end.equals(current.partnersEnd) && !awaitsRollCall(current)) {
      current.close();
      store.abandonPrepared();
      // Before the new stamp, which ends the reason to believe an order of another primary's.
      forgetting.match(
          current.partnersOrder,
          stamping.forgottenBefore(),
          !isOwnWork(summary()) || mayLackAnotherPrimarysWrites());
      if (end.version() > Math.max(summary().reached(), current.partnersLog.reached())) {
        current.phase = Phase.ADOPTING;
        send(new ReplicationMessage.Adopt(end));
      } else {
        open(current);
      }
    } else if (confirm != null) {
      send(confirm);
    }
  }

  /** Once the logs match. The replica is told why, so that either copy's status can say. */
  private boolean awaitsRollCall(Reconciliation current) {
    callRoll();
    String wait = current.isPartnerStamped ? null : stamping.describeWait(current.partnersLog);
    String reason = wait == null ? "" : wait;
    if (!reason.equals(current.waitsFor)) {
      current.waitsFor = reason;
      send(new ReplicationMessage.Waiting(reason));
    }
    return wait != null;
  }

  private void open(Reconciliation current) {
    epochs.open(current.partnersLog.ends(), stamping.present());
    current.phase = Phase.OPENING;
    sendKeptVersions();
    send(new ReplicationMessage.Open(Position.endOf(store)));
  }

  @Override
  boolean hasBacklog() {
    return reconciliation != null && reconciliation.phase == Phase.OPEN && pipeline.canCommit();
  }

  @Override
  boolean isWaiting() {
    return reconciliation == null
        || !reconciliation.isPaired()
        || !pipeline.isEmpty()
        || forgetting.waiting() > 0;
  }

  /** Links report a dead or paused node. Patience is for a live one whose disk hangs. */
  @Override
  void waited() {
    if (!isWaiting()) {
      return;
    }
    quietTicks++;
    int doublings = Math.min(failedReconciliations, MOST_DOUBLINGS);
    if (reconciliation == null) {
      if (quietTicks >= limits.retryTicks() << doublings) {
        seekPartner();
      }
    } else if (!reconciliation.waitsFor.isEmpty() && !pipeline.isEmpty()) {
      // The decision to begin afresh must not take effect long after its owner has given up.
      if (quietTicks >= MOST_RETRIES_FOR_A_WRITE * limits.retryTicks()) {
        leave(reconciliation.waitsFor);
      }
    } else if (!reconciliation.waitsFor.isEmpty()) {
      quietTicks = 0; // The replica owes nothing.
      host.probe();
    } else if (quietTicks >= limits.patienceTicks() << doublings && !pipeline.awaitsRules()) {
      leave("the replica's node is up, but the replica does not respond");
    } else {
      host.probe();
    }
  }

  @Override
  void parted(Reconciliation ended, String reason) {
    pipeline.abandon(reason);
    forgetting.abandon(reason);
    quietTicks = 0;
    failedReconciliations++;
  }
}
