package org.peerlog.supply.form;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Verdict;

/**
 * What a form that judges its rows adds to the verdict.
 *
 * @param findings how many there are. One whose products fill several rows counts once.
 * @param expiring in a form that looks ahead, how many more there will be within its period
 * @param covers the members whose products were looked through; empty for an audit of one part
 * @param values see {@link Findings#values}
 */
public record FindingCounts(
    long findings,
    long accepted,
    long expiring,
    List<String> covers,
    @Nullable SortedMap<String, Long> values)
    implements Verdict.Judged {}
