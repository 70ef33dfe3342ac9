package org.peerlog.datalog.engine.wire;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/** Every {@link Message.Notice} is a code and one number, which is a node, a peer or a time. */
final class NoticeCodec {
  private static final int LINK_LOST = 0;
  private static final int COPY_UNAVAILABLE = 1;
  private static final int TOO_BIG = 2;
  private static final int NODE_FULL = 3;
  private static final int BUG = 4;
  private static final int LINK_SILENT = 5;
  private static final int ORIGIN_UNKNOWN = 6;
  private static final int STALE_KEY = 7;
  private static final int BACKLOG = 8;
  private static final int LEASE_DUE = 10;
  private static final int OUTDATED = 11;

  private NoticeCodec() {}

  static ByteWriter write(Message.Notice notice, ByteWriter out) {
    return switch (notice) {
      case Message.Fault(_, _, FaultCause.AtNode cause) ->
          out.putVarint(codeOf(cause)).putVarint(cause.node());
      case Message.Fault(_, _, FaultCause.AtPeer cause) ->
          out.putVarint(codeOf(cause)).putVarint(cause.peer());
      case Message.Overloaded _ -> out.putVarint(BACKLOG);
      case Message.LeaseDue(_, _, int ageMillis) -> out.putVarint(LEASE_DUE).putVarint(ageMillis);
    };
  }

  static Message.Notice read(long query, long attempt, ByteReader in) {
    int code = in.getInt();
    return switch (code) {
      case BACKLOG -> new Message.Overloaded(query, attempt);
      case LEASE_DUE -> new Message.LeaseDue(query, attempt, in.getInt());
      default -> new Message.Fault(query, attempt, readCause(code, in));
    };
  }

  private static int codeOf(FaultCause cause) {
    return switch (cause) {
      case FaultCause.LinkLost _ -> LINK_LOST;
      case FaultCause.LinkSilent _ -> LINK_SILENT;
      case FaultCause.OriginUnknown _ -> ORIGIN_UNKNOWN;
      case FaultCause.StaleKey _ -> STALE_KEY;
      case FaultCause.CopyUnavailable _ -> COPY_UNAVAILABLE;
      case FaultCause.TooBig _ -> TOO_BIG;
      case FaultCause.NodeFull _ -> NODE_FULL;
      case FaultCause.Bug _ -> BUG;
      case FaultCause.Outdated _ -> OUTDATED;
    };
  }

  private static FaultCause readCause(int code, ByteReader in) {
    return switch (code) {
      case LINK_LOST -> new FaultCause.LinkLost(in.getInt(Codec.MAX_NODE));
      case LINK_SILENT -> new FaultCause.LinkSilent(in.getInt(Codec.MAX_NODE));
      case ORIGIN_UNKNOWN -> new FaultCause.OriginUnknown(in.getInt(Codec.MAX_NODE));
      case STALE_KEY -> new FaultCause.StaleKey(in.getInt(Codec.MAX_NODE));
      case COPY_UNAVAILABLE -> new FaultCause.CopyUnavailable(in.getInt());
      case TOO_BIG -> new FaultCause.TooBig(in.getInt());
      case NODE_FULL -> new FaultCause.NodeFull(in.getInt());
      case BUG -> new FaultCause.Bug(in.getInt());
      case OUTDATED -> new FaultCause.Outdated(in.getInt());
      default -> throw new MalformedException("unknown kind of fault");
    };
  }
}
