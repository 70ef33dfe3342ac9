/**
 * The commands {@code load} and {@code sync}. {@link org.peerlog.cli.feed.FeedCommand} has {@code
 * feed.csv} read the files, and streams their rows to a peer.
 */
package org.peerlog.cli.feed;
