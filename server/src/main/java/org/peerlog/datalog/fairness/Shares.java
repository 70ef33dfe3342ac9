package org.peerlog.datalog.fairness;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** How much of something each member and each token has. One that has nothing takes no room. */
public final class Shares {
  private static final Comparator<Share> SMALLEST_FIRST =
      Comparator.comparingLong(Share::amount).thenComparing(share -> share.asker.token());

  private final Map<Integer, Member> members = new LinkedHashMap<>();

  private static final class Member {
    final Map<Asker, Share> tokens = new HashMap<>(2);

    /** A member can make up any number of names, so finding the largest must not visit them all. */
    final TreeSet<Share> bySize = new TreeSet<>(SMALLEST_FIRST);

    long amount;
  }

  private record Share(Asker asker, long amount) {}

  /** A negative amount gives back what was added before. */
  public void add(Asker asker, long amount) {
    Member member = members.computeIfAbsent(asker.member(), _ -> new Member());
    member.amount += amount;
    long total = amount;
    if (member.tokens.remove(asker) instanceof Share old) {
      member.bySize.remove(old);
      total += old.amount;
    }
    if (total != 0) {
      var share = new Share(asker, total);
      member.tokens.put(asker, share);
      member.bySize.add(share);
    } else if (member.tokens.isEmpty()) {
      members.remove(asker.member());
    }
  }

  public long of(Asker asker) {
    return members.get(asker.member()) instanceof Member member
            && member.tokens.get(asker) instanceof Share share
        ? share.amount
        : 0;
  }

  public long ofMember(int id) {
    return members.get(id) instanceof Member member ? member.amount : 0;
  }

  /** The largest token of the largest of these members, or null if they have nothing. */
  public @Nullable Asker largest(IntPredicate among) {
    return members.entrySet().stream()
        .filter(each -> among.test(each.getKey()))
        .map(Map.Entry::getValue)
        .max(Comparator.comparingLong(each -> each.amount))
        .map(each -> each.bySize.last().asker)
        .orElse(null);
  }

  /** What the member's largest token has, and with it the next few that have at least so much. */
  long ofLargestTokens(int id, int mostTokens, long leastAmount) {
    long sum = 0;
    if (members.get(id) instanceof Member member) {
      Share next = member.bySize.last();
      for (int i = 0;
          i < mostTokens && next != null && (i == 0 || next.amount >= leastAmount);
          i++) {
        sum += next.amount;
        next = member.bySize.lower(next);
      }
    }
    return sum;
  }

  int tokensOf(int id) {
    return members.get(id) instanceof Member member ? member.tokens.size() : 0;
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  void halve() {
    List<Share> all = members.values().stream().flatMap(each -> each.bySize.stream()).toList();
    all.forEach(share -> add(share.asker, share.amount / 2 - share.amount));
  }
}
