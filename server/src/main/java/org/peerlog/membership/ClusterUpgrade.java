package org.peerlog.membership;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.peerlog.config.NodeFolder;
import org.peerlog.directory.Peer;
import org.peerlog.trust.FormerDirectory;
import org.peerlog.trust.Placement;
import org.peerlog.trust.Register;

/**
 * Gives owners' keys to a cluster that {@link ClusterInit} made before there were any. It takes the
 * steps of the owners, the administrator and the members, and touches no data, token or node's key.
 * If it is cut short, it can be run again.
 */
public record ClusterUpgrade(Path folder) {
  /** Returns the names of the nodes whose folders are not in the cluster's. */
  public List<String> run() {
    Path authority = folder.resolve("authority");
    AuthorityFolder.formerDirectory(authority)
        .map(former -> former.peers().stream().map(peer -> place(former, peer)).toList())
        .ifPresent(placements -> AuthorityFolder.upgrade(authority, placements));
    var admin = AuthorityFolder.open(authority);
    Register register = admin.directory().register();
    List<String> nodes = register.nodes().stream().map(node -> node.address().name()).toList();
    for (String node : nodes) {
      if (isHere(node)) {
        new MemberFolder(home(node)).install(List.of(admin.directoryFile()));
      }
    }
    return nodes.stream().filter(node -> !isHere(node)).toList();
  }

  private Placement place(FormerDirectory former, Peer peer) {
    String name = peer.name().toString();
    return new OwnerFolder(folder.resolve("owners").resolve(name))
        .place(name, former.host(peer.primary()), former.host(peer.replica()), true);
  }

  private boolean isHere(String node) {
    return Files.exists(home(node).resolve(NodeFolder.KEY));
  }

  private Path home(String node) {
    return folder.resolve("nodes").resolve(node);
  }
}
