/** What clients sent and got back, and what was done to the nodes meanwhile. Plain data. */
package org.peerlog.acceptance.faults.history;
