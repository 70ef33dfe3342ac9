package org.peerlog.engine.api;

import org.peerlog.directory.Peer;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;

/** The copies on this node, as the engine sees them. Any thread may call; nothing blocks. */
public interface Snapshots {
  Reading open(Peer peer, Pin pin);
}
