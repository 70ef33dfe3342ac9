package org.peerlog.engine;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;

/** When each query wants to be woken, sooner than the next tick. */
final class TimerQueue {
  private final PriorityQueue<Alarm> alarms =
      new PriorityQueue<>(Comparator.comparingLong(Alarm::at));

  private record Alarm(long query, long at) {}

  void set(long query, long at) {
    alarms.add(new Alarm(query, at));
  }

  /** {@link Long#MAX_VALUE} if none is set. */
  long nextAt() {
    return alarms.peek() instanceof Alarm first ? first.at : Long.MAX_VALUE;
  }

  void ring(long now, LongConsumer wake) {
    while (nextAt() <= now) {
      wake.accept(alarms.remove().query);
    }
  }
}
