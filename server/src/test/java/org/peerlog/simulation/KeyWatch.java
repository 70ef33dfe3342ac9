package org.peerlog.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.stream.LongStream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.LongChains;

/**
 * Searches the bytes that each node can read for the keys of {@link LongChains}, when no answer
 * holds one. A key may then reach only the nodes of its maker, and of a peer whose own facts name
 * it. It knows next to nothing of the protocol, so it also covers messages that are added later.
 */
final class KeyWatch {
  private final Consortium consortium;
  private final LongChains chains;
  private long sightings;

  KeyWatch(Consortium consortium, LongChains chains) {
    this.consortium = consortium;
    this.chains = chains;
  }

  long sightings() {
    return sightings;
  }

  /**
   * Simulated seals hide nothing, so what is sealed is left out here, and seen in the bundle that
   * takes it on.
   */
  void onFrame(int node, byte[] frame) {
    String readable = new String(frame, ISO_8859_1);
    Message message = Codec.decode(frame);
    if (message instanceof Message.Report report) {
      for (Message.SealedBatch each : report.sealedBatches()) {
        readable = readable.replace(new String(each.sealed(), ISO_8859_1), "");
      }
    }
    search(node, readable);
  }

  private void search(int node, String readable) {
    for (var found : LongChains.KEY.matcher(readable).results().toList()) {
      String key = found.group();
      sightings++;
      if (consortium.directory.peers().stream()
          .noneMatch(peer -> peer.livesOn(node) && knows(peer, key))) {
        throw new AssertionError("n" + node + " was shown " + key + ", which is not for its peers");
      }
    }
  }

  private boolean knows(Peer peer, String key) {
    History history = consortium.history(peer);
    return chains.maker(key).equals(Consortium.name(peer))
        || LongStream.rangeClosed(1, history.latest())
            .mapToObj(history::facts)
            .flatMap(List::stream)
            .anyMatch(fact -> fact.row().contains(Value.of(key)));
  }
}
