package org.peerlog.acceptance.faults.model;

import java.util.HashSet;
import java.util.Set;

/** One peer at one version, less its journal. */
public record PeerState(Change.Rules rules, Set<Link> links, Set<String> approved) {
  public PeerState after(Change change) {
    return switch (change) {
      case Change.Rules next -> new PeerState(next, links, approved);
      case Change.Facts facts ->
          new PeerState(
              rules,
              edit(links, facts.unlink(), facts.link()),
              edit(approved, facts.withdraw(), facts.approve()));
    };
  }

  private static <T> Set<T> edit(Set<T> before, Set<T> remove, Set<T> add) {
    var after = new HashSet<>(before);
    after.removeAll(remove);
    after.addAll(add);
    return Set.copyOf(after);
  }
}
