/**
 * How a node shares anything among those who ask: between members first, and then between the
 * tokens of each member. So a member gains nothing against other members by using many tokens, nor
 * a token against other tokens by sending many requests.
 *
 * <p>{@link org.peerlog.datalog.fairness.Asker} says who is asking. What is held, such as memory or
 * connections, is counted in {@link org.peerlog.datalog.fairness.Shares}, and taken back from
 * whoever has the most. What is spent, such as time, is counted in {@link
 * org.peerlog.datalog.fairness.Usage}, and a {@link org.peerlog.datalog.fairness.FairQueue} gives
 * the next turn to whoever has had the least.
 *
 * <p>Depends on nothing, and has no thread, lock or clock, so the engine may use it. Ties are
 * always broken in the same way, so a simulation can be replayed.
 */
package org.peerlog.datalog.fairness;
