package org.peerlog.peer.mesh;

import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.mesh.handshake.Candidate;
import org.peerlog.peer.mesh.handshake.Gossip;
import org.peerlog.peer.mesh.socket.Connection;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.mesh.socket.IoThread;

/** A link while it has a connection: writing, reading and pinging. On the link's thread. */
final class Session implements Connection.Owner, IoThread.Watched {
  /** After this many, other links and the sockets get a turn. */
  private static final int WRITES_IN_A_TURN = 4;

  private static final long PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  private final Link link;
  private final FrameQuota.Share share;
  private final LaneLinks lane;
  private final Renewals renewals;
  private final Connection connection;
  private final SendQueue sendQueue;
  private final AtomicBoolean probed;
  private final IoThread thread;
  private final Liveness liveness;
  private final Gossip.Exchange gossip;
  private final int wireVersion;
  private boolean over;

  Session(Link link, LaneLinks lane, Candidate chosen, SendQueue sendQueue, AtomicBoolean probed) {
    this.link = link;
    this.lane = lane;
    this.share = lane.quota().of(link.node());
    this.renewals =
        new Renewals(chosen.connection().ownCertificate(), chosen.nodeIdentity().certificate());
    this.connection = chosen.connection();
    this.wireVersion = chosen.wireVersion();
    this.sendQueue = sendQueue;
    this.probed = probed;
    this.thread = link.thread();
    this.liveness =
        new Liveness(
            lane.handshaker().suspicionNanos(), lane.handshaker().patienceNanos(), thread.now());
    this.gossip =
        lane.handshaker().gossip().new Exchange(thread, this::send, share, chosen.sharedSerial());
  }

  void begin() {
    connection.allowFrames(lane.lane().mostFrameBytes());
    connection.chargeTo(share);
    connection.adopt(this);
    if (lane.lane() == Lane.QUERY) {
      send(link.sealKeys().issue());
    }
    showRenewal();
  }

  void end(String why) {
    over = true;
    connection.abort(why);
  }

  int wireVersion() {
    return wireVersion;
  }

  boolean isLagging() {
    return liveness.isLagging();
  }

  Connection connection() {
    return connection;
  }

  /** The latest that the other end has shown. */
  X509Certificate certificate() {
    return renewals.theirs(lane.handshaker().folder().credentials().authorities());
  }

  void showRenewal() {
    renewals.show(lane.handshaker().folder().credentials().certificate(), this::send);
  }

  void announceDirectory() {
    gossip.announce();
  }

  void attend() {
    // A backlog probes by itself, so a dead node cannot pin memory even if nobody asks after it.
    if (link.isCongested()) {
      probed.set(true);
    }
    if (probed.get() && tick(thread.now())) {
      thread.watch(this);
    }
    write();
  }

  @Override
  public boolean tick(long now) {
    if (over) {
      return false;
    }
    if (probed.get()) {
      liveness.ask(now);
    }
    if (liveness.isSuspect(now) && !link.isSuspected()) {
      link.suspect();
      send(Frame.UNHEARD);
    }
    return switch (liveness.step(now)) {
      case REST -> false;
      case WAIT -> true;
      case PING -> {
        // Cleared first: the ping then follows every frame sent before a probe that it answers.
        probed.set(false);
        liveness.kernelMeasured(connection.roundTripNanos());
        liveness.kernelMeasuredLeast(connection.leastRoundTripNanos());
        lane.metrics().pings().increment();
        send(Frame.PING);
        yield true;
      }
      case GIVE_UP -> {
        link.lose("it did not answer a ping");
        yield false;
      }
    };
  }

  @Override
  public void heard(Connection from, int bytes) {
    lane.metrics().bytesReceived().increment(bytes);
    if (liveness.heard(bytes, thread.now())) {
      send(Frame.READING);
    }
    // A flood is held back by TCP, and not decrypted only to be dropped. Reading never stops for
    // long, since the other end may be waiting for us in the same way.
    if (lane.lane() != Lane.REPLICATION && share.isFilling()) {
      connection.pauseReading(PAUSE_NANOS);
    }
  }

  @Override
  public void received(Connection from, Frame frame) {
    switch (frame.kind()) {
      case DATA -> lane.deliver(link.node(), frame.payload());
      case SEAL_KEY -> link.sealKeys().accept(frame);
      case PING -> send(Frame.PONG);
      case PONG -> {
        liveness.ponged(thread.now());
        link.clear();
      }
      case READING -> {}
      case UNHEARD -> {
        liveness.unheard();
        link.probe();
      }
      case CERTIFICATE -> renewals.received(frame);
      case SERIAL -> gossip.receivedSerial(frame);
      case DIRECTORY -> gossip.receivedDirectory(frame);
      case HELLO, REFUSAL, OFFER, ACCEPT, DISMISSAL, FAREWELL ->
          throw new MalformedException("a frame of kind " + frame.kind() + " came out of turn");
    }
  }

  @Override
  public void writable(Connection which) {
    link.wake();
  }

  private void send(Frame frame) {
    if (!over) {
      sendQueue.add(frame);
      link.wake();
    }
  }

  /** Only as much as the socket takes: the rest stays in the send queue, where it is counted. */
  private void write() {
    for (int turn = 0; turn < WRITES_IN_A_TURN; turn++) {
      if (over || sendQueue.heldBytes() == 0 || !connection.isWritable()) {
        return;
      }
      ByteBuffer bytes = connection.emptyBuffer();
      sendQueue.take(bytes);
      if (bytes.flip().hasRemaining()) {
        lane.metrics().writes().increment();
        lane.metrics().bytesSent().increment(bytes.remaining());
        liveness.wrote();
        connection.write(bytes);
      }
    }
    thread.after(0, link::wake);
  }
}
