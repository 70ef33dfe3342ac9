/**
 * The HTTP API and the console's files, on Vert.x. It turns requests into questions and writes, and
 * holds no state that outlives a request. Start at {@link org.peerlog.http.Routes}; a query's way
 * out is {@link org.peerlog.http.AnswerStream}.
 */
package org.peerlog.http;
