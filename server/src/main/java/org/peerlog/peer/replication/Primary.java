package org.peerlog.peer.replication;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.Reconciliation.Phase;
import org.peerlog.peer.replication.ReplicationMessage.Confirm;
import org.peerlog.peer.replication.ReplicationMessage.Welcome;

/**
 * The copy that calls reconciliations, decides which log is kept, and takes writes.
 *
 * <p>Invariant: an entry is synced here before it is sent, and readable here only once a replica
 * has confirmed it. It is acknowledged once a replica shows it too, by when both nodes have synced
 * their notes of it. Any doubt, such as a lost frame, ends that replica's reconciliation: the next
 * one sorts it out.
 *
 * <p>Of two replicas, either may have the only other copy of a write. So a primary that is not
 * whole compares its log with both before it opens an epoch, unless one is whole. Then the epoch is
 * opened with that one, which so learns that it may be skipped again. The other replica then joins
 * that epoch once it has been sent the whole log, while writes go on.
 */
final class Primary extends Replicator {
  /** How often the questions of a roll call are repeated while a write waits for it. */
  private static final int MOST_RETRIES_FOR_A_WRITE = 20;

  /**
   * For how many {@link ReplicationLimits#retryTicks} one replica may hold up a large write that
   * the other could take, unless its node is silent. It is long, since a replica that misses one
   * needs a whole checkpoint.
   */
  private static final int MOST_RETRIES_FOR_A_PART = 10;

  final CodeWriter codeWriter;

  private final Pipeline pipeline;
  private final WriteWindows windows;
  private final Forgetting forgetting;
  private final Losses losses;
  private final Retirement retirement = new Retirement(this);

  /** The reconciliations that are sent every write. */
  private final List<Reconciliation> following = new ArrayList<>(2);

  private HeldWrites held;
  private long epoch;

  /** Whether a replica has opened this epoch, so that writes may be logged. */
  private boolean hasShownInEpoch;

  /** The newest version that a replica has shown in this epoch. */
  private long acknowledged = -1;

  /** Whether the last meeting found the copies empty, though the peer is not new. */
  private boolean isEmptied;

  /** Whether two of the copies that are being matched had every write between them. */
  private boolean isVouchedFor;

  Primary(Text peer, Store store, ReplicatorHost host, ReplicationLimits limits) {
    super(peer, CopyRole.PRIMARY, store, host, limits);
    codeWriter = new CodeWriter(store, codes, host.ledger());
    pipeline = new Pipeline(store, limits, this::later, codeWriter, this::isToBeTried);
    held = new HeldWrites(limits);
    losses = new Losses(this);
    windows = new WriteWindows(host);
    forgetting = new Forgetting(store, memory, host, this::broadcast, this::later);
  }

  @Override
  void seek(Partner partner) {
    // Positive, so that it fits in a frame as an epoch, and never NO_RECONCILIATION.
    Reconciliation current = convene(partner, host.random() >>> 2 | 1, Phase.CALLING);
    send(current, new ReplicationMessage.Hello(summary(), memory.introduction()));
    partner.quietTicks = 0;
  }

  @Override
  void greeted(Partner partner, long reconciliationId, ReplicationMessage message) {
    if (message instanceof ReplicationMessage.Knock) {
      partner.hasSentOtherFacts = false;
      stamping.askAgain();
      seek(partner);
    }
  }

  @Override
  void handle(Reconciliation current, ReplicationMessage message) {
    current.partner.quietTicks = 0;
    switch (message) {
      case Welcome welcome when current.phase == Phase.CALLING -> welcomed(current, welcome);
      case ReplicationMessage.Restored _ -> current.isPartnerRestored = true;
      case ReplicationMessage.Stamped _ -> current.isPartnerStamped = true;
      case ReplicationMessage.Adopted _ when current.phase == Phase.ADOPTING -> open(current);
      case ReplicationMessage.Opened _ when current.phase == Phase.OPENING -> {
        current.phase = Phase.OPEN;
        current.partner.failedReconciliations = 0;
        showIfNew(current.partnersEnd().version());
      }
      case ReplicationMessage.Shown(long version) when current.phase == Phase.OPEN ->
          shown(current, version);
      case ReplicationMessage.PartTaken(long index) when current.phase == Phase.OPEN -> {
        current.backlog.partTaken(index);
        windows.partTaken(current.partner.node);
        countTakenParts();
      }
      // Of the last frames of its catch-up, which the opening did not wait for.
      case Confirm _ when current.phase == Phase.OPENING && hasThreeCopies -> {}
      case Confirm confirm when current.phase == Phase.OPEN -> confirmed(current, confirm.end());
      case ReplicationMessage.Forget(Forgotten order) when current.phase != Phase.CALLING ->
          forgetting.confirmed(order);
      default -> handleCommon(current, message);
    }
  }

