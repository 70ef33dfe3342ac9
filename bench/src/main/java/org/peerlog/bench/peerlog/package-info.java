/** Peerlog as a system to measure, through its launcher and its HTTP interface. */
package org.peerlog.bench.peerlog;
