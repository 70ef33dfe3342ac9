package org.peerlog.keelworks.graph;

import java.util.function.LongConsumer;

/**
 * One family of the graph's parts and edges.
 *
 * <p>Invariant: {@code users} is exactly the inverse of {@code components}. Either may repeat an
 * edge, and both accept any part of the graph.
 */
interface Wiring {
  /** The parts of this family that a peer makes in one programme. */
  void parts(int peer, int programme, LongConsumer out);

  void components(long part, LongConsumer out);

  void users(long part, LongConsumer out);
}
