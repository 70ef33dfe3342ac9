package org.peerlog.server.admission;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.fairness.Asker;

/** The sums of a {@link Book}, by member and by token. All results are in milliseconds. */
final class Holdings {
  /** A holder is a flood if it has this share of the book, and that much work. */
  private static final double FLOOD_SHARE = 0.6;

  private static final long FLOOD_MICROS = 1_000_000;

  private static final class Holder {
    final Map<String, Holder> tokens = new HashMap<>(0);
    long micros;

    /** Its member or token that has the most, or had since the sums were last cleared. */
    @Nullable Holder largest;

    void add(Holder part, long more) {
      part.micros += more;
      largest = largest == null || part.micros > largest.micros ? part : largest;
    }

    long most() {
      return largest == null ? 0 : largest.micros;
    }

    /** How much of its largest part stands aside for so much work: all, if that is half as much. */
    long excessOver(long otherMicros) {
      return Math.clamp(2 * (most() - otherMicros), 0, most());
    }
  }

  private final Int2ObjectMap<Holder> members = new Int2ObjectOpenHashMap<>();
  private Holder all = new Holder();
  private long wantedMicros;

  void clear() {
    members.clear();
    all = new Holder();
    wantedMicros = 0;
  }

  void add(Asker asker, long bookedMicros, long moreWantedMicros) {
    wantedMicros += moreWantedMicros;
    if (bookedMicros != 0) {
      Holder member = members.computeIfAbsent(asker.member(), _ -> new Holder());
      all.micros += bookedMicros;
      all.add(member, bookedMicros);
      member.add(member.tokens.computeIfAbsent(asker.token(), _ -> new Holder()), bookedMicros);
    }
  }

  double all() {
    return all.micros / 1e3;
  }

  double withoutLargest() {
    return (all.micros - all.excessOver(0)) / 1e3;
  }

  /** Of the requests that wait for a place. */
  double wanted() {
    return wantedMicros / 1e3;
  }

  /**
   * The work that would hold this asker up. Workers make a flood stand aside, so the largest other
   * member does not count if it holds twice as much. Nor does another token of its own member that
   * holds twice as much as all the rest.
   */
  double aheadOf(Asker asker) {
    return (all.micros - excessOver(asker)) / 1e3;
  }

  /** Whether most of the book is another's, which is then the one to be refused. */
  boolean isBesideAFlood(Asker asker) {
    return excessOver(asker) > Math.max(FLOOD_MICROS, FLOOD_SHARE * all.micros);
  }

  private long excessOver(Asker asker) {
    Holder member = members.get(asker.member());
    if (member == null) {
      return all.excessOver(0);
    }
    long own = member.tokens.get(asker.token()) instanceof Holder token ? token.micros : 0;
    return all.excessOver(member.micros)
        + member.excessOver(Math.max(own, member.micros - member.most()));
  }
}
