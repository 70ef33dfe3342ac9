/**
 * Uploads of any size, each of which is one version or changes nothing. Start at {@link
 * org.peerlog.http.load.LoadRoutes}, which reads one into a {@code Load}.
 */
package org.peerlog.http.load;
