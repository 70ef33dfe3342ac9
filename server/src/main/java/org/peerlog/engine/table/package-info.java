/**
 * Flat collections for a query's tables: few objects, however many rows. Start at {@link
 * org.peerlog.engine.table.RowSet}.
 */
package org.peerlog.engine.table;
