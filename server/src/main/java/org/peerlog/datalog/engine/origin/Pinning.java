package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.value.Value;

/**
 * How one attempt's sites learn which versions to read. The terms reach every site before it works,
 * but are repeated in frame after frame. So when earlier attempts have seen many peers, each node
 * is sent the versions of its own peers in a {@link Message.VersionPins} instead.
 *
 * <p>Work may overtake that message, and read a later version. No answer depends on that race: the
 * {@link ResultCollector} refuses the report, and the next attempt has every version in its terms.
 *
 * @param inTerms by peer
 * @param versionPins by node
 */
record Pinning(Int2ObjectMap<Pin> inTerms, Int2ObjectMap<List<Message.Version>> versionPins) {
  /** So few take less room in all the frames than separate messages would. */
  private static final int FEW_PEERS = 8;

  /**
   * @param question the origin can't check the versions that it names, so they are in the terms
   * @param seen by earlier attempts
   */
  static Pinning of(
      Question question,
      List<Message.Version> seen,
      boolean maySendApart,
      Route route,
      Directory directory) {
    var pinning =
        new Pinning(new Int2ObjectLinkedOpenHashMap<>(0), new Int2ObjectLinkedOpenHashMap<>(0));
    question
        .asOf()
        .forEach(
            (name, version) -> {
              if (directory.peer(Value.of(name)) instanceof Peer peer) {
                pinning.inTerms.put(peer.id(), Pin.named(version, question.notBefore().get(name)));
              }
            });
    for (Message.Version each : seen) {
      int node =
          directory.peer(each.peer()) instanceof Peer peer ? route.nodeOf(peer) : Route.NOWHERE;
      if (maySendApart
          && seen.size() > FEW_PEERS
          && node != Route.NOWHERE
          && !pinning.inTerms.containsKey(each.peer())) {
        pinning.versionPins.computeIfAbsent(node, _ -> new ArrayList<>()).add(each);
      } else {
        pinning.inTerms.put(each.peer(), new Pin.Served(each.version()));
      }
    }
    return pinning;
  }
}
