/**
 * What every route needs: a request, its body, its reply or refusal, and the bounds on what a
 * client may take. Start at {@link org.peerlog.http.exchange.Exchange}.
 */
package org.peerlog.http.exchange;
