package org.peerlog.replication;

import java.util.List;
import org.peerlog.replication.Meeting.Phase;
import org.peerlog.replication.Message.Confirm;
import org.peerlog.replication.Message.Welcome;
import org.peerlog.store.Entry;
import org.peerlog.store.Store;
import org.peerlog.store.Write;
import org.peerlog.value.MalformedException;

/**
 * The copy that calls meetings, decides which log is kept, and takes writes.
 *
 * <p>Invariant: an entry is synced here before it is sent, and readable here only once the replica
 * has confirmed it. Any doubt, such as a lost frame, ends the meeting: the next one sorts it out.
 */
final class Primary extends Replicator {
  private static final int MOST_DOUBLINGS = 5;

  private final Pipeline pipeline;

  /** Since the partner was last heard, or the last meeting ended. */
  private int quietTicks;

  private int failedMeetings;

  Primary(int peer, Store store, ReplicatorHost host, ReplicationLimits limits) {
    super(peer, Role.PRIMARY, store, host, limits);
    pipeline = new Pipeline(store, limits, this::later);
  }

  @Override
  void seekPartner() {
    convene(host.random() | 1, Phase.CALLING);
    send(new Message.Hello(standing(), epochs.highest()));
    quietTicks = 0;
  }

  @Override
  void handle(long meetingId, Message message) {
    if (message instanceof Message.Knock) {
      seekPartner();
      return;
    }
    Meeting current = meeting;
    if (current == null || current.id != meetingId) {
      return;
    }
    quietTicks = 0;
    switch (message) {
      case Welcome welcome when current.phase == Phase.CALLING -> compareLogs(current, welcome);
      case Message.Opened _ when current.phase == Phase.OPENING -> {
        current.phase = Phase.OPEN;
        failedMeetings = 0;
        serve(store.lastVersion());
      }
      case Confirm confirm when current.phase == Phase.OPEN -> confirmed(current, confirm.end());
      default -> catchUp(current, message);
    }
  }

  /** A log that extends the other is kept whole: its extra writes may have been acknowledged. */
  private void compareLogs(Meeting current, Welcome welcome) {
    Standing mine = standing();
    Standing theirs = welcome.standing();
    if (welcome.epoch() <= epochs.highest()) {
      throw new MalformedException("the replica offered an epoch that has been used");
    }
    current.match(theirs, welcome.epoch());
    if (theirs.end().isIn(store)) {
      feed(current);
    } else if (welcome.holdsYours()) {
      send(new Message.Fetch(mine.end()));
    } else if (mine.usurps(theirs) || theirs.usurps(mine)) {
      leave(
          "the two copies hold unrelated histories, and neither has been changed;"
              + " move away the folder of the one that is wrong");
    } else if (mine.prevailsOver(theirs)) {
      feed(current);
    } else {
      send(new Message.Fetch(mine.end()));
    }
  }

  private void confirmed(Meeting current, Position end) {
    if (end.version() < readable() || !end.isIn(store)) {
      throw new MalformedException("the replica confirmed " + end + ", which was not sent");
    }
    current.partnersEnd = end;
    serve(end.version());
    pipeline.settle(end.version());
  }

  /** The replica is seen to serve a moment before its word arrives, so writes wait out that gap. */
  @Override
  boolean accept(Write write, Receipt receipt) {
    if (meeting == null || (meeting.phase != Phase.OPEN && meeting.phase != Phase.OPENING)) {
      return false;
    }
    if (pipeline.isEmpty()) {
      quietTicks = 0;
    }
    pipeline.add(write, receipt);
    return true;
  }

  @Override
  List<Entry> nextAppend(Meeting current) {
    return pipeline.canCommit() ? pipeline.nextGroup(current.epoch) : List.of();
  }

  @Override
  void sync() {
    Meeting current = meeting;
    if (current != null && current.phase == Phase.MATCHING) {
      openIfMatched(current);
    } else if (current != null && hasBacklog()) {
      List<Entry> group = pipeline.commitGroup(current.epoch);
      if (!group.isEmpty()) {
        send(new Message.Entries(group));
      }
      pipeline.settle(readable());
    }
  }

  private void openIfMatched(Meeting current) {
    Confirm confirm = current.intake.sync();
    Position end = Position.endOf(store);
    if (end.equals(current.partnersEnd)) {
      current.close();
      store.abandonPrepared();
      epochs.open(current.epoch);
      current.phase = Phase.OPENING;
      send(new Message.Open(current.epoch, end));
    } else if (confirm != null) {
      send(confirm);
    }
  }

  @Override
  boolean hasBacklog() {
    return meeting != null && meeting.phase == Phase.OPEN && pipeline.canCommit();
  }

  @Override
  boolean isWaiting() {
    return meeting == null || meeting.phase != Phase.OPEN || !pipeline.isEmpty();
  }

  /** Links report a dead or paused node. Patience is for a live one whose disk hangs. */
  @Override
  void waited() {
    if (!isWaiting()) {
      return;
    }
    quietTicks++;
    int doublings = Math.min(failedMeetings, MOST_DOUBLINGS);
    if (meeting == null) {
      if (quietTicks >= limits.retryTicks() << doublings) {
        seekPartner();
      }
    } else if (quietTicks >= limits.patienceTicks() << doublings && !pipeline.awaitsRules()) {
      leave("the replica's node is up, but the replica does not respond");
    } else {
      host.probe();
    }
  }

  @Override
  void parted(String reason) {
    pipeline.abandon(reason);
    quietTicks = 0;
    failedMeetings++;
  }
}
