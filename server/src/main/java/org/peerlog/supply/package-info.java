/**
 * The supply chain: forms, the checks of a write, and the readers of files. It uses {@code datalog}
 * and {@code peer}.
 */
package org.peerlog.supply;
