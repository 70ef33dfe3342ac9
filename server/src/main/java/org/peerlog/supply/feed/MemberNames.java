package org.peerlog.supply.feed;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Value;

/**
 * Finds the member that a supplier's name stands for, in any spelling. A buyer may have listed
 * Hydrax in {@code outside} before hydrax joined. Safe for many threads.
 */
public final class MemberNames implements Predicate<Value> {
  private final Directory members;

  /** Made on first need, since most audits and loads meet no other name than a member's own. */
  private volatile @Nullable Map<String, Value> bySkeleton;

  public MemberNames(Directory members) {
    this.members = members;
  }

  @Override
  public boolean test(Value name) {
    return like(name) != null;
  }

  public @Nullable Value like(Value name) {
    if (members.peer(name) != null) {
      return name;
    }
    Map<String, Value> known = bySkeleton;
    if (known == null) {
      known = new HashMap<>();
      for (Peer peer : members.peers()) {
        known.put(Spelling.skeleton(peer.name().toString()), peer.name());
      }
      bySkeleton = known;
    }
    return known.get(Spelling.skeleton(name.toString()));
  }
}
