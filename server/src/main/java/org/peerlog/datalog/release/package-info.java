/**
 * What this release of Peerlog is called, and which formats it reads and writes. Start with {@link
 * org.peerlog.datalog.release.Release}. It depends on no other package.
 */
package org.peerlog.datalog.release;
