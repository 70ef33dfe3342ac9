package org.peerlog.datalog.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongSupplier;
import org.peerlog.datalog.engine.schedule.TimerQueue;
import org.peerlog.datalog.engine.wire.EndedQueries;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.MessageSink;
import org.peerlog.datalog.engine.wire.Visit;

/**
 * For each node, this engine's queries that visited it and are over. The next visit to that node
 * takes the list along, so the end of a walk costs hardly a frame.
 */
final class EndedQueryLists {
  /** Less than a node waits before it asks whether a query is over. */
  private static final int HOLD_MILLIS = 10_000;

  /** A copy tells its partner of only so many readers, so none may have many that are over. */
  private static final int MOST_QUERIES = 64;

  private static final long[] NONE = {};

  private final MessageSink sink;
  private final LongSupplier clockMillis;
  private final TimerQueue.Timer timer;

  /** By node, the oldest first. */
  private final Int2ObjectLinkedOpenHashMap<Held> lists = new Int2ObjectLinkedOpenHashMap<>();

  private record Held(LongArrayList queries, long sendAt) {}

  EndedQueryLists(MessageSink sink, TimerQueue timers, LongSupplier clockMillis) {
    this.sink = sink;
    this.clockMillis = clockMillis;
    timer = timers.newTimer(this::sendOld);
  }

  void add(int node, long query) {
    Held held = lists.get(node);
    if (held == null) {
      held = new Held(new LongArrayList(2), clockMillis.getAsLong() + HOLD_MILLIS);
      lists.put(node, held);
      timer.runNoLaterThan(held.sendAt);
    }
    held.queries.add(query);
    if (held.queries.size() == MOST_QUERIES) {
      send(node);
    }
  }

  long[] take(int node) {
    if (!(lists.remove(node) instanceof Held held)) {
      return NONE;
    }
    if (lists.isEmpty()) {
      timer.cancel();
    }
    return held.queries.toLongArray();
  }

  private void sendOld() {
    while (!lists.isEmpty()) {
      int node = lists.firstIntKey();
      long sendAt = lists.get(node).sendAt;
      if (sendAt > clockMillis.getAsLong()) {
        timer.runNoLaterThan(sendAt);
        return;
      }
      send(node);
    }
  }

  /** The link may have closed since the visit, and any release may answer the next dial. */
  private void send(int node) {
    long[] queries = take(node);
    if (sink.wireVersion(node) >= Visit.FIRST_WIRE_VERSION) {
      sink.send(node, new EndedQueries(queries));
    } else {
      for (long query : queries) {
        sink.send(node, new Message.Finish(query, /* attempt= */ 0));
      }
    }
  }
}
