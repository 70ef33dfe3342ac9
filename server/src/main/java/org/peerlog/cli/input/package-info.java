/** What commands share in reading their arguments: which peer, which text, how long. */
package org.peerlog.cli.input;
