/**
 * What the names in the standard relations must be like, so that an audit finds their matches.
 * {@link org.peerlog.feed.Identifiers} judges one name, and {@link org.peerlog.feed.Spelling}
 * compares two. The command line and the nodes share them.
 */
package org.peerlog.feed;
