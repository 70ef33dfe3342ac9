package org.peerlog.engine;

import java.util.HashMap;
import java.util.Map;

/**
 * How much of one worker's time each member and each of its askers has had lately. An asker is
 * <em>heavy</em> if its member has had a large share, and it is among those who used that share. So
 * a member can't hide its load behind many tokens, and its modest tokens are not blamed.
 */
final class TimeShares {
  /** All amounts are halved this often, so a steady load comes to once or twice this much. */
  private static final long HALF_LIFE_MILLIS = 1500;

  /** About an eighth of the worker. */
  private static final long HEAVY_MILLIS = 300;

  private final Map<Integer, Member> members = new HashMap<>();
  private long halvedAt;

  private static final class Member {
    final Map<String, Long> millisByAsker = new HashMap<>();
    long millis;
  }

  void add(int member, String asker, long millis, long now) {
    if (millis > 0) {
      decay(now);
      Member known = members.computeIfAbsent(member, _ -> new Member());
      known.millisByAsker.merge(asker, millis, Long::sum);
      known.millis += millis;
    }
  }

  /** An asker counts as one of the users if it has had at least half of their mean. */
  boolean isHeavy(int member, String asker, long now) {
    decay(now);
    return members.get(member) instanceof Member known
        && known.millis >= HEAVY_MILLIS
        && 2 * known.millisByAsker.getOrDefault(asker, 0L) * known.millisByAsker.size()
            >= known.millis;
  }

  private void decay(long now) {
    if (members.isEmpty()) {
      halvedAt = now;
    }
    for (; now - halvedAt >= HALF_LIFE_MILLIS && !members.isEmpty(); halvedAt += HALF_LIFE_MILLIS) {
      for (Member member : members.values()) {
        member.millisByAsker.replaceAll((_, millis) -> millis / 2);
        member.millisByAsker.values().removeIf(millis -> millis == 0);
        member.millis = member.millisByAsker.values().stream().mapToLong(Long::longValue).sum();
      }
      members.values().removeIf(member -> member.millis == 0);
    }
  }
}
