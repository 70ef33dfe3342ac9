/**
 * Flat collections for a query's tables: few objects, however many rows. Start at {@link
 * org.peerlog.engine.table.RowSet}; a {@link org.peerlog.engine.table.DedupSet} is for rows that
 * are never wanted back.
 */
package org.peerlog.engine.table;
