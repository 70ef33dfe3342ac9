/**
 * How a text is refused: where, what and how to fix it. Start at {@link
 * org.peerlog.language.error.Diagnostic}.
 */
package org.peerlog.language.error;
