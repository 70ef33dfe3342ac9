package org.peerlog.datalog.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.peerlog.datalog.value.MalformedException;

/**
 * Bounds the frames that this node holds for all others together: those partly received, those that
 * wait to be handled, and those that wait to be sent. Safe for many threads.
 *
 * <p>Invariant: a node may add to what is held for it only while that is no more than what is still
 * free. So the total stays within the limit, one node can take half of it at most, and one that
 * holds little always finds room. Network switches share their buffers in this way, which is known
 * as dynamic thresholds.
 */
public final class FrameQuota {
  /** For links that hold no frames in memory, such as simulated ones. */
  public static final FrameQuota UNLIMITED = new FrameQuota(Long.MAX_VALUE);

  /** What the heap spends on a frame beside its payload, so that empty frames are bounded too. */
  public static final int OVERHEAD_BYTES = 256;

  private final AtomicLong freeBytes;
  private final Map<Integer, Share> shares = new ConcurrentHashMap<>();

  public FrameQuota(long limitBytes) {
    freeBytes = new AtomicLong(limitBytes);
  }

  public Share of(int node) {
    return shares.computeIfAbsent(node, _ -> new Share());
  }

  /** For a sender that has no number. */
  public Share newShare() {
    return new Share();
  }

  public long freeBytes() {
    return freeBytes.get();
  }

  /** What is held for one node, on all lanes and in both directions. */
  public final class Share {
    private final AtomicLong heldBytes = new AtomicLong();

    public boolean tryTake(long bytes) {
      if (heldBytes.addAndGet(bytes) > freeBytes.addAndGet(-bytes)) {
        release(bytes);
        return false;
      }
      return true;
    }

    /**
     * For bytes that the node has sent.
     *
     * @throws MalformedException to drop the link, which is how the sender hears of the lost frame
     */
    public void take(long bytes) {
      if (!tryTake(bytes)) {
        throw new MalformedException("it sends frames faster than they can be handled");
      }
    }

    /** Whether so much is held for the node that it should be slowed before it loses its link. */
    public boolean isFilling() {
      return heldBytes.get() > freeBytes.get() / 4;
    }

    public void release(long bytes) {
      heldBytes.addAndGet(-bytes);
      freeBytes.addAndGet(bytes);
    }

    /** Takes room for a frame that must wait, as {@link #take} does. The result releases it. */
    public Runnable hold(byte[] frame) {
      long bytes = (long) OVERHEAD_BYTES + frame.length;
      take(bytes);
      return () -> release(bytes);
    }
  }
}
