/**
 * How a text is refused: where, what and how to fix it. Start at {@link
 * org.peerlog.datalog.language.error.Diagnostic}.
 */
package org.peerlog.datalog.language.error;
