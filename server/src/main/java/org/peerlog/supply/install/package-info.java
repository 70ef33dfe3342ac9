/**
 * What a new program may change without its owner's word, and how a program differs from the
 * standard rules. Start with {@link org.peerlog.supply.install.InstallGuard}. It depends on {@code
 * language}, and on the client's texts of the standard rules.
 */
package org.peerlog.supply.install;
