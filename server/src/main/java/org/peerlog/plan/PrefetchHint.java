package org.peerlog.plan;

import org.peerlog.language.ast.Index;

/**
 * A lookup that a goal is likely to make, by one column of its binding: enough to fetch the facts
 * ahead of time.
 */
public record PrefetchHint(Index index, int column) {}
