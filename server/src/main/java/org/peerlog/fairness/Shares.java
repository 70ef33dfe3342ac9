package org.peerlog.fairness;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** How much of something each member and each token has. One that has nothing takes no room. */
public final class Shares {
  private final Map<Integer, Member> members = new LinkedHashMap<>();

  private static final class Member {
    final Map<Asker, Long> tokens = new LinkedHashMap<>(2);
    long amount;

    Map.Entry<Asker, Long> largest() {
      return Collections.max(tokens.entrySet(), Map.Entry.comparingByValue());
    }
  }

  /** A negative amount gives back what was added before. */
  public void add(Asker asker, long amount) {
    Member member = members.computeIfAbsent(asker.member(), _ -> new Member());
    member.amount += amount;
    if (member.tokens.merge(asker, amount, Long::sum) == 0) {
      member.tokens.remove(asker);
    }
    if (member.tokens.isEmpty()) {
      members.remove(asker.member());
    }
  }

  public long of(Asker asker) {
    return members.get(asker.member()) instanceof Member member
        ? member.tokens.getOrDefault(asker, 0L)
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
        .map(each -> each.largest().getKey())
        .orElse(null);
  }

  long ofLargestToken(int id) {
    return members.get(id) instanceof Member member ? member.largest().getValue() : 0;
  }

  int tokensOf(int id) {
    return members.get(id) instanceof Member member ? member.tokens.size() : 0;
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  void halve() {
    for (Member member : members.values()) {
      member.tokens.replaceAll((_, amount) -> amount / 2);
      member.tokens.values().removeIf(amount -> amount == 0);
      member.amount = member.tokens.values().stream().mapToLong(Long::longValue).sum();
    }
    members.values().removeIf(member -> member.tokens.isEmpty());
  }
}
