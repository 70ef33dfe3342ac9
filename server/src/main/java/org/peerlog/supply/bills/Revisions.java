package org.peerlog.supply.bills;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.feed.NearPrefixes;
import org.peerlog.supply.feed.Spelling;

/**
 * Finds, by keys, the numbers that are some name in another spelling, or with or without a group, a
 * revision or a version. Two revisions of one stem do not match: an audit of either is true.
 */
final class Revisions {
  private record Entry(String id, String stem, boolean isWhole, boolean isSure) {}

  static final char END_OF_GROUP = '/';

  private static final int ENTRY_BYTES = 200;
  private static final int LONGEST_SUFFIX = 100;
  private static final String WORD =
      "(rev(ision)?|ver(sion)?|iss(ue)?|release|index|mk|mark|build)";

  /** These can be nothing else: {@code _Rev_B}, {@code -v2}, {@code @B}, {@code -1.2.0}. */
  private static final Pattern SURE =
      Pattern.compile(
          String.join(
              "|",
              "[\\W_]*" + WORD + "([\\W_]*\\d.*|[\\W_]+[a-z]{1,2}(\\d.*|[)\\]])?)",
              "[\\W_]*rev[a-z]\\d*[)\\]]?",
              "[\\W_]+v\\.? ?\\d.*",
              "@.+",
              "[^\\p{L}\\d.]+\\d+(\\.\\d+){2}.*"),
          Pattern.CASE_INSENSITIVE);

  /** These may also be how the next part is numbered: {@code -B}, {@code (2)}, {@code :latest}. */
  private static final Pattern LIKELY =
      Pattern.compile(
          "(?i)[^\\p{L}\\d]+(r?[a-z\\d]{1,2}|\\d+\\.\\d.*|20\\d\\d-?[01]\\d-?[0-3]\\d|latest|final|draft|new|copy|snapshot)[)\\]]?|:.+");

  /** By the skeleton of a stem. */
  private final Map<String, List<Entry>> entries = new HashMap<>();

  /** Passes every name with no group that can match. */
  final NearPrefixes prefixes = new NearPrefixes();

  void add(String id, String name) {
    for (Entry entry : stems(id, name)) {
      if (entry.isWhole) {
        prefixes.addStem(entry.stem);
      } else {
        prefixes.addSpellings(entry.stem);
      }
      String key = Spelling.skeleton(entry.stem);
      Fuel.spend(5, ENTRY_BYTES + 2L * (key.length() + entry.stem.length()));
      entries.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(entry);
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** The numbers that surely stand for this name. */
  Stream<String> ofOnePart(String name) {
    return find(name, /* mustBeSure= */ true);
  }

  /** The numbers that may. */
  Stream<String> ofOneProduct(String name) {
    return find(name, /* mustBeSure= */ false);
  }

  private Stream<String> find(String name, boolean mustBeSure) {
    Set<String> found = new LinkedHashSet<>();
    for (Entry one : stems(name, name)) {
      for (Entry other : entries.getOrDefault(Spelling.skeleton(one.stem), List.of())) {
        Fuel.spend(5, 0);
        if ((one.isWhole || other.isWhole)
            && (!mustBeSure || (one.isSure && other.isSure))
            && !Spelling.differInZerosBothWays(one.stem, other.stem)) {
          found.add(other.id);
        }
      }
    }
    return found.stream();
  }

  private static List<Entry> stems(String id, String name) {
    Fuel.spend(name.length(), 0);
    List<Entry> stems = new ArrayList<>(List.of(new Entry(id, name, true, true)));
    for (int at = Math.max(2, name.length() - LONGEST_SUFFIX); at < name.length(); at++) {
      if (mayStartASuffix(name, at)) {
        boolean isSure = endsWith(SURE.matcher(name), at);
        if (isSure || (at > 2 && endsWith(LIKELY.matcher(name), at))) {
          stems.add(new Entry(id, name.substring(0, at), false, isSure));
        }
      }
    }
    for (Entry entry : List.copyOf(stems)) {
      String last = entry.stem.substring(entry.stem.lastIndexOf(END_OF_GROUP) + 1);
      if (!last.equals(entry.stem) && last.length() > 2) {
        stems.add(new Entry(id, last, false, entry.isSure && Character.isLetter(last.charAt(0))));
      }
    }
    return stems;
  }

  /** At a separator, or where a word follows directly, as in {@code DOORrevB}. */
  private static boolean mayStartASuffix(String name, int at) {
    return !Character.isLetterOrDigit(name.charAt(at)) || name.regionMatches(true, at, "rev", 0, 3);
  }

  private static boolean endsWith(Matcher suffix, int at) {
    return suffix.region(at, suffix.regionEnd()).matches();
  }
}
