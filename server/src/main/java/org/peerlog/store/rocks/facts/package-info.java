/**
 * Versioned facts as bytes. Start at {@link org.peerlog.store.rocks.facts.Events}, which are packed
 * into a {@code Bucket} by the {@code FactWriter}, and read as a {@code BucketImage}, as {@code
 * Holdings} or by a {@code Scan}.
 */
package org.peerlog.store.rocks.facts;
