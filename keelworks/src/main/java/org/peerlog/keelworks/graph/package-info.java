/**
 * The supply graph. No edge is stored: each can be computed from either end, so a member generates
 * its own share and a checker searches it without a copy. Start at {@link
 * org.peerlog.keelworks.graph.SupplyGraph}.
 */
package org.peerlog.keelworks.graph;
