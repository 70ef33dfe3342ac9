package org.peerlog.peer.mesh;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** Stands in front of a node's port, and can hold or slow the bytes without closing anything. */
final class Relay implements AutoCloseable {
  private static final int PIECE_BYTES = 4096;

  volatile boolean holdsInbound;
  volatile boolean holdsOutbound;
  volatile int millisForEachPiece;

  private final ServerSocket server;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  Relay(int port, int target) throws IOException {
    server = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(() -> accept(target));
  }

  private void accept(int target) {
    try {
      while (true) {
        Socket outside = server.accept();
        var inside = new Socket(InetAddress.getLoopbackAddress(), target);
        sockets.addAll(List.of(outside, inside));
        Thread.ofPlatform().daemon().start(() -> pump(outside, inside, () -> holdsInbound));
        Thread.ofPlatform().daemon().start(() -> pump(inside, outside, () -> holdsOutbound));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  /** The end of the stream is not passed on, as if lost: each side must notice for itself. */
  private void pump(Socket from, Socket to, BooleanSupplier holds) {
    var piece = new byte[PIECE_BYTES];
    try {
      for (int length; (length = from.getInputStream().read(piece)) > 0; ) {
        do {
          Thread.sleep(holds.getAsBoolean() ? 5 : millisForEachPiece);
        } while (holds.getAsBoolean() && !server.isClosed());
        to.getOutputStream().write(piece, 0, length);
      }
    } catch (IOException | InterruptedException ended) {
      // One side has gone.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
