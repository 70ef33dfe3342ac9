/**
 * Stops a member that guesses part numbers in bulk. Start with {@link
 * org.peerlog.supply.sweep.SweepGuard}, which plugs into the engine. All that it keeps is on the
 * account of a query's site.
 */
package org.peerlog.supply.sweep;
