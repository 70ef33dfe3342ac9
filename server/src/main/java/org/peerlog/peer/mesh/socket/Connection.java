package org.peerlog.peer.mesh.socket;

import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.value.MalformedException;

/**
 * One TLS socket, as frames. It is confined to its owner's thread, and changes owner once: from its
 * greeting to its link.
 */
public final class Connection {
  /** No more than an offer and a refusal can honestly come between two owners. */
  private static final int MAX_HELD_FRAMES = 4;

  public interface Owner {
    /** TLS has shown that the authority once vouched for the other end. */
    default void secured(Connection which) {}

    /** Bytes came, though perhaps not yet a whole TLS record. */
    void heard(Connection from, int bytes);

    /**
     * @throws MalformedException to hang up
     */
    void received(Connection from, Frame frame);

    default void writable(Connection which) {}
  }

  private final TlsSocket socket;
  private final SSLEngine engine;
  private final FrameDecoder decoder = new FrameDecoder();
  private final Queue<Frame> held = new ArrayDeque<>(MAX_HELD_FRAMES);
  private @Nullable Owner owner;
  private @Nullable Runnable whenClosed;
  private @Nullable String failure;
  private boolean refused;

  public Connection(SocketChannel channel, SSLEngine engine, IoThread thread, Owner owner) {
    this.socket = new TlsSocket(channel, engine, thread, new SocketEvents());
    this.engine = engine;
    this.owner = owner;
  }

  /**
   * @param address to dial, or null if the other end dialled
   */
  public void open(@Nullable SocketAddress address) {
    socket.open(address);
  }

  public boolean isConnected() {
    return socket.channel().isConnected();
  }

  public boolean isSecured() {
    return socket.isSecured();
  }

  public @Nullable SocketAddress remoteAddress() {
    return socket.channel().socket().getRemoteSocketAddress();
  }

  public X509Certificate certificate() throws SSLPeerUnverifiedException {
    return (X509Certificate) engine.getSession().getPeerCertificates()[0];
  }

  /** The one that this end showed. */
  public X509Certificate ownCertificate() {
    return (X509Certificate) engine.getSession().getLocalCertificates()[0];
  }

  /** See {@link TcpOptions#roundTripNanos}. */
  public long roundTripNanos() {
    return TcpOptions.roundTripNanos(socket.channel());
  }

  public long leastRoundTripNanos() {
    return TcpOptions.leastRoundTripNanos(socket.channel());
  }

  public void allowFrames(int bytes) {
    decoder.allow(bytes);
  }

  public void chargeTo(FrameQuota.Share sender) {
    decoder.chargeTo(sender);
  }

  public void pauseReading(long nanos) {
    socket.pauseReading(nanos);
  }

  /** Sends at once. Only for use before, or instead of, the link's send queue. */
  public void send(Frame frame) {
    byte[] payload = frame.payload();
    ByteBuffer bytes = emptyBuffer().putInt(frame.header());
    int sent = 0;
    do {
      int length = Math.min(payload.length - sent, bytes.remaining());
      write(bytes.put(payload, sent, length).flip());
      bytes.clear();
      sent += length;
    } while (sent < payload.length);
  }

  /** If not, the owner will hear when it is. */
  public boolean isWritable() {
    return socket.isWritable();
  }

  /** The thread's buffer, to fill and {@link #write} before any other connection is used. */
  public ByteBuffer emptyBuffer() {
    return socket.emptyBuffer();
  }

  public void write(ByteBuffer bytes) {
    socket.write(bytes);
  }

  /** Keeps frames back until {@link #adopt}. */
  public void disown() {
    owner = null;
    decoder.allow(Frame.MAX_CONTROL_BYTES);
  }

  /**
   * Moves to another thread, and then runs {@code arrival} there, even if the socket has closed.
   */
  public void moveTo(IoThread thread, Runnable arrival) {
    whenClosed = null;
    socket.moveTo(thread, arrival);
  }

  public void adopt(Owner heir) {
    owner = heir;
    try {
      while (!held.isEmpty()) {
        deliver(held.remove());
      }
    } catch (MalformedException e) {
      refuse(e);
    }
  }

  /** One task for each thread. It always runs later, and never within a call by the owner. */
  public void whenClosed(Runnable task) {
    whenClosed = task;
    if (failure != null) {
      socket.thread().execute(task);
    }
  }

  public void abort(String why) {
    if (failure == null) {
      failure = why;
      socket.close();
      decoder.reset();
      if (whenClosed != null) {
        socket.thread().execute(whenClosed);
      }
    }
  }

  public void refuse(RuntimeException why) {
    refused = true;
    abort(String.valueOf(why.getMessage()));
  }

  public String failure() {
    return Objects.requireNonNullElse(failure, "the connection was closed");
  }

  /** Whether it ended by a decision, which dialling again at once would not change. */
  public boolean wasRefused() {
    return refused;
  }

  private void deliver(Frame frame) {
    if (failure != null) {
      return;
    }
    if (frame.kind() == Frame.Kind.REFUSAL) {
      refused = true;
      abort(frame.reason());
    } else if (owner != null) {
      owner.received(this, frame);
    } else if (held.size() < MAX_HELD_FRAMES) {
      held.add(frame);
    } else {
      throw new MalformedException("frames came before the link was agreed");
    }
  }

  private final class SocketEvents implements TlsSocket.Events {
    @Override
    public void secured() {
      if (owner != null) {
        owner.secured(Connection.this);
      }
    }

    @Override
    public void heard(int bytes) {
      if (owner != null) {
        owner.heard(Connection.this, bytes);
      }
    }

    @Override
    public void received(ByteBuffer plain) {
      try {
        while (failure == null && decoder.next(plain) instanceof Frame frame) {
          deliver(frame);
        }
      } catch (MalformedException e) {
        refuse(e);
      }
    }

    @Override
    public void writable() {
      if (owner != null) {
        owner.writable(Connection.this);
      }
    }

    @Override
    public void failed(Throwable error) {
      refused |= error instanceof SSLException;
      abort(describe(error));
    }
  }

  /** The innermost message, cut short: that of a bad TLS record holds all of its bytes. */
  public static String describe(Throwable error) {
    Throwable root = error;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String message = Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
    return message.substring(0, Math.min(message.length(), 160));
  }
}
