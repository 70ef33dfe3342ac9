/**
 * The fault test: clients write and ask while nodes fail, and all that they saw is then checked
 * against the promises in acceptance/promises.md. Start at {@link
 * org.peerlog.acceptance.faults.Trial}.
 */
package org.peerlog.acceptance.faults;
