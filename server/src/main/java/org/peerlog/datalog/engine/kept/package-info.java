/**
 * What an origin keeps of its walks' records from one query to the next. Start at {@link
 * org.peerlog.datalog.engine.kept.KeptStore}. It may use {@code wire}, and reaches the disk only
 * through {@link org.peerlog.datalog.engine.kept.KeptFiles}.
 */
package org.peerlog.datalog.engine.kept;
