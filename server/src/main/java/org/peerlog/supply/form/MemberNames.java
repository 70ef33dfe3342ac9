package org.peerlog.supply.form;

import static java.util.stream.Collectors.toSet;

import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.Spelling;

/**
 * Whether a supplier's name is a member's, in any spelling. A buyer may have listed Hydrax in
 * {@code outside} before hydrax joined. Safe for many threads.
 */
final class MemberNames implements Predicate<Value> {
  private final Directory members;

  /** Made on first need, since most audits meet no other name than a member's own. */
  private volatile @Nullable Set<String> skeletons;

  MemberNames(Directory members) {
    this.members = members;
  }

  @Override
  public boolean test(Value name) {
    if (members.peer(name) != null) {
      return true;
    }
    Set<String> known = skeletons;
    if (known == null) {
      known =
          members.peers().stream()
              .map(peer -> Spelling.skeleton(peer.name().toString()))
              .collect(toSet());
      skeletons = known;
    }
    return known.contains(Spelling.skeleton(name.toString()));
  }
}
