package org.peerlog.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.AnswerListener;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.origin.CoordinatorContext;
import org.peerlog.engine.origin.NodeHealth;
import org.peerlog.engine.origin.QueryCoordinator;
import org.peerlog.engine.site.SiteContext;
import org.peerlog.engine.wire.Codec;
import org.peerlog.engine.wire.Message;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.memory.MemoryLimitException;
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
  private final SiteContext context;
  private final EngineHost host;
  private final CoordinatorContext office = new Desk();
  private final Sites sites;
  private final PiggybackBuffer piggybackBuffer;
  private final NodeHealth health = new NodeHealth();
  private final TimerQueue alarms = new TimerQueue();
  private final Codec codec = new Codec();
  private final Long2ObjectMap<QueryCoordinator> coordinators =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Messages from this node to itself. They wait here so that no handler runs inside another. */
  private final ArrayDeque<Message> loopback = new ArrayDeque<>();

  public Engine(SiteContext context, EngineHost host) {
    this.context = context;
    this.host = host;
    this.piggybackBuffer = new PiggybackBuffer(host);
    this.sites = new Sites(context, host, office, health);
  }

  /**
   * @param query fresh and random
   */
  public void ask(long query, Question question, AnswerListener listener) {
    var coordinator = new QueryCoordinator(office, query, question, listener);
    coordinators.put(query, coordinator);
    advance(query, QueryCoordinator::start);
    drainLoopback();
  }

  public void cancel(long query) {
    advance(query, QueryCoordinator::cancel);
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
    advanceAll(coordinator -> coordinator.lost(node));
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
    advanceAll(QueryCoordinator::tick);
    sites.tick();
  }

  public boolean hasWork() {
    return sites.hasWork() || wakesAt() <= host.nowMillis();
  }

  /** When it will have work even if no event comes, or {@link Long#MAX_VALUE}. */
  public long wakesAt() {
    return Math.min(alarms.nextAt(), piggybackBuffer.nextDueAt());
  }

  /** Gives one query one slice. */
  public void work() {
    alarms.ring(host.nowMillis(), query -> advance(query, QueryCoordinator::wake));
    piggybackBuffer.releaseDue();
    sites.work();
    drainLoopback();
  }

  public Footprint footprint() {
    return new Footprint(coordinators.size(), sites.size());
  }

  /** What an engine holds. All of it is zero once its queries are over. */
  public record Footprint(int coordinators, int sites) {}

  private void dispatch(int node, Message message, int bytes) {
    switch (message) {
      case Message.Work work -> {
        // Batches for the origin travel inside reports, so that it sees them in causal order.
        if (!coordinators.containsKey(work.query())) {
          sites.receive(node, work);
        }
      }
      case Message.Bundle bundle -> {
        if (!coordinators.containsKey(bundle.query())) {
          sites.receive(node, bundle);
        }
      }
      case Message.VersionPins versionPins -> {
        if (node == context.node() || !coordinators.containsKey(versionPins.query())) {
          sites.receive(node, versionPins);
        }
      }
      case Message.Release release -> sites.receive(node, release);
      case Message.Check check -> sites.check(node, check);
      case Message.Finish finish -> sites.finish(node, finish);
      case Message.Poll poll -> answer(node, poll);
      case Message.Serving serving ->
          advance(serving.query(), coordinator -> coordinator.receive(serving));
      case Message.Report report ->
          toCoordinator(node, report, coordinator -> coordinator.receive(node, report, bytes));
      case Message.Fault trouble ->
          toCoordinator(node, trouble, coordinator -> coordinator.receive(node, trouble));
    }
  }

  private void answer(int node, Message.Poll poll) {
    Peer peer = office.directory().peer(poll.peer());
    if (peer != null
        && peer.livesOn(context.node())
        && context.snapshots().open(peer, new Pin.Latest()) instanceof Reading.Ready) {
      office.send(node, new Message.Serving(poll.query(), poll.attempt()));
    }
  }

  private void toCoordinator(int node, Message message, Consumer<QueryCoordinator> action) {
    if (coordinators.get(message.query()) instanceof QueryCoordinator coordinator
        && coordinator.isAt(message.attempt())) {
      advance(message.query(), action);
    } else {
      office.send(
          node,
          new Message.Finish(message.query(), message.attempt())); // It may not have been told.
    }
  }

  private void advance(long query, Consumer<QueryCoordinator> action) {
    if (coordinators.get(query) instanceof QueryCoordinator coordinator) {
      try {
        action.accept(coordinator);
      } catch (MemoryLimitException _) {
        coordinator.shed();
      }
      if (coordinator.isOver()) {
        coordinators.remove(query);
      }
    }
  }

  private void advanceAll(Consumer<QueryCoordinator> action) {
    for (long query : coordinators.keySet().toLongArray()) {
      advance(query, action);
    }
    drainLoopback();
  }

  private void drainLoopback() {
    while (loopback.poll() instanceof Message message) {
      dispatch(context.node(), message, 0);
    }
  }

  private final class Desk implements CoordinatorContext {
    @Override
    public int send(int node, Message message) {
      if (node == node()) {
        loopback.add(message);
        return 0;
      }
      byte[] frame = codec.encode(message);
      piggybackBuffer.send(node, frame);
      return frame.length;
    }

    @Override
    public int sendLater(int node, Message message) {
      if (node == node()) {
        return send(node, message);
      }
      byte[] frame = codec.encode(message);
      piggybackBuffer.sendLater(node, frame);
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
      return context.node();
    }

    @Override
    public Directory directory() {
      return context.directory().get();
    }

    @Override
    public NodeHealth health() {
      return health;
    }

    @Override
    public MemoryBudget memory() {
      return context.memory();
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
