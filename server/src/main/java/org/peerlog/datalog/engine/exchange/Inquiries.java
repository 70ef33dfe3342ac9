package org.peerlog.datalog.engine.exchange;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.Inquiry;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.MalformedException;

/**
 * Verifies a release. A negation may guard a secret from the very member that is the origin, so a
 * site takes the origin's release only as a sign that it is worth looking. It asks the sites that
 * it has called below that level, and then those that they have called. See journal/negation.md.
 *
 * <p>Invariant: a level's waits are released only when this site has nothing undone or failed below
 * it, and every deeper message that it or a called site has sent to one of them is confirmed. Its
 * addressee has then said, itself, that it has taken the message and has nothing undone or failed
 * below that level, and has listed all that it had sent by then. So an origin that holds back a
 * batch, drops a site or releases early can only keep the waits from being decided.
 */
public final class Inquiries {
  private static final int CONTACT_BYTES = 160;

  private final int node;
  private final long siteId;
  private final Self self;
  private final Outbox outbox;
  private final Waits waits;
  private final MemoryAccount memory;

  /** All that this site has sent for work below level 0. */
  private final List<Inquiry.Sent> sent = new ArrayList<>(0);

  private final Int2ObjectMap<Search> searches = new Int2ObjectOpenHashMap<>(0);

  /** The levels for which a reply is awaited. */
  private final TreeSet<Integer> open = new TreeSet<>();

  /** What inquiries need to know of their own site. */
  public interface Self {
    /** Whether the message of that name has come, and has been read to its end. */
    boolean hasTaken(long name);

    /** -1 if the agenda is empty. */
    int deepestTask();

    int busiestPeer();
  }

  /** What has been found out for one level. It is kept, so that a later release asks only anew. */
  private static final class Search {
    final Int2ObjectMap<Contact> contacts = new Int2ObjectLinkedOpenHashMap<>();

    /** The called sites that have something to confirm, or more to tell. */
    final List<Contact> due = new ArrayList<>();

    int repliesAwaited;

    /** Some site is not done. The origin will hear of that, and release again when it is. */
    boolean isHeldUp;
  }

  /** One node's site, which may be this one. */
  private static final class Contact {
    final int node;
    final LongList unconfirmed = new LongArrayList();

    /** One that was called there, or -1. Replies to a site that nobody called are not needed. */
    int peer = -1;

    /** A later site on that node has forgotten what this one took. */
    @Nullable Long site;

    /** How many of its messages are known. */
    int known;

    /**
     * How many of the unconfirmed messages the request on its way names, or -1 if there is none.
     */
    int asked = -1;

    boolean isDue;

    Contact(int node) {
      this.node = node;
    }
  }

  public Inquiries(
      int node, long siteId, Self self, Outbox outbox, Waits waits, MemoryAccount memory) {
    this.node = node;
    this.siteId = siteId;
    this.self = self;
    this.outbox = outbox;
    this.waits = waits;
    this.memory = memory;
  }

  /** Releases that level's waits, now or later, if the origin proves to be right. */
  public void verifyRelease(int level) {
    if (waits.deepestLevel() == level && !open.contains(level)) {
      Search search = searches.computeIfAbsent(level, _ -> new Search());
      search.isHeldUp = false;
      advance(level, search);
    }
  }

  public void receive(int sender, Inquiry inquiry) {
    switch (inquiry) {
      case Inquiry.Request request -> reply(sender, request);
      case Inquiry.Reply reply -> take(sender, reply);
    }
  }

  void noteSent(Message.Produced message, boolean hasCalls) {
    memory.reserve(Message.ENTRY_BYTES);
    sent.add(new Inquiry.Sent(message, hasCalls));
  }

  boolean isOpen(int level) {
    return open.contains(level);
  }

  /** -1 if no reply is awaited. */
  int deepestOpenLevel() {
    return open.isEmpty() ? -1 : open.last();
  }

  private void reply(int asker, Inquiry.Request request) {
    int level = request.level();
    boolean isDone = request.known() <= sent.size() && isDone(level, request.messages());
    List<Inquiry.Sent> news =
        isDone
            ? sent.subList(
                request.known(), Math.min(sent.size(), request.known() + Inquiry.MOST_MESSAGES))
            : List.of();
    outbox.send(
        asker,
        request.peer(),
        level,
        new Inquiry.Reply(request.asker(), level, siteId, isDone, news));
  }

  private void take(int sender, Inquiry.Reply reply) {
    if (!(reply.asker() == siteId
        && searches.get(reply.level()) instanceof Search search
        && search.contacts.get(sender) instanceof Contact contact
        && contact.asked >= 0)) {
      throw new MalformedException("a reply to an inquiry that was never made");
    }
    boolean isDone = reply.isDone() && (contact.site == null || contact.site == reply.site());
    if (isDone) {
      contact.site = reply.site();
      contact.unconfirmed.removeElements(0, contact.asked);
      learn(reply.level(), search, contact, reply.sent());
    }
    contact.asked = -1;
    if (!isDone || !contact.unconfirmed.isEmpty() || reply.sent().size() == Inquiry.MOST_MESSAGES) {
      makeDue(search, contact);
    }
    search.isHeldUp |= !isDone;
    search.repliesAwaited--;
    advance(reply.level(), search);
  }

  private void advance(int level, Search search) {
    Contact own = contactAt(search, node);
    search.isHeldUp |= !isDone(level, own.unconfirmed);
    if (!search.isHeldUp) {
      own.unconfirmed.clear();
      learn(level, search, own, sent.subList(own.known, sent.size()));
      search.due.forEach(contact -> ask(level, search, contact));
      search.due.clear();
    }
    if (search.repliesAwaited > 0) {
      open.add(level);
      return;
    }
    open.remove(level);
    if (!search.isHeldUp) {
      waits.release(level, Integer.MAX_VALUE);
    }
  }

  private boolean isDone(int level, LongList messages) {
    return self.deepestTask() <= level
        && waits.deepestLevel() <= level
        && !outbox.isUnfinishedBelow(level)
        && messages.longStream().allMatch(self::hasTaken);
  }

  private void learn(int level, Search search, Contact sender, List<Inquiry.Sent> news) {
    sender.known += news.size();
    for (Inquiry.Sent each : news) {
      Message.Produced message = each.message();
      if (message.level() > level) {
        memory.reserve(2L * Long.BYTES);
        Contact addressee = contactAt(search, message.node());
        addressee.unconfirmed.add(Message.nameOf(sender.node, message.id()));
        if (each.hasCalls()) {
          addressee.peer = message.peer();
        }
        makeDue(search, addressee);
      }
    }
  }

  /** One that is being asked becomes due, if need be, when it replies. */
  private void makeDue(Search search, Contact contact) {
    if (contact.node != node && contact.peer >= 0 && contact.asked < 0 && !contact.isDue) {
      contact.isDue = true;
      search.due.add(contact);
    }
  }

  private void ask(int level, Search search, Contact contact) {
    contact.isDue = false;
    contact.asked = Math.min(contact.unconfirmed.size(), Inquiry.MOST_MESSAGES);
    search.repliesAwaited++;
    LongList messages = contact.unconfirmed.subList(0, contact.asked);
    outbox.send(
        contact.node,
        contact.peer,
        level,
        new Inquiry.Request(siteId, self.busiestPeer(), level, contact.known, messages));
  }

  private Contact contactAt(Search search, int other) {
    if (!search.contacts.containsKey(other)) {
      memory.reserve(CONTACT_BYTES);
      search.contacts.put(other, new Contact(other));
    }
    return search.contacts.get(other);
  }
}
