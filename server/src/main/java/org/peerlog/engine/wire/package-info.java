/**
 * What nodes say to each other about a query, and its byte form. Start at {@link
 * org.peerlog.engine.wire.Message}.
 */
package org.peerlog.engine.wire;
