/**
 * The origin's side of a query: its ledger, its attempts and its verdict. Start at {@link
 * org.peerlog.engine.origin.Inquiry}.
 */
package org.peerlog.engine.origin;
