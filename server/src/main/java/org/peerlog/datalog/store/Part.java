package org.peerlog.datalog.store;

/**
 * Some facts of a write that is too large for one {@link Entry}. Its parts go to the store first,
 * and count for nothing until the entry with the same version and epoch is appended.
 *
 * @param index counts from 0, so that a gap shows
 * @param payload means something only to a {@link Store}; not to be changed
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never copied.
public record Part(long version, long epoch, long index, byte[] payload) {}
