package org.peerlog.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.origin.CoordinatorContext;
import org.peerlog.engine.origin.QueryCoordinator;
import org.peerlog.engine.origin.ResultForwarder;
import org.peerlog.engine.wire.Message;
import org.peerlog.language.Query;
import org.peerlog.language.error.InvalidException;
import org.peerlog.store.Snapshot;

/**
 * The queries that this engine coordinates for its peers' other copies.
 *
 * <p>Invariant: a query is taken only from the node that shares its origin peer with this one, only
 * if that node is the busier, and only with an auditor's rights.
 */
final class DelegatedQueries {
  private static final int MOST_REMEMBERED = 1024;

  private final Engine engine;
  private final CoordinatorContext context;
  private final TimerQueue timers;
  private final Long2ObjectMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>(0);

  /** The last that have ended, so that a request that comes twice is not run twice. */
  private final LongLinkedOpenHashSet ended = new LongLinkedOpenHashSet(0);

  private record Entry(
      ResultForwarder forwarder, QueryCoordinator coordinator, TimerQueue.Timer timer) {}

  DelegatedQueries(Engine engine, CoordinatorContext context, TimerQueue timers) {
    this.engine = engine;
    this.context = context;
    this.timers = timers;
  }

  /** Starts the query, or returns it at once. */
  void receive(int sender, Message.Delegate request) {
    long query = request.query();
    if (entries.containsKey(query) || ended.contains(query)) {
      return;
    }
    if (!Message.Delegate.mayPass(
            context.health().loadOf(sender, context.nowMillis()), context.load())
        || !(read(sender, request) instanceof Question question)) {
      context.send(sender, Message.Results.returned(query, Message.Totals.NONE));
      return;
    }
    TimerQueue.Timer timer = timers.newTimer(() -> forward(query));
    var memory = context.openAccount(query, question);
    var forwarder = new ResultForwarder(context, sender, request, memory, timer::runNoLaterThan);
    entries.put(query, new Entry(forwarder, engine.start(query, question, forwarder), timer));
  }

  /** That node wants no more of the query, which counts only if it passed the query here. */
  void cancel(int sender, long query) {
    if (entries.get(query) instanceof Entry entry && entry.forwarder.firstCopy == sender) {
      entries.remove(query);
      if (ended.add(query) && ended.size() > MOST_REMEMBERED) {
        ended.removeFirstLong();
      }
      entry.timer.cancel();
      entry.forwarder.close();
      engine.advance(query, QueryCoordinator::cancel);
    }
  }

  void lost(int node) {
    for (long query : entries.keySet().toLongArray()) {
      cancel(node, query);
    }
  }

  private void forward(long query) {
    if (entries.get(query) instanceof Entry entry
        && entry.forwarder.send(entry.coordinator::totals)) {
      cancel(entry.forwarder.firstCopy, query);
    }
  }

  /** Null if it is not the sender's to pass on, or this copy can't read it just now. */
  private @Nullable Question read(int sender, Message.Delegate request) {
    Directory directory = context.directory();
    if (!(directory.peer(request.peer()) instanceof Peer origin
        && origin.partnerOf(context.node()) == sender
        && context.latest(origin) instanceof Snapshot latest)) {
      return null;
    }
    Map<String, Long> asOf = new LinkedHashMap<>();
    for (Message.Version each : request.asOf()) {
      if (!(directory.peer(each.peer()) instanceof Peer peer)) {
        return null;
      }
      asOf.put(peer.name().toString(), each.version());
    }
    Question.Source source = request.source();
    try {
      Query query = Query.parse(source.text(), latest.program(), false, source.parameters());
      Duration waited = Duration.ofMillis(request.waitedMillis());
      Duration allowed = waited.plusMillis(request.millisLeft());
      return new Question(origin, request.token(), false, query, asOf, request.today(), allowed)
          .after(waited);
    } catch (InvalidException _) {
      return null; // The rules have just changed.
    }
  }
}
