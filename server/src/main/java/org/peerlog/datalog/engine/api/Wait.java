package org.peerlog.datalog.engine.api;

import java.util.Locale;

/** A peer that a running query is waiting for. Unlike {@link Missing}, this is not final. */
public record Wait(String peer, Reason reason) {
  public enum Reason {
    /** Neither of its copies can be used. The query goes on if one comes back in time. */
    UNREACHABLE,
    /** It has been sent work, and nothing has been heard from any peer for a while. */
    SLOW;

    /** The name in the HTTP API. */
    public String code() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
