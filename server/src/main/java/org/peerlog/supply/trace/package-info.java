/**
 * The origin's half of the forms {@code recalls} and {@code screen}. Each is one walk, which
 * fetches the records that {@link org.peerlog.supply.rules.TraceRules} derives at the makers. Start
 * with {@link org.peerlog.supply.trace.Trace}.
 *
 * <p>The records make a {@code LotGraph}. A form marks some of its edges with findings, and {@code
 * Reach} finds the starts above them. The graph, the starts, the statements and the findings all
 * lie in arrays that can spill.
 */
package org.peerlog.supply.trace;
