package org.peerlog.datalog.directory;

/**
 * Where one process listens.
 *
 * @param linkPort for other nodes
 * @param url for clients
 */
public record NodeAddress(int id, String name, String host, int linkPort, String url) {}
