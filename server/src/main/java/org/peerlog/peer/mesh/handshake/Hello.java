package org.peerlog.peer.mesh.handshake;

import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.release.VersionRange;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.mesh.socket.Frame;

/**
 * The first frame in each direction. Both ends then use the newest wire version that they share.
 *
 * <p>Invariant: fields are only ever added at the end, and a reader ignores those that it does not
 * know. So any two releases can read each other's hello, and say which of them is too old.
 *
 * @param lane counts only from the side that dialled
 * @param serial of the sender's directory, or {@link #DISMISSED}
 * @param placements that directory's {@link org.peerlog.peer.trust.Register#placementsDigest}, or 0
 *     before wire version 18
 */
public record Hello(Lane lane, long serial, Release release, long placements) {
  /** The sender knows that its key is out of the directory, and has stopped serving. */
  static final long DISMISSED = -1;

  public Hello(Lane lane, long serial) {
    this(lane, serial, Release.CURRENT);
  }

  public Hello(Lane lane, long serial, Release release) {
    this(lane, serial, release, 0);
  }

  public Frame frame() {
    var bytes =
        new ByteWriter(64)
            .putVarint(release.wire().newest())
            .putString(lane.name())
            .putLong(serial)
            .putVarint(release.wire().oldest())
            .putString(release.name());
    if (placements != 0) {
      bytes.putLong(placements);
    }
    return new Frame(Frame.Kind.HELLO, bytes.toArray());
  }

  public static Hello read(byte[] payload) {
    var bytes = new ByteReader(payload);
    int newest = bytes.getInt();
    Lane lane = laneNamed(bytes.getString());
    long serial = bytes.getLong();
    int oldest = bytes.remaining() > 0 ? bytes.getInt() : newest;
    String name = bytes.remaining() > 0 ? bytes.getString() : Release.UNNAMED;
    long placements = bytes.remaining() >= Long.BYTES ? bytes.getLong() : 0;
    if (oldest > newest) {
      throw new MalformedException("the range of wire versions is empty");
    }
    return new Hello(lane, serial, new Release(name, new VersionRange(oldest, newest)), placements);
  }

  private static Lane laneNamed(String name) {
    for (Lane lane : Lane.values()) {
      if (lane.name().equals(name)) {
        return lane;
      }
    }
    throw new MalformedException("the lane is unknown");
  }
}
