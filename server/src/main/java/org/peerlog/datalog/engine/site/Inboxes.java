package org.peerlog.datalog.engine.site;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.table.Inbox;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * A site's inboxes, by the numbers that its return addresses carry. The work on a reply is put down
 * to the peer that made the call.
 */
final class Inboxes {
  private final List<Inbox> inboxes = new ArrayList<>();
  private final List<Agenda.Share> inboxOwners = new ArrayList<>();
  private final Agenda agenda;
  private final long firstInbox;

  Inboxes(long siteId, Agenda agenda) {
    this.agenda = agenda;
    firstInbox = siteId & ~ReturnAddress.MAX_INBOX;
  }

  /** Returns its number. */
  long add(Inbox inbox) {
    if (inboxes.size() > ReturnAddress.MAX_INBOX) {
      throw MemoryLimitException.tooLarge();
    }
    inboxes.add(inbox);
    inboxOwners.add(agenda.current());
    return firstInbox + inboxes.size() - 1;
  }

  /**
   * @throws MalformedException unless there is such an inbox
   */
  void check(long inbox) {
    var _ = numberOf(inbox);
  }

  void answer(long inbox, long tag, Row answer) {
    Agenda.Share before = workForOwnerOf(inbox);
    inboxFor(inbox, answer).answer(tag, answer);
    agenda.workFor(before);
  }

  void continued(int sender, long inbox, long tag, long digest, Row answer) {
    Agenda.Share before = workForOwnerOf(inbox);
    inboxFor(inbox, answer).continued(sender, tag, digest, answer);
    agenda.workFor(before);
  }

  void edge(long inbox, long parent, long child) {
    Agenda.Share before = workForOwnerOf(inbox);
    inbox(inbox).edge(parent, child);
    agenda.workFor(before);
  }

  void complete(int sender, long inbox, long tag) {
    Agenda.Share before = workForOwnerOf(inbox);
    inbox(inbox).complete(sender, tag);
    agenda.workFor(before);
  }

  void failed(long inbox, long tag) {
    Agenda.Share before = workForOwnerOf(inbox);
    agenda.spend(1);
    inbox(inbox).failed(tag);
    agenda.workFor(before);
  }

  int ownerOf(long inbox) {
    return inboxOwners.get(numberOf(inbox)).peer();
  }

  private Inbox inboxFor(long inbox, Row answer) {
    Inbox target = inbox(inbox);
    target.check(answer);
    agenda.spend(1);
    return target;
  }

  private Agenda.Share workForOwnerOf(long inbox) {
    return agenda.workFor(inboxOwners.get(numberOf(inbox)));
  }

  private Inbox inbox(long inbox) {
    return inboxes.get(numberOf(inbox));
  }

  private int numberOf(long inbox) {
    long number = inbox - firstInbox;
    if (number < 0 || number >= inboxes.size()) {
      throw new MalformedException("a reply to a call that was never made");
    }
    return (int) number;
  }
}
