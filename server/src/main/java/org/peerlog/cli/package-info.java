/**
 * The command line. Apart from starting a node, it reaches peers only through the Java client.
 * {@link org.peerlog.cli.Main} lists the commands; each subpackage holds one family of them.
 */
package org.peerlog.cli;
