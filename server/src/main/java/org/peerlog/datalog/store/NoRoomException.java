package org.peerlog.datalog.store;

/** A change would take the {@link DiskReserve}. Nothing has changed, and the store goes on. */
public final class NoRoomException extends RuntimeException {
  public NoRoomException(String problem) {
    super(problem);
  }
}
