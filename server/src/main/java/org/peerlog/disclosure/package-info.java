/**
 * The record of what others have taken from a peer, for its owner to read. Start at {@link
 * org.peerlog.disclosure.DisclosureLog}.
 */
package org.peerlog.disclosure;
