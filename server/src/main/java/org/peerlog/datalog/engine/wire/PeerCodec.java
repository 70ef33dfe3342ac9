package org.peerlog.datalog.engine.wire;

import java.util.List;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/** The bytes of what several kinds of frame say about peers: versions, work and failures. */
final class PeerCodec {
  // The flags of one peer's work in a report.
  private static final int HAS_LOSSES = 1;
  private static final int HAS_TWO_REPLICAS = 2;
  private static final int IS_NARROWED = 4;
  private static final int HAS_TIME = 8;

  /** The last of the year 9999. */
  private static final long LAST_SECOND = 253_402_300_799L;

  private static final List<Missing.Reason> REASONS = List.of(Missing.Reason.values());

  private PeerCodec() {}

  static void encodePeerWork(List<Message.PeerWork> peers, ByteWriter out) {
    out.putVarint(peers.size());
    for (Message.PeerWork work : peers) {
      out.putVarint(work.peer())
          .putVarint(work.version())
          .putVarint(work.epoch())
          .putVarint(work.factsRead())
          .putVarint(work.tuplesShipped());
      LossAges losses = work.losses();
      boolean hasLosses = !losses.equals(LossAges.NONE);
      out.putByte(
          (hasLosses ? HAS_LOSSES : 0)
              | (losses.hasTwoReplicas() ? HAS_TWO_REPLICAS : 0)
              | (work.isNarrowed() ? IS_NARROWED : 0)
              | (work.writtenSeconds() > 0 ? HAS_TIME : 0));
      if (hasLosses) {
        out.putVarint(losses.ownMillis()).putVarint(losses.partnersMillis());
      }
      if (losses.hasTwoReplicas()) {
        out.putVarint(losses.skippedMillis());
      }
      if (work.writtenSeconds() > 0) {
        out.putVarint(work.writtenSeconds());
      }
    }
  }

  static List<Message.PeerWork> peerWork(ByteReader in) {
    return Fields.list(in, () -> workOfOnePeer(in));
  }

  private static Message.PeerWork workOfOnePeer(ByteReader in) {
    int peer = in.getInt();
    long version = in.getVarint();
    long epoch = in.getVarint();
    long factsRead = in.getVarint();
    long tuplesShipped = in.getVarint();
    int flags = in.getInt(HAS_LOSSES | HAS_TWO_REPLICAS | IS_NARROWED | HAS_TIME);
    LossAges losses =
        (flags & HAS_LOSSES) == 0 ? LossAges.NONE : new LossAges(in.getInt(), in.getInt());
    if ((flags & HAS_TWO_REPLICAS) != 0) {
      losses = losses.withTwoReplicas(in.getInt());
    }
    return new Message.PeerWork(
        peer,
        version,
        epoch,
        factsRead,
        tuplesShipped,
        losses,
        (flags & IS_NARROWED) != 0,
        (flags & HAS_TIME) == 0 ? 0 : Math.clamp(in.getVarint(), 0, LAST_SECOND));
  }

  static void encodeFailures(List<Message.Failure> failures, ByteWriter out) {
    out.putVarint(failures.size());
    for (Message.Failure failure : failures) {
      Missing missing = failure.missing();
      out.putVarint(failure.level())
          .putString(missing.peer())
          .putVarint(REASONS.indexOf(missing.reason()))
          .putString(missing.detail());
    }
  }

  static List<Message.Failure> failures(ByteReader in) {
    return Fields.list(
        in,
        () ->
            new Message.Failure(
                in.getInt(Codec.MAX_LEVEL),
                new Missing(
                    in.getString(), REASONS.get(in.getInt(REASONS.size() - 1)), in.getString())));
  }

  static void encodeVersions(List<Message.Version> versions, ByteWriter out) {
    out.putVarint(versions.size());
    versions.forEach(each -> out.putVarint(each.peer()).putVarint(each.version()));
  }

  static List<Message.Version> versions(ByteReader in) {
    return Fields.list(in, () -> new Message.Version(in.getInt(), in.getVarint()));
  }

  static void encodeCheckedVersions(List<Message.CheckedVersion> versions, ByteWriter out) {
    out.putVarint(versions.size());
    for (Message.CheckedVersion each : versions) {
      out.putVarint(each.peer()).putVarint(each.version()).putVarint(each.epoch());
    }
  }

  static List<Message.CheckedVersion> checkedVersions(ByteReader in) {
    return Fields.list(
        in, () -> new Message.CheckedVersion(in.getInt(), in.getVarint(), in.getVarint()));
  }
}
