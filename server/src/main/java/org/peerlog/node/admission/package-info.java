/**
 * Which queries run now, which wait, and which are refused as busy. Start at {@code Lobby}, a state
 * machine that {@link org.peerlog.node.admission.Admissions} drives.
 */
package org.peerlog.node.admission;
