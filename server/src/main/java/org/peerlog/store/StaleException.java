package org.peerlog.store;

import java.util.Set;

/**
 * Refuses a {@link Write.Difference}, since some of its relations may have been written after the
 * version that it was worked out from. Nothing has changed.
 */
public final class StaleException extends RuntimeException {
  private final transient Set<String> relations;

  public StaleException(Set<String> relations) {
    super("these relations were written meanwhile: " + relations, null, false, false);
    this.relations = relations;
  }

  public Set<String> relations() {
    return relations;
  }
}
