package org.peerlog.transport;

/** Whose frames they are. One lane's backlog does not hold up the other's. */
public enum Lane {
  QUERY,
  REPLICATION,
  ACCESS
}
