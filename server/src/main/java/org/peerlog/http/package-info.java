/**
 * The HTTP API and the console's files, on Vert.x. It turns requests into questions and writes, and
 * holds no state that outlives a request. Start at {@link org.peerlog.http.Routes}, which leads
 * through the {@code Gate} to a route in {@code query} or {@code owner}.
 */
package org.peerlog.http;
