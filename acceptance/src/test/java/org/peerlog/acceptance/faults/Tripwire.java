package org.peerlog.acceptance.faults;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;

/** A relay to one node, which injects a fault once a client has been given part of a long reply. */
final class Tripwire implements AutoCloseable {
  private static final int TRIP_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 1 << 16;

  private final ServerSocket door = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicBoolean tripped = new AtomicBoolean();
  private final URI node;
  private final Fault fault;

  Tripwire(URI node, Fault fault) throws IOException {
    this.node = node;
    this.fault = fault;
    Thread.startVirtualThread(this::accept);
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + door.getLocalPort());
  }

  boolean hasTripped() {
    return tripped.get();
  }

  @Override
  public void close() throws IOException {
    door.close();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = door.accept();
        Thread.startVirtualThread(() -> relay(client));
      }
    } catch (IOException _) {
      // The door is closed.
    }
  }

  private void relay(Socket client) {
    try (client;
        var server = new Socket()) {
      // Otherwise the whole reply could have left the node before the fault.
      server.setReceiveBufferSize(BUFFER_BYTES);
      server.connect(new InetSocketAddress(node.getHost(), node.getPort()));
      Thread.startVirtualThread(() -> forward(client, server));
      InputStream reply = server.getInputStream();
      var buffer = new byte[BUFFER_BYTES];
      long passed = 0;
      for (int count = reply.read(buffer); count >= 0; count = reply.read(buffer)) {
        client.getOutputStream().write(buffer, 0, count);
        passed += count;
        if (passed > TRIP_BYTES && tripped.compareAndSet(false, true)) {
          fault.inject();
        }
      }
    } catch (IOException | InterruptedException _) {
      // One end has gone, and the other now learns of it.
    }
  }

  private static void forward(Socket client, Socket server) {
    try (server) {
      client.getInputStream().transferTo(server.getOutputStream());
    } catch (IOException _) {
      // The reply's side ends too.
    }
  }
}
