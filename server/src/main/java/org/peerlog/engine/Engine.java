package org.peerlog.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.AnswerListener;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.origin.Inquiry;
import org.peerlog.engine.origin.NodeHealth;
import org.peerlog.engine.origin.Office;
import org.peerlog.engine.site.Surroundings;
import org.peerlog.engine.wire.Codec;
import org.peerlog.engine.wire.Message;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.transport.Seals;

/**
 * Runs queries on one node: as their origin, and as a site for anybody's. A node may have several
 * engines, each with its share of query ids. Not thread-safe.
 *
 * <p>The host passes in events, calls {@link #work} for as long as {@link #hasWork}, and calls
 * {@link #tick} every few tens of milliseconds.
 */
public final class Engine {
  private final Surroundings surroundings;
  private final EngineHost host;
  private final Office office = new Desk();
  private final Sites sites;
  private final Mailroom mailroom;
  private final NodeHealth health = new NodeHealth();
  private final Alarms alarms = new Alarms();
  private final Codec codec = new Codec();
  private final Long2ObjectMap<Inquiry> inquiries = new Long2ObjectLinkedOpenHashMap<>();

  /** Messages from this node to itself. They wait here so that no handler runs inside another. */
  private final ArrayDeque<Message> loopback = new ArrayDeque<>();

  public Engine(Surroundings surroundings, EngineHost host) {
    this.surroundings = surroundings;
    this.host = host;
    this.mailroom = new Mailroom(host);
    this.sites = new Sites(surroundings, host, office, health);
  }

  /**
   * @param query fresh and random
   */
  public void ask(long query, Question question, AnswerListener listener) {
    var inquiry = new Inquiry(office, query, question, listener);
    inquiries.put(query, inquiry);
    advance(query, Inquiry::start);
    drainLoopback();
  }

  public void cancel(long query) {
    advance(query, Inquiry::cancel);
    drainLoopback();
  }

  /**
   * @throws MalformedException if the frame is; nothing has changed then
   */
  public void receive(int node, byte[] frame) {
    receive(node, frame, 0);
  }

  /**
   * @param heldUpMillis how much sooner it would have come with nothing in its way
   */
  public void receive(int node, byte[] frame, long heldUpMillis) {
    dispatch(node, Codec.decode(frame, heldUpMillis), frame.length);
    drainLoopback();
  }

  /** See {@link Links.Listener#lost}. */
  public void lost(int node) {
    // Members can make us call any number, and what is down is in the terms of every query.
    if (office.directory().node(node) != null) {
      health.lost(node);
    }
    sites.lost(node);
    advanceAll(inquiry -> inquiry.lost(node));
  }

  public void restored(int node) {
    health.restored(node);
  }

  /** See {@link Links.Listener#suspected}. */
  public void suspected(int node) {
    health.suspected(node, host.nowMillis());
    sites.suspected(node);
  }

  public void cleared(int node) {
    health.cleared(node);
  }

  public void tick() {
    advanceAll(Inquiry::tick);
    sites.tick();
  }

  public boolean hasWork() {
    return sites.hasWork() || wakesAt() <= host.nowMillis();
  }

  /** When it will have work even if no event comes, or {@link Long#MAX_VALUE}. */
  public long wakesAt() {
    return Math.min(alarms.nextAt(), mailroom.nextDueAt());
  }

  /** Gives one query one slice. */
  public void work() {
    alarms.ring(host.nowMillis(), query -> advance(query, Inquiry::wake));
    mailroom.releaseDue();
    sites.work();
    drainLoopback();
  }

  /** Ends the query that holds the most memory here, as too big. */
  public void shedLargest() {
    long mostOfSites = sites.largestBytes();
    inquiries.long2ObjectEntrySet().stream()
        .filter(entry -> entry.getValue().memoryBytes() > mostOfSites)
        .max(Comparator.comparingLong(entry -> entry.getValue().memoryBytes()))
        .ifPresentOrElse(entry -> advance(entry.getLongKey(), Inquiry::shed), sites::shedLargest);
    drainLoopback();
  }

  public Footprint footprint() {
    LongSummaryStatistics answers =
        inquiries.values().stream().mapToLong(Inquiry::memoryBytes).summaryStatistics();
    return new Footprint(
        inquiries.size(),
        sites.size(),
        answers.getSum() + sites.memoryBytes(),
        Math.max(answers.getMax(), sites.largestBytes()));
  }

