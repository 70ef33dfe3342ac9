/**
 * Which queries run now, which wait, and which are refused as busy. Start at {@code
 * AdmissionQueue}, a state machine that {@link org.peerlog.node.admission.Admissions} drives. It
 * judges by a {@code Forecast}, which each worker's {@link org.peerlog.node.admission.LoadMonitor}
 * feeds.
 */
package org.peerlog.node.admission;
