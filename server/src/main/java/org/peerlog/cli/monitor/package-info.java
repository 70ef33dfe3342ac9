/**
 * The daily audit of all products, and the digest of what it found anew. Start at {@link
 * org.peerlog.cli.monitor.Monitor}.
 */
package org.peerlog.cli.monitor;
