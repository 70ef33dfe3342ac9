package org.peerlog.engine.origin;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.Route;
import org.peerlog.store.Pin;
import org.peerlog.value.Value;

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
   * @param asOf as the client asked. The origin can't check these, so they are always in the terms.
   * @param seen by earlier attempts
   */
  static Pinning of(
      Map<String, Long> asOf,
      List<Message.Version> seen,
      boolean maySendApart,
      Route route,
      Directory directory) {
    var pinning =
        new Pinning(new Int2ObjectLinkedOpenHashMap<>(0), new Int2ObjectLinkedOpenHashMap<>(0));
    asOf.forEach(
        (name, version) -> {
          if (directory.peer(Value.of(name)) instanceof Peer peer) {
            pinning.inTerms.put(peer.id(), new Pin.AsOf(version));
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
