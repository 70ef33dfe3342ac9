package org.peerlog.peer.replication;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * A hostile primary that meets its replica properly, so that what it sends next is acted on. Each
 * supplier gives the frames of one meeting.
 */
public final class HostileCatchUp {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final int AHEAD_BYTES = 16 << 20;
  private static final int EPOCH_BYTES = 24;

  /** By reconciliation, the version at which the replica has said that its log ends. */
  private final Map<Long, Long> ends = new ConcurrentHashMap<>();

  private final Map<Long, Long> confirmed = new ConcurrentHashMap<>();
  private final Directory directory;
  private final Peer peer;

  public HostileCatchUp(Directory directory, Peer peer) {
    this.directory = directory;
    this.peer = peer;
  }

  public void received(byte[] bytes) {
    ReplicationFrame frame = ReplicationFrame.decode(bytes);
    if (frame.message() instanceof ReplicationMessage.Welcome welcome) {
      ends.put(frame.reconciliation(), welcome.summary().end().version());
    } else if (frame.message() instanceof ReplicationMessage.Confirm confirm) {
      confirmed.put(frame.reconciliation(), confirm.taken());
    }
  }

  /** The rules, and then frames of so many entries, each of which has an epoch of its own. */
  public Supplier<byte[]> entries(long id, byte[] rules, byte[] payload, int count) {
    return meeting(
        id,
        2,
        frame -> {
          long end = ends.getOrDefault(id, 0L);
          long first = frame == 0 ? end + 1 : end + 2 + (frame - 1) * count;
          return new ReplicationMessage.Entries(
              LongStream.range(first, first + (frame == 0 ? 1 : count))
                  .mapToObj(version -> new Entry(version, version, frame == 0 ? rules : payload))
                  .toList());
        });
  }

  /** A checkpoint of so many pieces of about that size, full of epochs that are well formed. */
  public Supplier<byte[]> checkpoint(long id, int pieces, int bytesEach) {
    int epochs = Math.ceilDiv(bytesEach, EPOCH_BYTES);
    return meeting(
        id,
        AHEAD_BYTES / (epochs * EPOCH_BYTES + FrameQuota.OVERHEAD_BYTES),
        frame ->
            frame >= pieces
                ? new ReplicationMessage.Install(pieces)
                : new ReplicationMessage.Piece(frame, epochs(frame * epochs, epochs)));
  }

  private static byte[] epochs(long first, int count) {
    var out = new ByteWriter(count * EPOCH_BYTES);
    if (first == 0) {
      out.putBytes(new byte[5 + Long.BYTES]); // The progress of an empty store.
    }
    for (long version = first; version < first + count; version++) {
      out.putVarint(0).putBytes(MetadataKeys.EPOCH.at(version)).putBytes(new byte[Long.BYTES]);
    }
    return out.toArray();
  }

  /** Asks for all that the replica has, and confirms frames without reading them. */
  public Supplier<byte[]> confirmations(long id, long step) {
    return meeting(
        id,
        Long.MAX_VALUE,
        frame ->
            frame == 0
                ? new ReplicationMessage.Fetch(Position.START)
                : new ReplicationMessage.Confirm(frame * step, Position.START));
  }

  /** It sends only so many frames ahead, since a dropped link would end the meeting. */
  private Supplier<byte[]> meeting(
      long id, long ahead, LongFunction<ReplicationMessage> afterHello) {
    var next = new AtomicLong(-1);
    return () -> {
      long frame = next.getAndIncrement();
      Instant limit = Instant.now().plus(PATIENCE);
      while ((frame == 0 ? !ends.containsKey(id) : frame - confirmed.getOrDefault(id, 0L) > ahead)
          && Instant.now().isBefore(limit)) {
        LockSupport.parkNanos(1_000_000);
      }
      return new ReplicationFrame(peer.name(), id, frame < 0 ? hello() : afterHello.apply(frame))
          .encode();
    };
  }

  private ReplicationMessage hello() {
    String key = directory.keyOf(peer.primary());
    return new ReplicationMessage.Hello(
        LogSummary.UNKNOWN,
        new ReplicationMessage.Introduction(
            directory.moves(peer).placedAtMillis(), key, 0, Reached.NOTHING));
  }
}
