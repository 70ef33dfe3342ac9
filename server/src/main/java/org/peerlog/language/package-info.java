/**
 * Text in, checked program out. Depends only on {@code value}. Start at {@link
 * org.peerlog.language.Program}.
 */
package org.peerlog.language;