  private void welcomed(Reconciliation current, Welcome welcome) {
    LogSummary theirs = welcome.summary();
    meet(current, theirs, welcome.introduction());
    if (theirs.end().isIn(store) && !theirs.lacksKnown() && !theirs.known().isReachedBy(store)) {
      // Or the code of a write that this copy still has would pass for proof that it lost one.
      throw new MalformedException("the replica claims a place that its own log can't have");
    }
    current.partnersOrder = welcome.forgotten();
    current.unjudged = welcome;
    compareLogs();
  }

  /** The longest log first, so that the other is compared with the one that is kept. */
  private void compareLogs() {
    List<Reconciliation> due = reconciliations(each -> each.unjudged != null);
    due.sort(
        Comparator.<Reconciliation, Boolean>comparing(
                each -> new RebuildCheck(this, each).hasFailed())
            .thenComparingLong(each -> -each.partnersEnd().version()));
    for (Reconciliation current : due) {
      // A checkpoint would undo the parts.
      if (hasMetEnough()
          && !pipeline.isAmidParts()
          && !any(Reconciliation::isReceiving)
          && current.isOn()) {
        guard(current.partner, () -> compareLogs(current));
      }
    }
  }

  private boolean hasMetEnough() {
    return isWhole()
        || hasMetWholeReplicaOfTwo()
        || (partnersLogs().size() == partners.size()
            && (!host.awaitsWitnesses() || isAnyCopyServing()));
  }

  /** Only this node can have made it whole, and then has a note to hold its log against. */
  private boolean hasMetWholeReplicaOfTwo() {
    Reached noted = memory.reached();
    return hasThreeCopies
        && noted.isKnown()
        && noted.placedAtMillis() == host.assignment().moves().placedAtMillis()
        && any(each -> each.isPartnerStamped);
  }

  @Override
  public void soundReplicas(Runnable onceAllHaveAnswered) {
    retirement.sound(onceAllHaveAnswered);
  }

  @Override
  public void retire() {
    retirement.handOver();
  }

  private void compareLogs(Reconciliation current) {
    isVouchedFor |= LogChoice.areTwoWholeTogether(this);

    var check = new RebuildCheck(this, current);
    LogChoice choice =
        LogChoice.of(this, requireNonNull(current.unjudged), check, !pipeline.isEmpty());
    current.unjudged = null;
    isEmptied = choice == LogChoice.EMPTIED;
    if (choice != LogChoice.SEND && !current.ownEndAtStart.equals(Position.endOf(store))) {
      // The replica has judged an earlier log than this, which must stand still for the next try.
      List.copyOf(following).forEach(other -> leave(other.partner, "the logs are being compared"));
      seek(current.partner);
      return;
    }
    switch (choice) {
      case SEND -> catchUp.feed(current);
      case FETCH -> fetch(current, check);
      case UNPROVEN -> leave(current.partner, check.describeRefusal());
      case EMPTIED, CONFLICT -> {
        send(current, new ReplicationMessage.Conflict());
        enterConflict(current);
      }
    }
  }

  private void fetch(Reconciliation current, RebuildCheck check) {
    for (Reconciliation other : reconciliations(each -> each != current && each.unjudged == null)) {
      leave(other.partner, "the primary is catching up from the other replica");
    }
    readers.saveLossAtStart();
    catchUp.expect(current.partnersLog);
    current.takesLog = true;
    catchUp.offerToResume(current);
    send(current, new ReplicationMessage.Fetch(check.begin()));
  }

  private void confirmed(Reconciliation current, Position end) {
    if (end.version() < current.partnersEnd().version() || !end.isIn(store)) {
      throw new MalformedException("the replica confirmed " + end + ", which was not sent");
    }
    current.reached(end);
    current.backlog.confirmed(end.version());
    windows.confirmed(current.partner.node, end.version());
    showIfNew(end.version());
    if (following.size() > 1) {
      Reconciliation other = following.get(1 - following.indexOf(current));
      if (other.backlog.bytes() - current.backlog.bytes() > limits.unconfirmedBytes()) {
        leave(other.partner, "the replica has fallen too far behind, and will catch up");
      }
    }
  }

