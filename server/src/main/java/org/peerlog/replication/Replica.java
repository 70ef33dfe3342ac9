package org.peerlog.replication;

import java.util.List;
import org.peerlog.replication.Meeting.Phase;
import org.peerlog.replication.Message.Confirm;
import org.peerlog.store.Entry;
import org.peerlog.store.Store;
import org.peerlog.store.Write;
import org.peerlog.value.MalformedException;

/**
 * The copy that answers the primary's meetings and confirms its writes.
 *
 * <p>Invariant: an entry is synced and readable here before it is confirmed, so a query that is
 * sent after an acknowledgement sees the write at either copy.
 */
final class Replica extends Replicator {
  Replica(int peer, Store store, ReplicatorHost host, ReplicationLimits limits) {
    super(peer, Role.REPLICA, store, host, limits);
  }

  @Override
  void seekPartner() {
    send(new Message.Knock());
  }

  @Override
  void handle(long meetingId, Message message) {
    if (message instanceof Message.Hello hello) {
      welcome(meetingId, hello);
      return;
    }
    Meeting current = meeting;
    if (current == null || current.id != meetingId) {
      return;
    }
    switch (message) {
      case Message.Entries(List<Entry> entries) when current.phase == Phase.OPEN -> {
        for (Entry entry : entries) {
          if (entry.epoch() != current.epoch) {
            throw new MalformedException("a write came from another epoch");
          }
        }
        current.intake.take(entries);
      }
      case Message.Fetch(Position end) when current.isReceiving() -> {
        current.partnersEnd = end;
        feed(current);
      }
      case Message.Open open when current.phase == Phase.MATCHING -> open(current, open);
      default -> catchUp(current, message);
    }
  }

  /** The old meeting ends first, so none of its frames can change the log once it is described. */
  private void welcome(long meetingId, Message.Hello hello) {
    Meeting current = convene(meetingId, Phase.MATCHING);
    current.match(hello.standing(), epochs.promise(hello.highestEpoch(), host.random()));
    send(new Message.Welcome(standing(), hello.standing().end().isIn(store), current.epoch));
  }

  private void open(Meeting current, Message.Open open) {
    if (open.epoch() != current.epoch || !open.end().equals(Position.endOf(store))) {
      throw new MalformedException("the primary opened an epoch before the logs matched");
    }
    current.close();
    epochs.open(current.epoch);
    current.phase = Phase.OPEN;
    current.partnersEnd = open.end();
    serve(open.end().version());
    send(new Message.Opened());
  }

  @Override
  List<Entry> nextAppend(Meeting current) {
    return current.intake.unsynced();
  }

  @Override
  void sync() {
    Meeting current = meeting;
    Confirm confirm = current == null ? null : current.intake.sync();
    if (current == null || confirm == null) {
      return;
    }
    if (current.phase == Phase.OPEN) {
      current.partnersEnd = confirm.end();
      serve(confirm.end().version());
    }
    send(confirm);
  }

  /** A knock may be lost too, and only a probe is sure to show it. */
  @Override
  boolean isWaiting() {
    return meeting == null || meeting.phase != Phase.OPEN;
  }

  @Override
  void waited() {
    if (isWaiting()) {
      host.probe();
    }
  }

  @Override
  boolean accept(Write write, Receipt receipt) {
    return false;
  }

  @Override
  boolean hasBacklog() {
    return false;
  }

  @Override
  void parted(String reason) {
    // The primary holds all that waits on a meeting.
  }
}
