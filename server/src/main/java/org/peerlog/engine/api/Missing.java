package org.peerlog.engine.api;

import java.util.Locale;

/** A peer that was called and could not answer. */
public record Missing(String peer, Reason reason, String detail) {
  public enum Reason {
    UNREACHABLE,
    DEADLINE,
    UNKNOWN_PEER,
    UNKNOWN_RELATION,
    DENIED,
    NOT_STRATIFIED,
    EVALUATION_ERROR,
    LIMIT,
    VERSION_GONE;

    /** The name in the HTTP API. */
    public String code() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
