/**
 * {@code peerlog import}: reads bills of materials in the exchange formats, and sends what they say
 * to the peer. Start at {@link org.peerlog.cli.bills.ImportCommand}.
 */
package org.peerlog.cli.bills;
