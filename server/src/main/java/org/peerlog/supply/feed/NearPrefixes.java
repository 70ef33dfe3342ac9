package org.peerlog.supply.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.peerlog.datalog.memory.Fuel;

/**
 * Says how a name can begin if it is like one of a few others, so that a search of sorted names can
 * pass over the rest. With too many others it lets all pass, and the search is a scan.
 *
 * <p>Invariant: it passes every prefix of such a name, and every prefix of what it passes.
 */
public final class NearPrefixes {
  private static final int MOST_SKELETONS = 10_000;
  private static final int MOST_SLIPS = 256;
  private static final int ENTRY_BYTES = 100;

  private final NavigableSet<String> skeletons = new TreeSet<>();
  private final NavigableSet<String> stems = new TreeSet<>();
  private final List<String> slipped = new ArrayList<>();
  private boolean passesAll;

  /** For the names with its {@linkplain Spelling#skeleton skeleton}. */
  public void addSpellings(String name) {
    passesAll |= skeletons.size() == MOST_SKELETONS;
    if (!passesAll && skeletons.add(Spelling.skeleton(name))) {
      Fuel.spend(1, ENTRY_BYTES + 2L * name.length());
    }
  }

  /** For those too that are {@linkplain Spelling#isOneSlipApart a slip} or a swap from it. */
  public void addSlips(String name) {
    addSpellings(name);
    passesAll |= slipped.size() == MOST_SLIPS;
    if (!passesAll) {
      Fuel.spend(1, ENTRY_BYTES + 2L * name.length());
      slipped.add(name);
    }
  }

  /** For its spellings, and all that go on from one with a separator or an R, as a revision may. */
  public void addStem(String name) {
    addSpellings(name);
    if (!passesAll && stems.add(Spelling.skeleton(name))) {
      Fuel.spend(1, ENTRY_BYTES + 2L * name.length());
    }
  }

  public boolean mayBegin(String prefix) {
    return passesAll || beginsASlip(prefix) || beginsASpelling(prefix) || followsAStem(prefix);
  }

  /** What follows decides whether its last zeros count, and changes nothing else of a skeleton. */
  private boolean beginsASpelling(String prefix) {
    String skeleton = Spelling.skeleton(prefix);
    int end = skeleton.length();
    while (end > 0 && (skeleton.charAt(end - 1) == '0' || skeleton.charAt(end - 1) == '-')) {
      end--;
    }
    String sure = skeleton.substring(0, end);
    return skeletons.ceiling(sure) instanceof String next && next.startsWith(sure);
  }

  private boolean followsAStem(String prefix) {
    for (int at = 1; !stems.isEmpty() && at < prefix.length(); at++) {
      char next = prefix.charAt(at);
      if ((!Character.isLetterOrDigit(next) || Character.toUpperCase(next) == 'R')
          && stems.contains(Spelling.skeleton(prefix.substring(0, at)))) {
        return true;
      }
    }
    return false;
  }

  private boolean beginsASlip(String prefix) {
    Fuel.spend(slipped.size() / 8, 0);
    for (String name : slipped) {
      int at = 0;
      while (at < prefix.length() && at < name.length() && prefix.charAt(at) == name.charAt(at)) {
        at++;
      }
      if (at == prefix.length() || hasASlipAt(at, name, prefix)) {
        return true;
      }
    }
    return false;
  }

  /** A change to digits alone is none, unless it is a swap. */
  private static boolean hasASlipAt(int at, String name, String prefix) {
    int rest = prefix.length() - at - 1;
    boolean addsALetter = !Character.isDigit(prefix.charAt(at));
    if (at == name.length()) {
      return addsALetter && rest < Spelling.LONGEST_REVISION;
    }
    boolean dropsALetter = !Character.isDigit(name.charAt(at));
    return ((addsALetter || dropsALetter) && name.regionMatches(at + 1, prefix, at + 1, rest))
        || (addsALetter && name.regionMatches(at, prefix, at + 1, rest))
        || (dropsALetter && name.regionMatches(at + 1, prefix, at, rest + 1))
        || (name.regionMatches(at + 1, prefix, at, 1)
            && (rest == 0
                || (name.charAt(at) == prefix.charAt(at + 1)
                    && name.regionMatches(at + 2, prefix, at + 2, rest - 1))));
  }
}
