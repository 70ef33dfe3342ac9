/**
 * What all parts of a node need to know about their process: what a failure on a thread means
 * ({@link org.peerlog.peer.process.Failures}), whether a thread gets on, and how many files may be
 * open. It depends on no other package.
 */
package org.peerlog.peer.process;
