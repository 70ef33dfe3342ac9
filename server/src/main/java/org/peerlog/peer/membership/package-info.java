/**
 * Founding, joining and leaving: the steps that people take, as operations on folders. Depends on
 * {@code trust}, {@code config} and {@code access}. {@link org.peerlog.peer.membership.ClusterInit}
 * takes all the steps in one place.
 */
package org.peerlog.peer.membership;
