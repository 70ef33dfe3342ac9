package org.peerlog.cli.monitor;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.peerlog.cli.monitor.Digest.DeclaredValue;
import org.peerlog.client.Verdict;
import org.peerlog.datalog.value.Folding;

/** The values that the screens found. One that is on no list may be a synonym of one that is. */
final class DeclaredValues {
  private final Map<String, List<String>> keys;
  private final List<DeclaredValue> found = new ArrayList<>();

  DeclaredValues(Map<String, List<String>> told) {
    keys = new TreeMap<>(told);
  }

  void keepScreens(Set<String> forms) {
    keys.keySet().retainAll(forms);
  }

  void add(String topic, Verdict screen) {
    String form = FindingRow.screenOf(topic);
    boolean isFirst = !keys.containsKey(form);
    Set<String> told = Set.copyOf(keys.getOrDefault(form, List.of()));
    Set<String> now = new TreeSet<>(screen.isComplete() ? Set.of() : told);
    screen
        .values()
        .forEach(
            (value, parts) -> {
              String key = Folding.keyOf(value);
              now.add(key);
              found.add(new DeclaredValue(topic, value, parts, !isFirst && !told.contains(key)));
            });
    keys.put(form, List.copyOf(now));
  }

  /** The new ones first, and then the rarest. */
  List<DeclaredValue> found() {
    return found.stream()
        .sorted(
            comparing((DeclaredValue each) -> !each.isNew())
                .thenComparingLong(DeclaredValue::parts))
        .toList();
  }

  Map<String, List<String>> keys() {
    return keys;
  }
}
