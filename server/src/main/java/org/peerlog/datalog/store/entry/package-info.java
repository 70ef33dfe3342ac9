/**
 * How a write becomes a log entry: its checks, and its bytes. Knows nothing of how facts are laid
 * out on disk. Start at {@link org.peerlog.datalog.store.entry.Preparer}.
 */
package org.peerlog.datalog.store.entry;
