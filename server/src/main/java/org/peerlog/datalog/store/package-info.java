/**
 * One copy's versioned facts and rules. Depends on {@code language} and {@code value}. Readers
 * start at {@link org.peerlog.datalog.store.Snapshot}.
 */
package org.peerlog.datalog.store;
