/**
 * What goes into the engine and what comes out, as its callers see it. Start at {@link
 * org.peerlog.datalog.engine.api.Question}.
 */
package org.peerlog.datalog.engine.api;
