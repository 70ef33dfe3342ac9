package org.peerlog.http.load;

import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Staging;

/**
 * Looks at a load together with the stored facts, before anything is saved. One instance serves
 * every load, and its memory must not grow with theirs.
 */
public interface LoadCheck {
  /** The name by which a client may skip it, if it has one. */
  default @Nullable Check name() {
    return null;
  }

  /** Runs once, before the comparison, and may put other rows in place of those given. */
  default void rewrite(LoadRequest request, Staging staging) {}

  /** Runs again, with new notes, if the load's relations are written before it is saved. */
  void check(LoadRequest request, Comparison staged, LoadNotes notes);
}
