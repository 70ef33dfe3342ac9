package org.peerlog.peer.membership;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;
import org.peerlog.peer.trust.SimulatedWrapping;

/** One peer's owner and the authority, with their real rules but no signatures or files. */
public final class SimulatedAuthority {
  private static final RemovedPeers NONE_REMOVED = new RemovedPeers(Path.of("no-such-folder"));

  private static final String PEER = "acme";

  private Register register = Register.EMPTY;
  private Placement lastSigned;
  private Placement backup;
  private long nowMillis = 1;
  private Register beforeLastForced = Register.EMPTY;
  private @Nullable Register restored;
  private boolean isFolderLost;
  private int lostFolders;

  /**
   * @param keys by node; the peer begins on the first two
   */
  public SimulatedAuthority(List<String> keys) {
    List<Placement.Host> hosts = List.of(host(0, keys), host(1, keys));
    lastSigned =
        placement(
            hosts.get(0),
            hosts.get(1),
            Succession.of(null, hosts, nowMillis, OwnerChoices.NONE, this::wrap));
    register = withLastSigned(0, 1, keys);
    backup = lastSigned;
  }

  public Moves inForce() {
    return register.movesOf(PEER);
  }

  public Register register() {
    return register;
  }

  /** The owner signs, and the authority does not hear of it. */
  void sign(int primary, int replica, List<String> keys, OwnerChoices choices) {
    Placement.Host first = host(primary, keys);
    Placement.Host second = host(replica, keys);
    nowMillis++;
    lastSigned =
        placement(
            first,
            second,
            Succession.of(
                isFolderLost ? null : lastSigned,
                List.of(first, second),
                nowMillis,
                choices,
                this::wrap));
    isFolderLost = false;
  }

  /** The owner signs, and the authority judges. Empty if it refuses. */
  public Optional<Moves> place(int primary, int replica, List<String> keys, OwnerChoices choices) {
    sign(primary, replica, keys, choices);
    try {
      register =
          MoveRules.check(register, withLastSigned(primary, replica, keys), NONE_REMOVED)
              .withHistoryAfter(register);
      return Optional.of(inForce());
    } catch (ConfigException _) {
      return Optional.empty();
    }
  }

  /** The owner signs, and the authority takes the placement with none of its checks. */
  public void force(int primary, int replica, List<String> keys, OwnerChoices choices) {
    sign(primary, replica, keys, choices);
    Register before = restored == null ? register : restored;
    beforeLastForced = before;
    register = withLastSigned(primary, replica, keys).withHistoryAfter(before);
    restored = null;
  }

  /** The next placement that is forced passes for the peer's first. */
  public void loseHistory() {
    restored = Register.EMPTY;
  }

  /** The next placement that is forced follows the one before the last. */
  public void loseLastDirectory() {
    restored = beforeLastForced;
  }

  /** The next placement lists no former copy. */
  public void loseOwnersFolder() {
    isFolderLost = true;
    lostFolders++;
  }

  /** As {@link #place}, after the peer has been removed. If that is refused, it never was. */
  public Optional<Moves> readmit(
      int primary, int replica, List<String> keys, OwnerChoices choices) {
    forgetRefusedPlacements();
    return readmitFromOwnersFolder(primary, replica, keys, choices);
  }

  /** The same, whatever the owner's folder has become. */
  Optional<Moves> readmitFromOwnersFolder(
      int primary, int replica, List<String> keys, OwnerChoices choices) {
    Placement was = register.placement(PEER);
    sign(primary, replica, keys, choices);
    try {
      List<String> neverHeld =
          MoveRules.neverHeld(was, register.move(PEER).neverHeld(), lastSigned, List.of());
      Register.Move move = MoveRules.checkReturn(was, lastSigned).withNeverHeld(neverHeld);
      register =
          withLastSigned(primary, replica, keys).withMove(PEER, move).withHistoryAfter(register);
      return Optional.of(inForce());
    } catch (ConfigException _) {
      forgetRefusedPlacements();
      return Optional.empty();
    }
  }

  /** The owner's folder goes back to the placement that is in force. */
  public void forgetRefusedPlacements() {
    lastSigned = register.placement(PEER);
  }

  public void backUpOwnersFolder() {
    backup = lastSigned;
  }

  public void restoreOwnersFolder() {
    lastSigned = backup;
  }

  private String wrap(String node, String name) {
    return SimulatedWrapping.wrap("folder " + lostFolders, node, name);
  }

  private Placement placement(Placement.Host primary, Placement.Host replica, History history) {
    return new Placement(PEER, "", nowMillis, primary, replica, history.text(), "");
  }

  private Register withLastSigned(int primary, int replica, List<String> keys) {
    Register next = register;
    for (int node = 0; node < keys.size(); node++) {
      if (!next.listsKey(keys.get(node))) {
        next = next.withNode("n" + node, endpoint(node), keys.get(node));
      }
    }
    return next.withPeer(lastSigned, primary, replica);
  }

  private static Placement.Host host(int node, List<String> keys) {
    return new Placement.Host(endpoint(node).url(), keys.get(node));
  }

  private static Endpoint endpoint(int node) {
    return new Endpoint("n" + node, 1, 2);
  }
}
