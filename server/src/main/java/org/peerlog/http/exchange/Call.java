package org.peerlog.http.exchange;

import org.peerlog.access.Caller;
import org.peerlog.access.Role;
import org.peerlog.copy.Copy;
import org.peerlog.directory.Peer;
import org.peerlog.replication.Status;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.store.Snapshot;

/** A request to one peer's copy, from a caller who may make it. */
public record Call(Exchange exchange, Caller caller, Copy copy) {
  public Peer peer() {
    return copy.peer();
  }

  public boolean isOwner() {
    return caller.role() == Role.OWNER;
  }

  /** The newest version that is on both disks. */
  public Snapshot latest() {
    if (copy.open(new Pin.Latest()) instanceof Reading.Ready(Snapshot snapshot)) {
      return snapshot;
    }
    throw notServing();
  }

  public Refusal notServing() {
    Status status = copy.status();
    String why = !isOwner() || status.reason().isEmpty() ? "" : " (" + status.reason() + ")";
    return Refusal.unavailable(
        "this copy of %s is %s%s; ask its other copy, or try again shortly"
            .formatted(peer().name(), status.state().label().replace('_', ' '), why));
  }
}
