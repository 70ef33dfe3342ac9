/**
 * Which queries run, and which are refused as busy. Start at {@link
 * org.peerlog.server.admission.Admissions}, and then read {@code Book}, which has the work that a
 * node has promised, and {@code WaitingList}, which bounds it.
 *
 * <p>A book keeps an account only while it has places or recent queries. It remembers 256 unused
 * shapes and 4,096 tokens. Once 4,096 requests wait, only an account with few of them adds more.
 */
package org.peerlog.server.admission;
