package org.peerlog.bench.network;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The IPv4 packets that are on their way. Jitter never reorders the packets that go one way on one
 * connection, just as the queues of a real route don't.
 */
final class DelayLine {
  private record Held(long dueNanos, long number, int ports, byte[] packet) {}

  private final PriorityQueue<Held> held =
      new PriorityQueue<>(Comparator.comparingLong(Held::dueNanos).thenComparingLong(Held::number));
  private final Map<Integer, Held> lastByPorts = new HashMap<>();
  private final RandomGenerator random;
  private long count;

  DelayLine(RandomGenerator random) {
    this.random = random;
  }

  void add(byte[] packet, Impairment impairment, long nowNanos) {
    if (impairment.drops(random)) {
      return;
    }
    // Both TCP and UDP begin with the two ports, right after the IP header.
    int ports = ByteBuffer.wrap(packet).getInt(4 * (packet[0] & 0xf));
    long due = nowNanos + impairment.oneWayNanos(random);
    Held last = lastByPorts.get(ports);
    var next = new Held(last == null ? due : Math.max(due, last.dueNanos), count++, ports, packet);
    lastByPorts.put(ports, next);
    held.add(next);
  }

  /** Removes and returns a packet whose time has come, if there is one. */
  byte @Nullable [] poll(long nowNanos) {
    if (nanosUntilNext(nowNanos) > 0) {
      return null;
    }
    Held first = held.remove();
    lastByPorts.remove(first.ports, first);
    return first.packet;
  }

  long nanosUntilNext(long nowNanos) {
    Held first = held.peek();
    return first == null ? Long.MAX_VALUE : Math.max(0, first.dueNanos - nowNanos);
  }
}
