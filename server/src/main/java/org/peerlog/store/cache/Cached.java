package org.peerlog.store.cache;

/** A value in the cache. It starts at an offset in an array, where it never changes. */
@SuppressWarnings(
    "ArrayRecordComponent") // A view of the cache's own array, so a hit copies nothing.
public record Cached(byte[] array, int offset) {}
