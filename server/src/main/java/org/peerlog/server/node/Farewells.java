package org.peerlog.server.node;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.access.Keyrings;
import org.peerlog.peer.copy.Copies;
import org.peerlog.peer.replication.Farewell;

/**
 * What a dismissed node hands over, of its facts and its tokens.
 *
 * <p>Invariant: it says both or neither, and the tokens are taken first, by a copy that can take
 * them. So no copy begins to serve on its word while a revocation is still to come.
 */
record Farewells(Copies copies, Keyrings keyrings) {
  /** For the node with this key. */
  byte[] write(String key) {
    byte[] facts = copies.farewell().encode();
    byte[] tokens = keyrings.farewell(key);
    return facts.length == 0 || tokens == null
        ? new byte[0]
        : new ByteWriter(256).putBytes(facts).putBytes(tokens).toArray();
  }

  /** From the machine with this key. The bytes may be hostile. */
  void read(String key, byte[] bytes) {
    if (bytes.length == 0) {
      copies.departed(key, Farewell.UNKNOWN);
      return;
    }
    var in = new ByteReader(bytes);
    Farewell facts = Farewell.decode(in.getBytes());
    keyrings.departed(
        key,
        in.getBytes(),
        () -> copies.departed(key, facts, peer -> keyrings.mayPassOnFarewell(peer, key)));
  }
}
