/**
 * Stores kept in RocksDB. Start at {@link org.peerlog.store.rocks.RocksStores}.
 *
 * <ul>
 *   <li>A copy: {@code RocksStore} owns a folder, and the {@code StoreState} open in it.
 *   <li>A state is a {@code Log} of entries, a {@code Catalog} of rules, and {@code facts}, all in
 *       one {@code database}.
 *   <li>{@code RocksSnapshot} reads a version, mostly through {@code read}, and {@code Retention}
 *       forgets old ones.
 *   <li>A state goes to the other copy as {@code Records}, and into a backup as {@code
 *       CheckpointFiles}.
 * </ul>
 */
package org.peerlog.store.rocks;
