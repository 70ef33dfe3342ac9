/**
 * Versioned facts as bytes. Start at {@link org.peerlog.store.rocks.facts.Events}, which are packed
 * into a {@code Bucket} by the {@code FactWriter}, and read from the {@code BucketCache} or by a
 * {@code Scan}.
 */
package org.peerlog.store.rocks.facts;
