/**
 * {@code peerlog import}: has {@code org.peerlog.supply.sbom} read the files, and sends what they
 * say to the peer.
 */
package org.peerlog.cli.bills;
