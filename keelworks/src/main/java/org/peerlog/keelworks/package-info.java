/**
 * The Keelworks workload: each member's rules and facts, the questions that auditors ask and the
 * writes that members make, all pure functions of a seed and a scale. Start at {@link
 * org.peerlog.keelworks.Keelworks}. Depends on nothing else of Peerlog's.
 */
package org.peerlog.keelworks;
