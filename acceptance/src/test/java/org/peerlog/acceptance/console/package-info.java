/**
 * The web console in headless Chromium, against real nodes that hold the demo's data. Start with
 * {@link org.peerlog.acceptance.console.ConsoleFixture}.
 */
package org.peerlog.acceptance.console;
