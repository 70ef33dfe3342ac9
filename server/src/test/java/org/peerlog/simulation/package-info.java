/**
 * The shipping engine on a simulated network, in one thread and in virtual time. One seed decides
 * everything, so a failure replays exactly. Start at {@link org.peerlog.simulation.Simulation}.
 */
package org.peerlog.simulation;
