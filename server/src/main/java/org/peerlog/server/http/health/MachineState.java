package org.peerlog.server.http.health;

import java.time.Instant;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.LinkState;

/**
 * How a node's machine stands at one moment.
 *
 * @param freeBytes on the disk of the node's data
 * @param neededBytes the free space that it takes to rewrite the largest store
 * @param consoleExpiry null if the console has no certificate of its own
 * @param diskFormat the one that the node writes
 */
public record MachineState(
    long freeBytes,
    long diskBytes,
    long neededBytes,
    Instant certificateExpiry,
    @Nullable Instant consoleExpiry,
    int diskFormat,
    Membership membership,
    IntFunction<LinkState> linkTo) {
  /** What the latest directory that a node has heard of makes of it. */
  public enum Membership {
    CURRENT,
    /** Its certificate is by a former key of the authority's. */
    OLD_CERTIFICATE,
    /** It has refused that directory, though the authority signed it. */
    REFUSES_DIRECTORY,
    /** Its key is not listed. */
    REMOVED
  }
}
