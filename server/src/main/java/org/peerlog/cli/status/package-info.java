/** {@code peerlog status}: whether all is well with a member's peer. */
package org.peerlog.cli.status;
