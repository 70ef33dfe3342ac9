package org.peerlog.supply.form;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.MemberNames;

/**
 * Who counts as a member in one answer. A supplier in {@code outside} is a finding once it has
 * joined, so that is an input of the answer, though no peer is written.
 *
 * <p>Invariant: an answer's versions name each newcomer that it took for a member. So when they are
 * given back, a member that they lack, and that joined after the asked peer's version was written,
 * had not joined.
 */
public final class Membership implements Predicate<Value> {
  private final Directory members;
  private final MemberNames names;
  private final Predicate<Peer> isNewcomer;
  private final Set<String> newcomersMet = ConcurrentHashMap.newKeySet();

  Membership(Directory members) {
    this(members, new MemberNames(members), _ -> false);
  }

  private Membership(Directory members, MemberNames names, Predicate<Peer> isNewcomer) {
    this.members = members;
    this.names = names;
    this.isNewcomer = isNewcomer;
  }

  /** For one answer, in which it notes the members that joined while the node was there. */
  public Membership noting(Predicate<Peer> newcomers) {
    return new Membership(members, names, newcomers);
  }

  /** As it was before those members joined. */
  public Membership without(Predicate<Peer> later) {
    Directory earlier = members.without(later);
    return new Membership(earlier, new MemberNames(earlier), isNewcomer);
  }

  Directory directory() {
    return members;
  }

  @Override
  public boolean test(Value name) {
    if (!(names.like(name) instanceof Value member)) {
      return false;
    }
    if (members.peer(member) instanceof Peer peer && isNewcomer.test(peer)) {
      newcomersMet.add(member.toString());
    }
    return true;
  }

  /** It grows while the answer is judged. */
  public Set<String> newcomersMet() {
    return newcomersMet;
  }
}
