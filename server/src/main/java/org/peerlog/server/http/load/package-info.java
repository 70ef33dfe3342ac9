/**
 * The routes that change a peer's facts or rules in one version, or change nothing. Start at {@link
 * org.peerlog.server.http.load.LoadRoutes}, which reads an upload into a {@code Load}. The package
 * {@code supply.gate} judges it.
 */
package org.peerlog.server.http.load;
