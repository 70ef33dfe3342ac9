package org.peerlog.datalog.store;

import java.util.Set;

/**
 * Refuses a write, since what it was worked out from may have changed; see {@link Write.Basis}.
 * Nothing has been saved.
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
