/**
 * One log for the small writes of all a node's stores, so that they share syncs. Start at {@link
 * org.peerlog.store.rocks.commit.CommitLog}.
 */
package org.peerlog.store.rocks.commit;
