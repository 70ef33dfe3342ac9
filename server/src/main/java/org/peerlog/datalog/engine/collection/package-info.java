/**
 * Flat collections for the engine, which use few objects however much they hold. Start at {@link
 * org.peerlog.datalog.engine.collection.RowSet}.
 */
package org.peerlog.datalog.engine.collection;
