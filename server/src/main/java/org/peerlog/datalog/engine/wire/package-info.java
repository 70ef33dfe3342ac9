/**
 * What nodes say to each other about a query, and its byte form. Start at {@link
 * org.peerlog.datalog.engine.wire.Message}.
 *
 * <p>What bounds the memory of frames (see {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>A frame, and each list in it: 8 MiB, and 131,072 items.
 *   <li>{@code Terms}, and the sets of a {@code Route}: 16 KiB, with 32 bytes for each peer and 9
 *       for each node; the site's account.
 *   <li>{@code BatchReader.headers}: one reference for each header in a batch that the site has
 *       paid for; 4,096 entries are read in a slice.
 *   <li>{@code CallHeaders}, {@code BatchWriter}: the site's account.
 *   <li>{@code ReturnAddress.negated}, {@code LevelCounts}: 4,096 levels.
 * </ul>
 */
package org.peerlog.datalog.engine.wire;
