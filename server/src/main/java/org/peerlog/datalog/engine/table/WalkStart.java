package org.peerlog.datalog.engine.table;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.plan.Projection;
import org.peerlog.datalog.plan.RowShortcut;

/**
 * What the origin's coordinator needs in order to pull the walk that its query's first call begins.
 *
 * @param digest of the address
 * @param joined from an answer of both calls to the query's row. An answer that takes more work
 *     goes to the address's continuation inbox.
 * @param alone from an answer of the first call to the row that it makes by itself, if it makes one
 */
public record WalkStart(
    WalkShape shape,
    ReturnAddress address,
    long digest,
    long tag,
    @Nullable RowShortcut joined,
    @Nullable Projection alone) {}