  /** What an engine holds. All of it is zero once its queries are over. */
  public record Footprint(int inquiries, int sites, long bytes, long largestBytes) {}

  private void dispatch(int node, Message message, int bytes) {
    switch (message) {
      case Message.Work work -> {
        // Batches for the origin travel inside reports, so that it sees them in causal order.
        if (!inquiries.containsKey(work.query())) {
          sites.receive(node, work);
        }
      }
      case Message.Bundle bundle -> {
        if (!inquiries.containsKey(bundle.query())) {
          sites.receive(node, bundle);
        }
      }
      case Message.Briefing briefing -> {
        if (node == surroundings.node() || !inquiries.containsKey(briefing.query())) {
          sites.receive(node, briefing);
        }
      }
      case Message.Release release -> sites.receive(node, release);
      case Message.Check check -> sites.check(node, check);
      case Message.Finish finish -> sites.finish(node, finish);
      case Message.Poll poll -> answer(node, poll);
      case Message.Serving serving -> advance(serving.query(), inquiry -> inquiry.receive(serving));
      case Message.Report report ->
          toInquiry(node, report, inquiry -> inquiry.receive(node, report, bytes));
      case Message.Trouble trouble ->
          toInquiry(node, trouble, inquiry -> inquiry.receive(node, trouble));
    }
  }

  private void answer(int node, Message.Poll poll) {
    Peer peer = office.directory().peer(poll.peer());
    if (peer != null
        && peer.livesOn(surroundings.node())
        && surroundings.snapshots().open(peer, new Pin.Latest()) instanceof Reading.Ready) {
      office.send(node, new Message.Serving(poll.query(), poll.attempt()));
    }
  }

  private void toInquiry(int node, Message message, Consumer<Inquiry> action) {
    if (inquiries.get(message.query()) instanceof Inquiry inquiry
        && inquiry.isAt(message.attempt())) {
      advance(message.query(), action);
    } else {
      office.send(
          node,
          new Message.Finish(message.query(), message.attempt())); // It may not have been told.
    }
  }

  private void advance(long query, Consumer<Inquiry> action) {
    if (inquiries.get(query) instanceof Inquiry inquiry) {
      action.accept(inquiry);
      if (inquiry.isOver()) {
        inquiries.remove(query);
      }
    }
  }

  private void advanceAll(Consumer<Inquiry> action) {
    for (long query : inquiries.keySet().toLongArray()) {
      advance(query, action);
    }
    drainLoopback();
  }

  private void drainLoopback() {
    while (loopback.poll() instanceof Message message) {
      dispatch(surroundings.node(), message, 0);
    }
  }

  private final class Desk implements Office {
    @Override
    public int send(int node, Message message) {
      if (node == node()) {
        loopback.add(message);
        return 0;
      }
      byte[] frame = codec.encode(message);
      mailroom.send(node, frame);
      return frame.length;
    }

    @Override
    public int sendLater(int node, Message message) {
      if (node == node()) {
        return send(node, message);
      }
      byte[] frame = codec.encode(message);
      mailroom.sendLater(node, frame);
      return frame.length;
    }

    @Override
    public Seals seals() {
      return host.links().seals();
    }

    @Override
    public void wakeAt(long query, long millis) {
      alarms.set(query, millis);
    }

    @Override
    public int node() {
      return surroundings.node();
    }

    @Override
    public Directory directory() {
      return surroundings.directory().get();
    }

    @Override
    public NodeHealth health() {
      return health;
    }

    @Override
    public long queryBytes() {
      return surroundings.limits().queryBytes();
    }

    @Override
    public long nowMillis() {
      return host.nowMillis();
    }

    @Override
    public long freshId() {
      return host.randomLong();
    }

    @Override
    public void probe(int node) {
      host.links().probe(node);
    }

    @Override
    public boolean isCongested(int node) {
      return host.links().isCongested(node);
    }

    @Override
    public void openSite(Message.Work first, Question question) {
      sites.open(first, question);
    }

    @Override
    public void deliver(int sender, Message.Work work) {
      sites.receive(sender, work);
    }
  }
}
