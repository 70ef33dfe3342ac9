/**
 * Holds a history to the promises. Start at {@link org.peerlog.acceptance.faults.check.Checker}.
 */
package org.peerlog.acceptance.faults.check;
