/**
 * Stores kept in RocksDB. Start at {@link org.peerlog.store.rocks.RocksStores}.
 *
 * <ul>
 *   <li>A copy: {@code RocksStore} owns a {@code StoreFolder}, and the {@code State} open in it.
 *   <li>What is on disk: {@code Events} and {@code Bucket} for facts, {@code Catalog} for rules,
 *       {@code Log} for entries.
 *   <li>Writing: {@code FactWriter}; and {@code Retention}, which forgets.
 *   <li>Reading: {@code RocksSnapshot}, from the {@code BucketCache} or by a {@code Scan}.
 * </ul>
 */
package org.peerlog.store.rocks;
