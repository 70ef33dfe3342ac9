package org.peerlog.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.LongChains;
import org.peerlog.simulation.workload.OwnRules;

/**
 * Searches the bytes that each node can read for the keys of {@link LongChains}, when no answer
 * holds one. A key may then reach only the nodes of its maker, and of a peer whose own facts name
 * it. The secrets of {@link OwnRules} are watched likewise. It knows next to nothing of the
 * protocol, so it also covers messages that are added later.
 */
final class KeyWatch {
  private final Consortium consortium;
  private final Pattern keys;
  private final BiPredicate<Peer, String> maySee;
  private final Set<String> sealed = new HashSet<>();
  private long sightings;

  KeyWatch(Consortium consortium, LongChains chains) {
    this.consortium = consortium;
    keys = LongChains.KEY;
    maySee = (peer, key) -> chains.maker(key).equals(Consortium.name(peer)) || names(peer, key);
  }

  KeyWatch(Consortium consortium, OwnRules rules) {
    this.consortium = consortium;
    keys = OwnRules.SECRET;
    maySee = (peer, secret) -> rules.maySee(Consortium.name(peer), secret);
  }

  long sightings() {
    return sightings;
  }

  /** Simulated seals hide nothing, so these bytes count as shown to their addressee alone. */
  void onSealed(int addressee, byte[] bytes) {
    String readable = new String(bytes, ISO_8859_1);
    if (keys.matcher(readable).find()) {
      search(addressee, readable);
      sealed.add(readable);
    }
  }

  void onFrame(int node, byte[] frame) {
    byte[] uncompressed = new Codec().encode(Codec.decode(frame));
    String readable = new String(uncompressed, ISO_8859_1);
    if (keys.matcher(readable).find()) {
      for (String each : sealed) {
        readable = readable.replace(each, "");
      }
      search(node, readable);
    }
  }

  private void search(int node, String readable) {
    for (var found : keys.matcher(readable).results().toList()) {
      String key = found.group();
      sightings++;
      if (consortium.directory.peers().stream()
          .noneMatch(peer -> peer.livesOn(node) && maySee.test(peer, key))) {
        throw new AssertionError("n" + node + " was shown " + key + ", which is not for its peers");
      }
    }
  }

  private boolean names(Peer peer, String key) {
    History history = consortium.history(peer);
    return LongStream.rangeClosed(1, history.latest())
        .mapToObj(history::facts)
        .flatMap(List::stream)
        .anyMatch(fact -> fact.row().contains(Value.of(key)));
  }
}
