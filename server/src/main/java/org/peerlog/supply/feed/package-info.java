/**
 * What the names in the standard relations must be like, so that an audit finds their matches.
 * {@link org.peerlog.supply.feed.Identifiers} judges one name, and {@link
 * org.peerlog.supply.feed.Spelling} compares two. The command line and the nodes share them.
 */
package org.peerlog.supply.feed;
