/** The commands that save a peer to a file, and bring it back from one. */
package org.peerlog.cli.backup;
