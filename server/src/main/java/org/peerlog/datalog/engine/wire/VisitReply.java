package org.peerlog.datalog.engine.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * To the origin: all that a node has made of one {@link Visit}. Nothing is left in the node's
 * hands. A call that has no entry here was not run, for want of room, and is to be sent again.
 *
 * @param visit its id
 * @param credit how many calls the next visit of a long walk may have; at least one
 * @param peers each that an entry is of, always with its version's epoch
 * @param failures of peers whose version is gone, or that are out of fuel
 * @param messages between pairs of peers, as if no two shared a node
 * @param records a run of {@link RecordEntry}s
 * @param confirmations null unless the visit has held records
 * @param consults only for an origin of {@link SealedConsults#FIRST_WIRE_VERSION}
 * @param heights a code of {@link Heights} for each call of its records, or none at all
 */
public record VisitReply(
    long query,
    long attempt,
    int visit,
    CriticalPath criticalPath,
    int credit,
    List<Message.PeerWork> peers,
    List<Message.Failure> failures,
    int messages,
    Row records,
    Paths paths,
    @Nullable Confirmations confirmations,
    SealedConsults.InReply consults,
    byte[] heights)
    implements Message.OfVisit {
  public static final byte[] NO_HEIGHTS = {};

  /**
   * @param hints one for each call that has reached a link: the period, its ticket, and its path
   * @param nonce with which the replies are locked
   * @param replies to those of the checks that have one
   * @param versions those that the checks have read. They are not yet the query's.
   * @param lossMillis see {@link Message.PathNotes#lossMillis}
   */
  public record Paths(
      List<byte[]> hints,
      long nonce,
      List<Checked> replies,
      List<Message.CheckedVersion> versions,
      long lossMillis) {
    public static final Paths NONE = new Paths(List.of(), 0, List.of(), List.of(), LossAges.NEVER);
  }

  /**
   * @param locked under the link's ticket
   */
  public record Checked(Visit.Check check, byte[] locked) {}

  // The bits of the flags. A part that a later version adds is to have one, and to come last.
  private static final int HAS_PATHS = 1;
  private static final int HAS_CONFIRMATIONS = 2;
  private static final int HAS_CONSULTS = 4;
  private static final int HAS_HEIGHTS = 8;

  /**
   * @param packed the records, which may have been compressed
   */
  void writeTo(ByteWriter out, Row packed) {
    boolean hasPaths = !paths.equals(Paths.NONE);
    out.putVarint(visit)
        .putVarint(
            (hasPaths ? HAS_PATHS : 0)
                | (confirmations == null ? 0 : HAS_CONFIRMATIONS)
                | (consults.isEmpty() ? 0 : HAS_CONSULTS)
                | (heights.length == 0 ? 0 : HAS_HEIGHTS));
    Fields.put(criticalPath, out).putVarint(credit - 1);
    PeerCodec.encodePeerWork(peers, out);
    PeerCodec.encodeFailures(failures, out);
    out.putVarint(messages).putRow(packed);
    if (hasPaths) {
      out.putVarint(paths.hints.size());
      paths.hints.forEach(out::putBytes);
      out.putLong(paths.nonce).putVarint(paths.replies.size());
      for (Checked each : paths.replies) {
        each.check.link().writeTo(out.putVarint(each.check.period())).putBytes(each.locked);
      }
      PeerCodec.encodeCheckedVersions(paths.versions, out);
      out.putVarint(paths.lossMillis);
    }
    if (confirmations != null) {
      confirmations.writeTo(out);
    }
    if (!consults.isEmpty()) {
      consults.writeTo(out);
    }
    if (heights.length > 0) {
      out.putBytes(heights);
    }
  }

  static VisitReply readFrom(long query, long attempt, ByteReader in) {
    int visit = in.getInt();
    int flags = in.getInt(HAS_PATHS | HAS_CONFIRMATIONS | HAS_CONSULTS | HAS_HEIGHTS);
    CriticalPath criticalPath = Fields.criticalPath(in);
    int credit = 1 + in.getInt(Integer.MAX_VALUE - 1);
    List<Message.PeerWork> peers = PeerCodec.peerWork(in);
    List<Message.Failure> failures = PeerCodec.failures(in);
    int messages = in.getInt();
    Row records = in.getRow(new Row());
    if (CompressedEntries.isCompressed(records)) {
      byte[] expanded = CompressedEntries.expand(records);
      records.wrap(expanded, 0, expanded.length);
    }
    Paths paths = (flags & HAS_PATHS) == 0 ? Paths.NONE : readPaths(in);
    return new VisitReply(
        query,
        attempt,
        visit,
        criticalPath,
        credit,
        peers,
        failures,
        messages,
        records,
        paths,
        (flags & HAS_CONFIRMATIONS) == 0 ? null : Confirmations.readFrom(in),
        (flags & HAS_CONSULTS) == 0
            ? SealedConsults.InReply.NONE
            : SealedConsults.InReply.readFrom(in),
        (flags & HAS_HEIGHTS) == 0 ? NO_HEIGHTS : in.getBytes());
  }

  private static Paths readPaths(ByteReader in) {
    return new Paths(
        Fields.list(in, in::getBytes),
        in.getLong(),
        Fields.list(
            in,
            () -> new Checked(new Visit.Check(in.getInt(), SubgoalId.readFrom(in)), in.getBytes())),
        PeerCodec.checkedVersions(in),
        in.getVarint());
  }
}