  private void showIfNew(long version) {
    if (version > readable() || !hasShownInEpoch) {
      if (!hasShownInEpoch) {
        codeWriter.beginEpoch();
      }
      hasShownInEpoch = true;
      secure(version);
      codeWriter.secured(version);
      readers.sendReaders(this::broadcast);
      serve(version);
      broadcast(new ReplicationMessage.Show(version));
    }
  }

  private void shown(Reconciliation current, long version) {
    if (version < current.shown || version > readable()) {
      throw new MalformedException("the replica shows version " + version + ", unasked");
    }
    current.shown = version;
    retirement.heardFrom(current);
    // A replica that lacks entries which the log has dropped needs a whole checkpoint.
    long needed = version;
    for (Partner partner : partners) {
      if (partner.met() instanceof Reconciliation met) {
        needed = Math.min(needed, met.needsLogAfter());
      }
    }
    store.keepLogAfter(needed);
    if (version > acknowledged) {
      acknowledged = version;
      store.noteServed(version);
      pipeline.settle(version);
      held.resume(version, store, pipeline, this::later);
    }
  }

  /** Facts must not wait for the slower of two replicas, of which one with room will do. */
  private boolean isToBeTried(Write write) {
    return (write instanceof Write.Rules || following.size() == 1)
        && following.stream()
            .allMatch(
                each ->
                    host.wireVersion(each.partner.node) >= ReplicationMessage.FIRST_WITH_TRIALS);
  }

  private void countTakenParts() {
    following.stream()
        .mapToInt(each -> each.backlog.parts())
        .max()
        .ifPresent(pipeline::partsUnconfirmed);
  }

