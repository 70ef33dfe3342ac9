package org.peerlog.peer.mesh.socket;

import static java.nio.channels.SelectionKey.OP_ACCEPT;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The port that other nodes dial. */
public final class Acceptor implements EventLoop.Handler {
  /** The kernel may allow fewer. */
  private static final int BACKLOG = 4096;

  /** After this many, the connections that we have get a turn. */
  private static final int ACCEPTS_IN_A_TURN = 16;

  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);

  private final ServerSocketChannel port;
  private final IoThread thread;
  private final Consumer<SocketChannel> accepted;

  private Acceptor(ServerSocketChannel port, IoThread thread, Consumer<SocketChannel> accepted) {
    this.port = port;
    this.thread = thread;
    this.accepted = accepted;
  }

  /** Listens until the thread stops, and gives it each new socket. */
  public static void open(
      InetSocketAddress address, IoThread thread, Consumer<SocketChannel> accepted)
      throws IOException {
    var port = ServerSocketChannel.open();
    var acceptor = new Acceptor(port, thread, accepted);
    try {
      port.setOption(StandardSocketOptions.SO_REUSEADDR, true).configureBlocking(false);
      port.socket().bind(address, BACKLOG);
    } catch (IOException e) {
      acceptor.close();
      throw e;
    }
    thread.execute(() -> acceptor.await(OP_ACCEPT));
  }

  @Override
  public void ready(int operations) {
    try {
      for (int i = 0; i < ACCEPTS_IN_A_TURN && port.accept() instanceof SocketChannel next; i++) {
        accepted.accept(next);
      }
    } catch (IOException e) {
      // The connection stays in the kernel's queue, so trying again at once would spin.
      LOG.warn("No connection can be accepted for now: {}", Connection.describe(e));
      await(0);
      thread.after(REST_NANOS, () -> await(OP_ACCEPT));
    }
  }

  @Override
  public void close() {
    try {
      port.close();
    } catch (IOException e) {
      LOG.warn("The links' port could not be closed", e);
    }
  }

  private void await(int interest) {
    try {
      thread.events().register(port, interest, this);
    } catch (ClosedChannelException stopped) {
      // The thread has stopped.
    }
  }
}
