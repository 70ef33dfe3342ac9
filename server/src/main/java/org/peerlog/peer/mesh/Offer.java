package org.peerlog.peer.mesh;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.mesh.socket.Frame;

/**
 * Sent on each new connection by the node with the higher number; the lower one chooses. It tells a
 * second connection made by dialling at the same moment, which must be dropped without fuss, from
 * one that replaces a connection whose death the chooser has not seen.
 *
 * @param incarnation random, for each run of the process
 * @param losses how often the sender has given this link up
 */
record Offer(long incarnation, long losses) {
  boolean supersedes(Offer accepted) {
    return incarnation != accepted.incarnation || losses > accepted.losses;
  }

  Frame frame() {
    return new Frame(
        Frame.Kind.OFFER, new ByteWriter(16).putLong(incarnation).putLong(losses).toArray());
  }

  static Offer read(byte[] payload) {
    var bytes = new ByteReader(payload);
    return new Offer(bytes.getLong(), bytes.getLong());
  }
}