  private void broadcast(ReplicationMessage message) {
    windows.sent(message);
    for (Reconciliation each : following) {
      each.backlog.sent(message);
      send(each, message);
    }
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
        seekPartners();
      } else {
        later(() -> receipt.failed(new ConflictException(StatusReport.BOTH_EMPTY, 0)));
      }
      return true;
    }
    if (!isInEpoch() || !held.isEmpty()) {
      return held.isAmidMove() && held.add(write, receipt);
    }
    pipeline.add(write, receipt);
    return true;
  }

  @Override
  void expectMove(Partner partner) {
    if (partner.isPaired()) {
      held.beginMove();
    }
  }

  /** It is no use to hold them for replicas that are all new, and have yet to be filled. */
  @Override
  void succeed(Replicator last) {
    if (last instanceof Primary former) {
      codeWriter.succeed(former.codeWriter);
    }
    if (last instanceof Primary former
        && former.partners.stream().anyMatch(each -> host.assignment().isOtherCopy(each.node))) {
      held = former.held;
    } else {
      super.succeed(last);
    }
  }

  @Override
  void abandonHeldWrites(String reason, Executor outbox) {
    held.abandon(reason, outbox);
  }

  @Override
  void ticked() {
    if (held.tick()) {
      held.abandon(whyNoWrites(), this::later);
    }
  }

  @Override
  boolean isWaiting() {
    return held.isAmidMove() || super.isWaiting();
  }

  /** A write waits for an epoch only if it is the decision to begin afresh. */
  boolean isBeginningAfresh() {
    return !isInEpoch() && !pipeline.isEmpty();
  }

  private boolean isInEpoch() {
    return !following.isEmpty() || any(each -> each.phase == Phase.ADOPTING);
  }

  @Override
  boolean acceptOrderToForget(long before, Receipt receipt) {
    if (hasStopped() || before > acknowledged || forgetting.waiting() >= limits.queuedWrites()) {
      return false;
    }
    guard(() -> forgetting.order(before, receipt));
    return true;
  }

  @Override
  void callRoll() {
    if (isWhole()) {
      var _ = stamping.advanceServing(partnersLogs());
    } else if (hasMetEnough() && !isInEpoch() && !isStampedByReplica()) {
      LogSummary mine = summary();
      boolean needsNoLogs =
          isVouchedFor
              || isBeginningAfresh()
              || partnersLogs().stream().allMatch(mine::isEmptiedTogetherWith);

      stamping.advanceMatching(partnersLogs(), any(each -> each.showsLostPlacement), needsNoLogs);
    } else {
      stamping.stop();
    }
  }

  private boolean isStampedByReplica() {
    return hasThreeCopies ? hasMetWholeReplicaOfTwo() : any(each -> each.isPartnerStamped);
  }

  @Override
  void sync() {
    if (following.size() < partners.size()) {
      matchLogs();
    }
    if (canCommit()) {
      readers.keepReadersVersions();
      pipeline.commitNext(epoch, this::replicate);
      pipeline.settle(acknowledged);
    }
  }

  @Override
  void afterSending() {
    if (canChangeKey()) {
      codeWriter.advanceKeyChange();
    }
  }

  private void replicate(ReplicationMessage write) {
    broadcast(write);
    for (Partner partner : partners) {
      if (partner.met() instanceof Reconciliation met && met.feed instanceof CatchUpSender feed) {
        guard(partner, () -> feed.keep(write));
      }
    }
  }

  private void matchLogs() {
    for (Reconciliation current : reconciliations(Reconciliation::isReceiving)) {
      guard(current.partner, () -> syncFetched(current));
    }
    if (any(each -> each.unjudged != null)) {
      compareLogs();
      partners.forEach(catchUp::pour);
    }
    List<Reconciliation> matching =
        reconciliations(each -> each.phase == Phase.MATCHING && each.unjudged == null);
    // One whose log was fetched can't be sent what is written meanwhile, so it goes first.
    matching.sort(Comparator.comparing(each -> each.feed != null));
    for (Reconciliation current : matching) {
      guard(current.partner, () -> openOrJoin(current));
    }
  }

  private void syncFetched(Reconciliation current) {
    Confirm confirm = current.catchUpReceiver.sync();
    current.takesLog = !Position.endOf(store).equals(current.partnersEnd());
    if (confirm != null) {
      send(current, confirm);
    }
  }

  private void openOrJoin(Reconciliation current) {
    if (!isInEpoch()) {
      openIfMatched(current);
    } else if (!hasShownInEpoch || pipeline.isAmidParts()) {
      return;
    } else if (current.feed == null
        ? current.partnersEnd().equals(Position.endOf(store))
        : current.feed.hasSentAll()) {
      if (!givesWayTo(current)) {
        join(current);
      }
    } else if (current.feed == null) {
      seek(current.partner);
    }
  }

  private void openIfMatched(Reconciliation current) {
    Position end = Position.endOf(store);
    if (!hasMetEnough()
        || any(each -> each.isReceiving() || each.unjudged != null)
        || (!isWhole() && !current.partnersLog.isWhole() && any(each -> each.partnersLog.isWhole()))
        || !end.equals(current.partnersEnd())
        || (isWhole() && givesWayTo(current))
        || awaitsRollCall(current)) {
      return;
    }
    store.abandonPrepared();
    if (losses.skipIfDue()) {
      reconciliations(_ -> true).forEach(this::catchUpAgain);
      partners.forEach(catchUp::pour);
      return;
    }
    current.close();
    // Before the new stamp, which ends the reason to believe an order of another primary's.
    var orders = new ArrayList<>(stamping.ordersToForget());
    reconciliations(_ -> true).forEach(each -> orders.add(each.partnersOrder));
    orders.add(memory.lastOrderToForget());
    forgetting.match(orders, LogChoice.mustBelieve(this));
    forgetting.tell(to(current));
    if (end.version() > Math.max(summary().reached(), current.partnersLog.reached())) {
      current.phase = Phase.ADOPTING;
      send(current, new ReplicationMessage.Adopt(end));
    } else {
      open(current);
    }
  }

  /** A new meeting would fail the write that waits to begin afresh. */
  private void catchUpAgain(Reconciliation current) {
    if (isBeginningAfresh()) {
      current.close();
      catchUp.feed(current);
    } else {
      seek(current.partner);
    }
  }

  /** Once the logs match. */
  private boolean awaitsRollCall(Reconciliation current) {
    callRoll();
    String wait = isStampedByReplica() ? null : stamping.describeWait(partnersLogs());
    return waitsFor(
        current, wait == null && !isWhole() ? losses.describe(reconciliations(_ -> true)) : wait);
  }

  /**
   * Stops serving if that replica's node remembers a lost write. Its host gains nothing by a lie,
   * since it could as well claim another history.
   */
  private boolean givesWayTo(Reconciliation current) {
    boolean isLost = losses.describe(List.of(current)) != null;
    if (isLost) {
      doubtOwnDisk();
    }
    return isLost;
  }

  boolean isAnyCopyServing() {
    return isServing() || isVouchedFor || any(each -> each.partnersLog.isWhole());
  }

  /** The replica is told why, so that either copy's status can say. */
  private boolean waitsFor(Reconciliation current, @Nullable String wait) {
    String reason = wait == null ? "" : wait;
    if (!reason.equals(current.waitsFor)) {
      current.waitsFor = reason;
      send(current, new ReplicationMessage.Waiting(reason));
    }
    return wait != null;
  }

  private void open(Reconciliation current) {
    openEpoch(current);
    epoch = current.id;
    losses.epochOpened();
    follow(current);
  }

  /** The replica takes its frames in order, so it will have this log when it comes to these. */
  private void join(Reconciliation current) {
    current.close();
    current.waitsFor = "";
    current.reached(Position.endOf(store));
    readers.sendReaders(this::broadcast);
    forgetting.tell(to(current));
    follow(current);
    send(current, new ReplicationMessage.Show(readable()));
  }

  private void follow(Reconciliation current) {
    current.phase = Phase.OPENING;
    following.add(current);
    readers.sendKeptVersions(current);
    send(current, new ReplicationMessage.Open(Position.endOf(store)));
  }

  @Override
  boolean mayBeAmidParts() {
    return hasShownInEpoch;
  }

  @Override
  boolean hasBacklog() {
    return canCommit() || canChangeKey();
  }

  private boolean canChangeKey() {
    return codeWriter.isChangingKey() && !pipeline.isAmidParts();
  }

  private boolean canCommit() {
    return hasShownInEpoch && pipeline.canCommit(large -> windows.tryTake(large, following));
  }

  @Override
  boolean isWaitingFor(Partner partner) {
    return !(partner.reconciliation instanceof Reconciliation current)
        || current.shown < readable()
        || !pipeline.isEmpty()
        || forgetting.waiting() > 0;
  }

  /** Links report a dead or paused node. Patience is for a live one whose disk hangs. */
  @Override
  void waited(Partner partner) {
    if (!isWaitingFor(partner)) {
      partner.quietTicks = 0;
      return;
    }
    int quietTicks = ++partner.quietTicks;
    int doublings = Math.min(partner.failedReconciliations, MOST_DOUBLINGS);
    if (!(partner.reconciliation instanceof Reconciliation current)) {
      if (quietTicks >= limits.retryTicks() << doublings) {
        seek(partner);
      }
    } else if (isHeldUp(current) && !pipeline.isEmpty() && !isInEpoch()) {
      // The decision to begin afresh must not take effect long after its owner has given up.
      if (quietTicks >= MOST_RETRIES_FOR_A_WRITE * limits.retryTicks()) {
        leave(partner, current.waitsFor.isEmpty() ? UNREACHABLE : current.waitsFor);
      }
    } else if (isHeldUp(current)) {
      partner.quietTicks = 0; // The replica owes nothing.
      host.probe(partner.node);
    } else if ((quietTicks >= limits.patienceTicks() << doublings && !pipeline.awaitsRules())
        || holdsUpParts(current)) {
      leave(partner, "the replica's node is up, but the replica does not respond");
    } else {
      host.probe(partner.node);
    }
  }

  /** By the roll call, or by the other replica. */
  private static boolean isHeldUp(Reconciliation current) {
    return !current.waitsFor.isEmpty() || current.unjudged != null;
  }

  private boolean holdsUpParts(Reconciliation current) {
    int retries = current.partner.isSuspected ? 1 : MOST_RETRIES_FOR_A_PART;
    return current.partner.quietTicks >= retries * limits.retryTicks()
        && (current.backlog.parts() > 0 || windows.awaitsRoomTo(current.partner.node))
        && any(other -> other.phase == Phase.OPEN && other.backlog.parts() == 0);
  }

  @Override
  void parted(Reconciliation ended, String reason) {
    ended.partner.quietTicks = 0;
    ended.partner.failedReconciliations++;
    isVouchedFor = false;
    following.remove(ended);
    windows.close(ended.partner.node);
    if (isInEpoch()) {
      countTakenParts();
    } else {
      hasShownInEpoch = false;
      codeWriter.endEpoch();
      acknowledged = -1;
      if (held.isAmidMove() && !hasStopped()) {
        pipeline.suspend(held);
      }
      pipeline.abandon(reason);
      forgetting.abandon(reason);
    }
  }

  /** Of those in which the replica has described its log. */
  List<Reconciliation> reconciliations(Predicate<Reconciliation> isWanted) {
    List<Reconciliation> found = new ArrayList<>(partners.size());
    for (Partner partner : partners) {
      if (partner.met() instanceof Reconciliation met && isWanted.test(met)) {
        found.add(met);
      }
    }
    return found;
  }

  boolean any(Predicate<Reconciliation> isWanted) {
    return !reconciliations(isWanted).isEmpty();
  }
}
