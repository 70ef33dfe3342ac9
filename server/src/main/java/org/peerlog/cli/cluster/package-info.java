/** Commands that start and stop node processes, and the demo. */
package org.peerlog.cli.cluster;
