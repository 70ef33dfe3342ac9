package org.peerlog.peer.mesh.socket;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import jdk.net.ExtendedSocketOptions;

/**
 * Lets a reply carry the acknowledgement of the frame before it, which saves a packet. Linux delays
 * acknowledgements only until one has waited in vain, and from then on it sends them at once. So
 * when bytes have gone unanswered for that long, we ask it to delay them again.
 *
 * <p>One for each {@link EventLoop}. It never wakes the loop: a late renewal costs one packet.
 */
final class DelayedAcks {
  /** The kernel's wait is shorter than the margin, and its clock may be a tick late. */
  private static final long RENEW_AFTER_NANOS =
      MICROSECONDS.toNanos(TcpOptions.RETRANSMISSION_MARGIN_MICROS) + MILLISECONDS.toNanos(4);

  private record Read(Watch watch, long at) {}

  private final Queue<Read> reads = new ArrayDeque<>();

  void renew() {
    long now = System.nanoTime();
    while (reads.peek() instanceof Read oldest && now - oldest.at >= RENEW_AFTER_NANOS) {
      reads.remove();
      if (oldest.watch.isUnanswered && oldest.watch.readAt == oldest.at) {
        oldest.watch.renew();
      }
    }
  }

  /** One socket's part. */
  final class Watch {
    private final SocketChannel socket;
    private final boolean isSupported;
    private boolean isUnanswered;
    private long readAt;

    Watch(SocketChannel socket) {
      this.socket = socket;
      this.isSupported = socket.supportedOptions().contains(ExtendedSocketOptions.TCP_QUICKACK);
    }

    void read() {
      if (!isUnanswered && isSupported) {
        isUnanswered = true;
        readAt = System.nanoTime();
        reads.add(new Read(this, readAt));
      }
    }

    void wrote() {
      isUnanswered = false;
    }

    private void renew() {
      isUnanswered = false;
      try {
        socket.setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
      } catch (IOException closed) {
        // It has nothing more to acknowledge.
      }
    }
  }
}
