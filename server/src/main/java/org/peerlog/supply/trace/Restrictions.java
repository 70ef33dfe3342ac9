package org.peerlog.supply.trace;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Value;

/**
 * The values that the asked peer restricts under one topic. Nothing tells a name with a comma from
 * a list of values, so such a value counts both whole and by its items.
 *
 * <p>Invariant: a screen finds all that it would if either the restricted or the declared values
 * had a row for each item. Items are not compared with items, or two firms would share their {@code
 * Ltd}.
 */
final class Restrictions {
  private static final Pattern SEPARATOR = Pattern.compile("[,;/|]");
  private static final int ENTRY_BYTES = 128;

  /** As {@code restricts} has it, with the value's folded key. */
  record Restriction(Value topic, Value value, Value list, Value key) {}

  private final MemoryAccount memory;
  private final Map<Value, List<Restriction>> byKey = new HashMap<>();
  private final Map<Value, List<Restriction>> byItem = new HashMap<>();

  Restrictions(MemoryAccount memory) {
    this.memory = memory;
  }

  void add(Restriction listed) {
    byKey.computeIfAbsent(listed.key, _ -> new ArrayList<>(1)).add(listed);
    for (Value item : itemsOf(listed.key)) {
      memory.reserve(ENTRY_BYTES + item.toString().length());
      byItem.computeIfAbsent(item, _ -> new ArrayList<>(1)).add(listed);
    }
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  /** One for each list that has the declared value with this key: the very value, if it can be. */
  List<Restriction> matching(Value key) {
    List<Restriction> all = new ArrayList<>(byKey.getOrDefault(key, List.of()));
    all.addAll(byItem.getOrDefault(key, List.of()));
    itemsOf(key).forEach(item -> all.addAll(byKey.getOrDefault(item, List.of())));
    if (all.size() < 2) {
      return all;
    }
    all.sort(
        Comparator.comparing((Restriction each) -> !each.key.equals(key))
            .thenComparing(Restriction::topic)
            .thenComparing(Restriction::value));
    Map<Value, Restriction> byList = new TreeMap<>();
    all.forEach(each -> byList.putIfAbsent(each.list, each));
    return List.copyOf(byList.values());
  }

  private static List<Value> itemsOf(Value key) {
    String text = key.toString();
    return !SEPARATOR.matcher(text).find()
        ? List.of()
        : SEPARATOR
            .splitAsStream(text)
            .map(String::strip)
            .distinct()
            .<Value>map(Value::of)
            .toList();
  }
}
