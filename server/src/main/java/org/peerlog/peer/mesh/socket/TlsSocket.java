package org.peerlog.peer.mesh.socket;

import static java.nio.channels.SelectionKey.OP_CONNECT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;

import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.process.Failures;

/**
 * A socket and its {@link SSLEngine}, as a stream of plain bytes. Confined to one {@link IoThread}
 * at a time. A lone frame costs one system call to read it, or one to write it.
 *
 * <p>Invariant: bytes pass through the thread's {@link Buffers}, and the socket itself keeps only
 * part of a record that has come, and what the kernel would not take. So an idle one has no buffer.
 */
final class TlsSocket implements EventLoop.Handler {
  /** The most plain bytes in one write: four TLS records. */
  static final int WRITE_BYTES = 64 << 10;

  /** More than any record that TLS allows. */
  private static final int RECORD_BYTES = 20 << 10;

  /** After this many full buffers, other sockets get a turn. */
  private static final int READS_IN_A_TURN = 12;

  /** The largest directory takes 65. Beyond that, the other end makes us talk and never reads. */
  private static final int MOST_UNSENT_WRITES = 128;

  private static final ByteBuffer NOTHING = ByteBuffer.allocateDirect(0);

  /** Any of these may write to the socket, or close it. */
  interface Events {
    void secured();

    /** Bytes came, though perhaps not yet a whole record. */
    void heard(int bytes);

    /** The buffer is only lent. */
    void received(ByteBuffer plain);

    void writable();

    /** Must close the socket. */
    void failed(Throwable error);
  }

  /** Shared by a thread's sockets, so that they stay in the processor's cache. */
  static final class Buffers {
    private final ByteBuffer recordsIn = ByteBuffer.allocateDirect(WRITE_BYTES + RECORD_BYTES);
    private final ByteBuffer plainIn = ByteBuffer.allocateDirect(RECORD_BYTES);
    private final ByteBuffer plainOut = ByteBuffer.allocateDirect(WRITE_BYTES);
    private final ByteBuffer recordsOut = ByteBuffer.allocateDirect(WRITE_BYTES + RECORD_BYTES);
  }

  private final SocketChannel socket;
  private final SSLEngine engine;
  private final Events events;
  private IoThread thread;
  private @Nullable SelectionKey key;
  private @Nullable Queue<ByteBuffer> unsent;
  private byte @Nullable [] partOfRecord;
  private boolean isSecured;
  private boolean isPaused;
  private boolean isClosed;
  private DelayedAcks.@Nullable Watch acks;

  TlsSocket(SocketChannel socket, SSLEngine engine, IoThread thread, Events events) {
    this.socket = socket;
    this.engine = engine;
    this.thread = thread;
    this.events = events;
  }

  /**
   * @param address to dial, or null if the socket was accepted
   */
  void open(@Nullable SocketAddress address) {
    try {
      socket.configureBlocking(false);
      TcpOptions.apply(socket);
      key = thread.events().register(socket, OP_CONNECT, this);
      if (address == null || socket.connect(address)) {
        beginHandshake();
      }
    } catch (IOException | RuntimeException e) {
      events.failed(e);
    }
  }

  /** Then runs {@code arrival} on the other thread, even if the socket has closed. */
  void moveTo(IoThread other, Runnable arrival) {
    // As a task, since a read that is under way still uses this thread's buffers.
    thread.execute(
        () -> {
          if (key != null) {
            key.cancel();
          }
          thread = other;
          other.execute(
              () -> {
                try {
                  key = other.events().register(socket, interest(), this);
                } catch (IOException e) {
                  events.failed(e);
                }
                acks = other.events().delayedAcks().new Watch(socket);
                arrival.run();
              });
        });
  }

  IoThread thread() {
    return thread;
  }

  SocketChannel channel() {
    return socket;
  }

  boolean isSecured() {
    return isSecured;
  }

  /** Whether the kernel has taken all that was written. */
  boolean isWritable() {
    return unsent == null && !isClosed;
  }

  /** An empty buffer, to fill and give to {@link #write} before any other socket is used. */
  ByteBuffer emptyBuffer() {
    return thread.buffers().plainOut.clear();
  }

  /** Takes all of the bytes, of which there may be {@link #WRITE_BYTES}. */
  void write(ByteBuffer plain) {
    if (isClosed) {
      return;
    }
    try {
      ByteBuffer records = thread.buffers().recordsOut.clear();
      while (plain.hasRemaining()) {
        SSLEngineResult result = engine.wrap(plain, records);
        if (result.getStatus() != Status.OK || result.bytesProduced() == 0) {
          throw new IOException("TLS takes no more bytes");
        }
      }
      transmit(records.flip());
      if (acks != null) {
        acks.wrote();
      }
    } catch (IOException | RuntimeException | Error e) {
      Failures.stopIfFatal(e);
      events.failed(e);
    }
  }

  void pauseReading(long nanos) {
    if (!isPaused) {
      setPaused(true);
      thread.after(nanos, () -> setPaused(false));
    }
  }

