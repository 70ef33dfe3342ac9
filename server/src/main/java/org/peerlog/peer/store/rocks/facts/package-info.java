/**
 * Versioned facts as bytes. Start at {@link org.peerlog.peer.store.rocks.facts.Events}, which are
 * packed into a {@code Bucket} by the {@code FactWriter}, and read by a {@code Scan} or, for a hash
 * index, as {@code Holdings}.
 */
package org.peerlog.peer.store.rocks.facts;
