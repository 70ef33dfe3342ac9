/** An owner's commands for who may ask, and who did. */
package org.peerlog.cli.access;