  @Override
  public void ready(int operations) {
    try {
      if ((operations & OP_CONNECT) != 0 && socket.finishConnect()) {
        beginHandshake();
      }
      if ((operations & OP_WRITE) != 0) {
        sendUnsent();
      }
      if ((operations & OP_READ) != 0) {
        read();
      }
    } catch (SSLException e) {
      sendAlert();
      events.failed(e);
    } catch (IOException | RuntimeException | Error e) {
      Failures.stopIfFatal(e);
      events.failed(e); // Whatever it was, the rest of the buffer is lost.
    }
  }

  /** Says no goodbye in TLS, which could mean waiting for a node that is dead. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      unsent = null;
      ReferenceCountUtil.release(engine);
      try {
        socket.close();
      } catch (IOException e) {
        // The descriptor is gone all the same.
      }
    }
  }

  private void beginHandshake() throws IOException {
    updateInterest();
    engine.beginHandshake();
    if (engine.getUseClientMode()) {
      sendHandshake();
    }
  }

  /** A read that leaves room has emptied the socket, so no second one is made to find that out. */
  private void read() throws IOException {
    boolean wasFull = true;
    for (int i = 0; i < READS_IN_A_TURN && wasFull && !isPaused && !isClosed; i++) {
      ByteBuffer records = thread.buffers().recordsIn.clear();
      if (partOfRecord != null) {
        records.put(partOfRecord);
      }
      int bytes = socket.read(records);
      if (bytes < 0) {
        throw new EOFException("the connection was closed");
      } else if (bytes == 0) {
        return;
      }
      wasFull = !records.hasRemaining();
      if (acks != null) {
        acks.read();
      }
      events.heard(bytes);
      decrypt(records.flip());
      keepRest(records);
    }
  }

  private void decrypt(ByteBuffer records) throws IOException {
    boolean goesOn = true;
    while (goesOn && !isClosed) {
      ByteBuffer plain = thread.buffers().plainIn.clear();
      SSLEngineResult result = engine.unwrap(records, plain);
      if (result.getStatus() == Status.BUFFER_OVERFLOW) {
        throw new SSLException("a TLS record is too long");
      }
      goesOn = obey(result);
      goesOn |= result.bytesConsumed() > 0 && (records.hasRemaining() || !isSecured);
      if (plain.flip().hasRemaining() && !isClosed) {
        events.received(plain);
      }
    }
  }

  private void keepRest(ByteBuffer records) throws SSLException {
    partOfRecord = null;
    if (records.hasRemaining() && !isClosed) {
      if (records.remaining() >= RECORD_BYTES) {
        throw new SSLException("a TLS record is too long");
      }
      partOfRecord = new byte[records.remaining()];
      records.get(partOfRecord);
    }
  }

  /** Does what the engine asks for. Returns whether that may let it read further. */
  private boolean obey(SSLEngineResult result) throws IOException {
    if (result.getStatus() == Status.CLOSED) {
      throw new EOFException("the connection was closed");
    }
    return switch (result.getHandshakeStatus()) {
      case NEED_TASK -> {
        while (engine.getDelegatedTask() instanceof Runnable task) {
          task.run();
        }
        yield true;
      }
      case NEED_WRAP -> {
        sendHandshake();
        yield true;
      }
      case FINISHED, NOT_HANDSHAKING -> {
        if (!isSecured) {
          isSecured = true;
          events.secured();
        }
        yield false;
      }
      case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> false;
    };
  }

  /** Sends all that TLS itself has to say, in one write. */
  private void sendHandshake() throws IOException {
    ByteBuffer records = thread.buffers().recordsOut.clear();
    SSLEngineResult result;
    try {
      // Until nothing comes: BoringSSL's engine gives an alert first, and its reason only after.
      do {
        result = engine.wrap(NOTHING, records);
      } while (result.bytesProduced() > 0);
    } finally {
      transmit(records.flip()); // After a failure, this is the alert that says why.
    }
    if (result.getHandshakeStatus() == NEED_WRAP || result.getStatus() != Status.OK) {
      throw new SSLException("the TLS handshake failed");
    }
    obey(result);
  }

  /** Tells the other end that it was refused, so that it does not dial again at once. */
  private void sendAlert() {
    try {
      if (!isClosed && engine.getHandshakeStatus() == NEED_WRAP) {
        sendHandshake();
      }
    } catch (IOException expected) {
      // The engine ends with the failure that we know of.
    }
  }

  private void transmit(ByteBuffer records) throws IOException {
    if (unsent == null && records.hasRemaining()) {
      socket.write(records);
    }
    if (records.hasRemaining()) {
      if (unsent == null) {
        unsent = new ArrayDeque<>();
      } else if (unsent.size() >= MOST_UNSENT_WRITES) {
        throw new IOException("it does not read what it asks for");
      }
      unsent.add(ByteBuffer.allocate(records.remaining()).put(records).flip());
      updateInterest();
    }
  }

  private void sendUnsent() throws IOException {
    while (unsent != null && unsent.peek() instanceof ByteBuffer first) {
      socket.write(first);
      if (first.hasRemaining()) {
        return;
      }
      unsent.remove();
    }
    unsent = null;
    updateInterest();
    events.writable();
  }

  private void setPaused(boolean pauses) {
    isPaused = pauses;
    updateInterest();
  }

  private void updateInterest() {
    if (key != null && key.isValid()) {
      key.interestOps(interest());
    }
  }

  private int interest() {
    return (isPaused ? 0 : OP_READ) | (unsent == null ? 0 : OP_WRITE);
  }
}
