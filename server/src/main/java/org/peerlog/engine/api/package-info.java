/**
 * What goes into the engine and what comes out, as its callers see it. Start at {@link
 * org.peerlog.engine.api.Question}.
 */
package org.peerlog.engine.api;
