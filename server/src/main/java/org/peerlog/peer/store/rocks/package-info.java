/**
 * Stores kept in RocksDB. Start at {@link org.peerlog.peer.store.rocks.RocksStores}.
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
 *
 * <p>What a node does about damage to:
 *
 * <ul>
 *   <li>The end of the write-ahead log: It keeps the writes before the damage, as after a power
 *       cut, and takes the rest from the partner.
 *   <li>The manifest, while the node runs: It writes a new one, at the daily check, before a
 *       checkpoint or at a clean stop.
 *   <li>A table of the replication log, while the node runs: It drops that log, which holds no fact
 *       of its own. A partner that is behind gets a checkpoint.
 *   <li>A table, the rest of the write-ahead log, the manifest or another file of the database,
 *       also if a sector can't be read: It logs "is corrupt", moves the database to {@code
 *       data/peers/PEER/damaged/}, and fills a new one from the partner. Tables are checked after
 *       each start and once a day, as well as whenever they are read.
 *   <li>A hash index file: It drops the file, and builds it again.
 *   <li>{@code FORMAT}, {@code metadata}, {@code note} or a file of tokens: It writes the file
 *       again, with the partner's help.
 * </ul>
 */
package org.peerlog.peer.store.rocks;
