/**
 * Which queries run now, which wait, and which are refused as busy. Start at {@code
 * AdmissionQueue}, a state machine that {@link org.peerlog.node.admission.Admissions} drives.
 */
package org.peerlog.node.admission;
