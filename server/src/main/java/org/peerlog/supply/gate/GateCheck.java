package org.peerlog.supply.gate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;

/**
 * Looks for one kind of slip in what a write would leave. One instance serves every write, and its
 * memory must not grow with theirs.
 */
interface GateCheck {
  /** The name by which a client may skip it, if it has one. */
  default @Nullable Check name() {
    return null;
  }

  /** The standard tables whose columns it must understand. */
  List<String> tables();

  void check(Proposal write, LoadNotes notes);
}
