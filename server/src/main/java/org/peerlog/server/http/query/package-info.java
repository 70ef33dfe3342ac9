/**
 * The routes that ask: query, why and explain. Start at {@link
 * org.peerlog.server.http.query.QueryRoutes}; an answer's way out is {@code AnswerStream}.
 */
package org.peerlog.server.http.query;
