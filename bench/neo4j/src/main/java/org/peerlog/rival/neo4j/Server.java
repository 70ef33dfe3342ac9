package org.peerlog.rival.neo4j;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves a {@link Graph} on loopback, so that it can be held to its own cores and its CPU time
 * measured apart from the driver's. The protocol is the cheapest that will do: a request is one
 * byte for its kind and then its fields, as {@link DataOutputStream} writes them. The driver's side
 * is {@code Neo4jTarget}. Any failure closes the connection.
 *
 * <p>Arguments: Neo4j's folder, the port, and the size of the page cache in bytes.
 */
public final class Server {
  private static final int BUFFER_BYTES = 1 << 16;

  private final Graph graph;
  private final DataInputStream in;
  private final DataOutputStream out;

  private Server(Graph graph, Socket socket) throws IOException {
    this.graph = graph;
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
  }

  public static void main(String[] arguments) throws IOException {
    // Neo4j's threads would keep a process alive that had failed to start.
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, failure) -> {
              failure.printStackTrace(System.err);
              System.exit(1);
            });
    var graph = new Graph(Path.of(arguments[0]), Long.parseLong(arguments[2]));
    int port = Integer.parseInt(arguments[1]);
    try (var listener = new ServerSocket(port, 1024, InetAddress.getLoopbackAddress())) {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().start(() -> serve(graph, socket));
      }
    }
  }

  private static void serve(Graph graph, Socket socket) {
    try (socket) {
      new Server(graph, socket).answerRequests();
    } catch (IOException _) {
      // The driver has hung up.
    }
  }

  private void answerRequests() throws IOException {
    while (true) {
      switch (in.readByte()) {
        case 'a' -> audit(Audit.MAIN_JOB);
        case 's' -> audit(Audit.STANDARD_QUERY);
        case 'f' -> audit(Audit.UPSTREAM_FORM);
        case 'w' -> write(in.readInt(), in.readInt());
        case 't' -> out.writeInt(graph.writesCommitted()[in.readInt()]);
        default -> throw new IOException("an unknown request");
      }
      out.flush();
    }
  }

  /** Neo4j has no snapshots, so the reply says which writes the answer may or may not have seen. */
  private void audit(Audit audit) throws IOException {
    boolean hasOwnSources = in.readBoolean();
    String subject = in.readUTF();
    Duration deadline = Duration.ofMillis(in.readLong());
    int[] before = graph.writesCommitted();
    graph.audit(
        audit,
        hasOwnSources,
        subject,
        deadline,
        cells -> {
          byte[] row = cells.getBytes(US_ASCII);
          out.writeByte(row.length);
          out.write(row);
        });
    out.writeByte(0);
    int[] after = graph.writesStarted();
    for (int peer = 0; peer < before.length; peer++) {
      out.writeInt(before[peer]);
      out.writeInt(after[peer]);
    }
  }

  private void write(int peer, int taken) throws IOException {
    List<Graph.Change> changes = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      changes.add(
          new Graph.Change(
              in.readBoolean(), in.readUTF(), in.readUTF(), in.readUTF(), in.readInt()));
    }
    out.writeBoolean(graph.write(peer, taken, changes));
  }
}
