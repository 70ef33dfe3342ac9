package org.peerlog.datalog.transport;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.release.Release;

/** What each node ran when it last greeted this one. Any thread may call; nothing blocks. */
@FunctionalInterface
public interface Releases {
  Releases UNKNOWN = _ -> null;

  /** Null if the node has not been heard from. This node's own is always known. */
  @Nullable Release of(int node);

  /** Empty unless the two are known to share no wire version. */
  default Optional<String> whoMustUpgrade(Directory directory, int node, int otherNode) {
    return of(node) instanceof Release release
            && of(otherNode) instanceof Release other
            && directory.node(node) instanceof NodeAddress address
            && directory.node(otherNode) instanceof NodeAddress otherAddress
        ? Release.whoMustUpgrade(address.name(), release, otherAddress.name(), other)
        : Optional.empty();
  }
}
