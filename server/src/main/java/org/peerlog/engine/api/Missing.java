package org.peerlog.engine.api;

import java.util.Locale;
import org.peerlog.directory.Peer;

/** A peer that was called and could not answer. */
public record Missing(String peer, Reason reason, String detail) {
  public static Missing unreachable(Peer peer) {
    return new Missing(
        peer.name().toString(), Reason.UNREACHABLE, "neither of its copies could be reached");
  }

  public boolean isUnreachable() {
    return reason == Reason.UNREACHABLE;
  }

  public enum Reason {
    UNREACHABLE,
    DEADLINE,
    UNKNOWN_PEER,
    UNKNOWN_RELATION,
    DENIED,
    NOT_STRATIFIED,
    EVALUATION_ERROR,
    LIMIT,
    VERSION_GONE,
    /** A call fits none of its relation's modes. To clients this is {@code denied}. */
    NO_MODE;

    /** The name in the HTTP API. */
    public String code() {
      return (this == NO_MODE ? DENIED : this).name().toLowerCase(Locale.ROOT);
    }
  }
}
