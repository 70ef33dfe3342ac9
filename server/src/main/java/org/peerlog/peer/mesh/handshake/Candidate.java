package org.peerlog.peer.mesh.handshake;

import org.peerlog.peer.mesh.socket.Connection;

/**
 * A proven connection, which may become its link's one connection.
 *
 * @param dialled by this node
 * @param sharedSerial of the directory that both ends had after the greeting
 * @param wireVersion the newest that both ends know
 */
public record Candidate(
    Connection connection,
    NodeIdentity nodeIdentity,
    boolean dialled,
    long sharedSerial,
    int wireVersion) {}
