/**
 * The routes that ask: query, why and explain. Start at {@link org.peerlog.http.query.QueryRoutes};
 * an answer's way out is {@code AnswerStream}.
 */
package org.peerlog.http.query;
