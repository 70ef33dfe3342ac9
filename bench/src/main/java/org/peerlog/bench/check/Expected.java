package org.peerlog.bench.check;

import java.util.BitSet;

/**
 * What a complete answer must be, and the least work that it takes.
 *
 * @param factsNeeded the stored facts keyed by a part that the question reaches, leaving out the
 *     links that lead the other way through the graph
 * @param hops the fewest peer-to-peer steps from the origin that reach them all
 * @param witnesses peers without which the answer can't be known, so the verdict must list them
 */
public record Expected(Digest digest, long factsNeeded, int hops, BitSet witnesses) {}
