/**
 * What is wrong at one copy and its node, and what to do about it, for {@code peerlog status}.
 * Start with {@link org.peerlog.server.http.health.HealthRoute}.
 */
package org.peerlog.server.http.health;
