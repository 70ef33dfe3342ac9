package org.peerlog.access;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a caller may do at one peer. */
public enum Role {
  /** May ask questions, and sees only exported relations. */
  AUDITOR,
  /** May do everything. */
  OWNER;

  public boolean includes(Role other) {
    return this == OWNER || other == AUDITOR;
  }

  /** The name in files and in the HTTP API. */
  @JsonValue
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }
}
