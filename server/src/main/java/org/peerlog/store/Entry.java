package org.peerlog.store;

/**
 * One write in a copy's log. Two entries with the same version and epoch are the same entry.
 *
 * @param payload means something only to a {@link Store}; not to be changed
 */
@SuppressWarnings("ArrayRecordComponent") // Payloads are large, and are never compared or copied.
public record Entry(long version, long epoch, byte[] payload) {}
