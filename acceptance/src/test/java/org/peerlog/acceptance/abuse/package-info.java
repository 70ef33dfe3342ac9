/**
 * A fuzzer of large and costly requests. A few tokens send them at random to nodes with small
 * heaps, while a well-behaved client carries on and is timed. Start at {@link
 * org.peerlog.acceptance.abuse.AbuseRun}.
 */
package org.peerlog.acceptance.abuse;
