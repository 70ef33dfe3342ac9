/**
 * The benchmark. It reaches the system only through its public interface, so it can measure any
 * version. Start at {@link org.peerlog.bench.Main}.
 */
package org.peerlog.bench;
