package org.peerlog.transport.netty;

/**
 * A proven connection, which may become its link's one connection.
 *
 * @param dialled by this node
 * @param sharedSerial of the directory that both ends had after the greeting
 */
record Candidate(Connection connection, Credence credence, boolean dialled, long sharedSerial) {}
