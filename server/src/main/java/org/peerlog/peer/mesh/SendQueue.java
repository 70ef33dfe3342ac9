package org.peerlog.peer.mesh;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.peer.mesh.socket.Frame;

/**
 * The frames that wait for one link. Any thread adds; the link's thread takes.
 *
 * <p>Invariant: past its share of the quota it drops everything and takes nothing more until it is
 * cleared, so no frame overtakes a dropped one before the link has been reported lost.
 */
final class SendQueue {

  private final FrameQuota.Share share;
  private final Runnable enlist;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private volatile long heldBytes;
  private volatile boolean overflowed;
  private boolean enlisted;

  /** How much of the first frame's payload has been taken; -1 if not even its header has. */
  private int taken = -1;

  /**
   * @param enlist asks for the link's thread; not called again until {@link #attend}
   */
  SendQueue(FrameQuota.Share share, Runnable enlist) {
    this.share = share;

    this.enlist = enlist;
  }

  synchronized void add(Frame frame) {
    if (overflowed || !share.tryTake(weight(frame))) {
      clear();
      overflowed = true;
    } else {
      frames.add(frame);
      heldBytes = heldBytes + weight(frame);
    }
    enlist();
  }

  /** Under the lock, so that a second sender's flush cannot miss the first one's enlisting. */
  synchronized void enlist() {
    if (!enlisted) {
      enlisted = true;
      enlist.run();
    }
  }

  synchronized void attend() {
    enlisted = false;
  }

  /** Fills the buffer with as many frames and parts of frames as fit. */
  synchronized void take(ByteBuffer out) {
    long released = 0;
    while (!frames.isEmpty() && out.remaining() >= Frame.HEADER_BYTES) {
      Frame frame = frames.getFirst();
      if (taken < 0) {
        out.putInt(frame.header());
        taken = 0;
      }
      int length = Math.min(frame.payload().length - taken, out.remaining());
      out.put(frame.payload(), taken, length);
      taken += length;
      if (taken == frame.payload().length) {
        released += weight(frames.removeFirst());
        taken = -1;
      }
    }
    heldBytes = heldBytes - released;
    share.release(released);
  }

  synchronized void clear() {
    frames.clear();
    share.release(heldBytes);
    heldBytes = 0;
    taken = -1;
    overflowed = false;
  }

  long heldBytes() {
    return heldBytes;
  }

  boolean hasOverflowed() {
    return overflowed;
  }

  private static long weight(Frame frame) {
    return frame.payload().length + (long) FrameQuota.OVERHEAD_BYTES;
  }
}
