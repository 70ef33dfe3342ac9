package org.peerlog.http.health;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How a node's machine stands at one moment.
 *
 * @param freeBytes on the disk of the node's data
 * @param consoleExpiry null if the console has no certificate of its own
 * @param diskFormat the one that the node writes
 */
public record MachineState(
    long freeBytes,
    long diskBytes,
    Instant certificateExpiry,
    @Nullable Instant consoleExpiry,
    int diskFormat) {}
