package org.peerlog.transport.mesh.handshake;

import org.peerlog.transport.Lane;
import org.peerlog.transport.mesh.socket.Frame;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;

/**
 * The first frame in each direction.
 *
 * @param lane counts only from the side that dialled
 * @param serial of the sender's directory, or {@link #DISMISSED}
 */
public record Hello(Lane lane, long serial) {
  /** Covers all that nodes say to each other, on every lane. */
  public static final int WIRE_VERSION = 16;

  /** The sender knows that its key is out of the directory, and has stopped serving. */
  static final long DISMISSED = -1;

  public Frame frame() {
    var bytes = new ByteWriter(32).putVarint(WIRE_VERSION).putString(lane.name()).putLong(serial);
    return new Frame(Frame.Kind.HELLO, bytes.toArray());
  }

  public static Hello read(byte[] payload) {
    var bytes = new ByteReader(payload);
    int version = bytes.getInt();
    if (version != WIRE_VERSION) {
      throw new MalformedException(
          "wire version %d cannot talk to wire version %d; upgrade Peerlog on the older node"
              .formatted(version, WIRE_VERSION));
    }
    String name = bytes.getString();
    for (Lane lane : Lane.values()) {
      if (lane.name().equals(name)) {
        return new Hello(lane, bytes.getLong());
      }
    }
    throw new MalformedException("the lane is unknown");
  }
}
