/**
 * What a node signs when it answers, and how anyone checks that later with no network. Start at
 * {@link org.peerlog.peer.record.RecordSignature}. It depends on {@code trust} and the client's
 * values.
 */
package org.peerlog.peer.record;
