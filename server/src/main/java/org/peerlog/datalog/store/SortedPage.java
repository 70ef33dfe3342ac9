package org.peerlog.datalog.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some facts from {@link Snapshot#readSorted}, as sort keys in rising order.
 *
 * @param resume where the next page starts; null after the last
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SortedPage(List<byte[]> facts, byte @Nullable [] resume) {}
