package org.peerlog.bench.neo4j;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.peerlog.bench.check.Digest;
import org.peerlog.bench.drive.Reply;
import org.peerlog.bench.drive.Target;
import org.peerlog.bench.report.Outcome;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Relation;
import org.peerlog.keelworks.Writes;
import org.peerlog.keelworks.graph.Parts;

/**
 * The client of the {@code Server} in {@code bench/neo4j}. It asks audits, but none of the guards.
 * As with PostgreSQL, audits wait for one of a fixed number of turns, and writes have their own.
 */
final class Neo4jTarget implements Target {
  static final String NODE = "neo4j";

  private static final int WRITERS = 16;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  private final Keelworks world;
  private final int port;
  private final Semaphore readers;
  private final Semaphore writers = new Semaphore(WRITERS, true);
  private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();

  private record Connection(Socket socket, DataInputStream in, DataOutputStream out) {}

  private interface Exchange<T> {
    T run(DataOutputStream out, DataInputStream in) throws IOException;
  }

  Neo4jTarget(Keelworks world, int port, int connections) {
    this.world = world;
    this.port = port;
    readers = new Semaphore(connections, true);
  }

  @Override
  public Reply ask(Ask ask, Duration deadline) {
    if (ask.form() != Ask.Form.AUDIT && ask.form() != Ask.Form.PLAIN) {
      return new Reply.Miss(Outcome.FAILED, "only audits are written for Neo4j");
    }
    try {
      return exchange(
          readers,
          deadline,
          (out, in) -> {
            out.writeByte(ask.isUpstreamForm(world) ? 'f' : world.hasStandardRules() ? 's' : 'a');
            out.writeBoolean(world.hasOwnSources());
            out.writeUTF(Parts.name(ask.subject()));
            out.writeLong(deadline.toMillis());
            out.flush();
            return readAnswer(in);
          });
    } catch (IOException e) {
      return new Reply.Miss(Outcome.FAILED, e.toString());
    }
  }

  @Override
  public int writesTaken(int peer) throws IOException {
    return exchange(
        writers,
        WRITE_TIMEOUT,
        (out, in) -> {
          out.writeByte('t');
          out.writeInt(peer);
          out.flush();
          return in.readInt();
        });
  }

  @Override
  public void write(int peer, int k, Writes.Write write) throws IOException {
    boolean isApplied =
        exchange(
            writers,
            WRITE_TIMEOUT,
            (out, in) -> {
              out.writeByte('w');
              out.writeInt(peer);
              out.writeInt(k);
              out.writeInt(write.remove().size() + write.add().size());
              writeFacts(peer, write.remove(), /* areAdded= */ false, out);
              writeFacts(peer, write.add(), /* areAdded= */ true, out);
              out.flush();
              return in.readBoolean();
            });
    if (!isApplied) {
      throw new IOException("the peer has not taken exactly " + k + " writes");
    }
  }

  @Override
  public String nodeOf(int peer) {
    return NODE;
  }

  @Override
  public void close() {
    idle.forEach(Neo4jTarget::close);
  }

  private void writeFacts(int peer, List<Writes.Fact> facts, boolean areAdded, DataOutputStream out)
      throws IOException {
    for (Writes.Fact fact : facts) {
      out.writeBoolean(areAdded);
      out.writeUTF(propertyOrType(peer, fact));
      out.writeUTF(fact.values().get(0).toString());
      out.writeUTF(fact.values().get(1).toString());
      out.writeInt(expiry(fact));
    }
  }

  private String propertyOrType(int peer, Writes.Fact fact) {
    return switch (fact.relation()) {
      case CERTIFICATE -> "expires";
      case APPROVAL -> world.hasStandardRules() ? "expires" : "approval";
      default -> ImportFiles.typeOfLine(world, peer, Parts.named(fact.values().get(1).toString()));
    };
  }

  /** As a number such as 20270101, however the rules write it. Only paperwork has one. */
  private static int expiry(Writes.Fact fact) {
    return fact.relation() == Relation.CERTIFICATE || fact.relation() == Relation.APPROVAL
        ? Integer.parseInt(fact.values().getLast().toString().replace("-", ""))
        : 0;
  }

  private Reply readAnswer(DataInputStream in) throws IOException {
    var hashes = new LongArrayList();
    var digest = new Digest.Builder();
    byte[] row = new byte[256];
    for (int length = in.readUnsignedByte(); length > 0; length = in.readUnsignedByte()) {
      in.readFully(row, 0, length);
      for (int from = 0, at = 0; at <= length; at++) {
        if (at == length || row[at] == ',') {
          digest.text(row, from, at);
          from = at + 1;
        }
      }
      hashes.add(digest.takeRowHash());
    }
    int[] before = new int[world.scale().peers()];
    int[] after = new int[before.length];
    for (int peer = 0; peer < before.length; peer++) {
      before[peer] = in.readInt();
      after[peer] = in.readInt();
    }
    return new Reply.ReadCommitted(hashes.toLongArray(), before, after);
  }

  private <T> T exchange(Semaphore turns, Duration patience, Exchange<T> exchange)
      throws IOException {
    try {
      if (!turns.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("no connection came free by the deadline");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    try {
      Connection connection = idle.poll() instanceof Connection warm ? warm : connect();
      try {
        connection.socket.setSoTimeout((int) patience.toMillis());
        T result = exchange.run(connection.out, connection.in);
        idle.push(connection);
        return result;
      } catch (IOException e) {
        close(connection);
        throw e;
      }
    } finally {
      turns.release();
    }
  }

  private Connection connect() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    return new Connection(
        socket,
        new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16)),
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())));
  }

  private static void close(Connection connection) {
    try {
      connection.socket.close();
    } catch (IOException _) {
      // The server has gone, and the connection with it.
    }
  }
}
