package org.peerlog.peer.access;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a caller may do at one peer. */
public enum Role {
  /** May ask questions, and sees only exported relations. */
  AUDITOR,
  /** May do everything. */
  OWNER,
  /** May change facts and read their declarations. It can read no fact and no rule. */
  LOADER;

  /** The name in files and in the HTTP API. */
  @JsonValue
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }
}
