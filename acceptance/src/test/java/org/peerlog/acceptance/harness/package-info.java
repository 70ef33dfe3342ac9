/**
 * Real node processes for tests, driven only through the launcher and the HTTP API. Start at {@link
 * org.peerlog.acceptance.harness.LocalCluster}.
 */
package org.peerlog.acceptance.harness;
