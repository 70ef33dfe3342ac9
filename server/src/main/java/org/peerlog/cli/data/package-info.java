/** The command that reads, checks and installs the rules of a peer. */
package org.peerlog.cli.data;
