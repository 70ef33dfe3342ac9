package org.peerlog.peer.access;

/**
 * Someone whose token a peer has accepted.
 *
 * @param alias the name that goes with this caller's queries to other members
 */
public record Caller(String name, Role role, String alias) {
  public Caller(String name, Role role) {
    this(name, role, name);
  }
}
