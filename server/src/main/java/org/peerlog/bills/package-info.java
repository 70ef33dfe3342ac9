/**
 * Works out what an import of bills of materials changes in a peer's facts. It runs at the primary,
 * since a loader's token may not read them. Depends on the store's snapshots, and does no other
 * I/O. Start at {@link org.peerlog.bills.ImportPlan}.
 */
package org.peerlog.bills;
