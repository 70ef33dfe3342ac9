package org.peerlog.acceptance.faults.load;

import java.time.Duration;

/**
 * How hard the clients press. Each is bound to one node, so a paused node holds up only its own.
 *
 * @param rest after each request
 */
public record Pace(int askersPerNode, int writersPerNode, Duration rest, Duration deadline) {}
