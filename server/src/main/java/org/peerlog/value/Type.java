package org.peerlog.value;

import java.util.Locale;

/** What a stored column may hold. */
public enum Type {
  INT,
  TEXT;

  public boolean admits(Value value) {
    return (this == INT) == (value instanceof Int);
  }

  /** The name in a declaration. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
