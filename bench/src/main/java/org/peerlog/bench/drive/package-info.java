/**
 * Open-loop load, the same for every system measured. Start at {@link
 * org.peerlog.bench.drive.Driver}.
 */
package org.peerlog.bench.drive;
