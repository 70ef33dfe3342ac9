package org.peerlog.node.query;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.value.MalformedException;

/**
 * How long frames are held up on their way: in send queues, sockets, the network, or behind a
 * starved thread. On a saturated machine most of the queueing is there, where no worker sees it.
 *
 * <p>Each frame ends in its sender's clock. Clocks need not agree: as in LEDBAT (RFC 6817), the
 * least recent difference stands for offset and distance together, and the rest is queueing. Safe
 * for many threads.
 */
public final class OneWayDelay {
  private static final int STAMP_BYTES = Short.BYTES;

  /** The least is that of the last two periods, since clocks drift and routes change. */
  private static final long PERIOD_MILLIS = 30_000;

  /** Both clocks round, and an idle network jitters. Sixty hops must not add that up. */
  private static final int NOISE_MILLIS = 2;

  private final Map<Integer, Baseline> baselines = new ConcurrentHashMap<>();

  /**
   * @param dueAt when it would have come with nothing in its way, by this node's clock
   */
  public record Arrival(byte[] frame, long dueAt) {}

  /** Differences wrap round, so only their distance from each other means anything. */
  private static final class Baseline {
    short least;
    short leastOfPeriod;
    long periodStart;

    Baseline(short difference, long now) {
      least = difference;
      leastOfPeriod = difference;
      periodStart = now;
    }

    synchronized int excess(short difference, long now) {
      if (now - periodStart >= PERIOD_MILLIS) {
        least = now - periodStart < 2 * PERIOD_MILLIS ? leastOfPeriod : difference;
        leastOfPeriod = difference;
        periodStart = now;
      }
      least = lesser(least, difference);
      leastOfPeriod = lesser(leastOfPeriod, difference);
      return (short) (difference - least);
    }

    private static short lesser(short one, short other) {
      return (short) (one - other) < 0 ? one : other;
    }
  }

  public static byte[] stamp(byte[] frame, long now) {
    byte[] stamped = Arrays.copyOf(frame, frame.length + STAMP_BYTES);
    stamped[frame.length] = (byte) (now >> 8);
    stamped[frame.length + 1] = (byte) now;
    return stamped;
  }

  /**
   * @throws MalformedException if there is no room for a stamp
   */
  public Arrival open(int sender, byte[] stamped, long now) {
    int length = stamped.length - STAMP_BYTES;
    if (length < 0) {
      throw new MalformedException("a frame has no time stamp");
    }
    short difference = (short) (now - (stamped[length] << 8 | (stamped[length + 1] & 0xFF)));
    int excess =
        baselines
            .computeIfAbsent(sender, _ -> new Baseline(difference, now))
            .excess(difference, now);
    return new Arrival(Arrays.copyOf(stamped, length), now - Math.max(0, excess - NOISE_MILLIS));
  }

  /** The node may come back with another clock. */
  void forget(int node) {
    baselines.remove(node);
  }
}
