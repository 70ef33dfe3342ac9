package org.peerlog.access;

/** Someone whose token a peer has accepted. */
public record Caller(String name, Role role) {}
