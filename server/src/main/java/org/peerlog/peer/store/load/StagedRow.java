package org.peerlog.peer.store.load;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;

/**
 * One row of a relation.
 *
 * @param origin null for a row that is only stored
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record StagedRow(Value[] row, @Nullable Origin origin) {}
