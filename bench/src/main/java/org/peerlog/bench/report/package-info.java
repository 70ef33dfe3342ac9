/**
 * What a run leaves behind, and the figures made from it. Start at {@link
 * org.peerlog.bench.report.Result}.
 */
package org.peerlog.bench.report;
