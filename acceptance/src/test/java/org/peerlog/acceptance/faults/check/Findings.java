package org.peerlog.acceptance.faults.check;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** How often each promise was put to the test, and where it broke. Safe to share. */
public final class Findings {
  private static final int EXAMPLES = 5;

  private final Map<Promise, Integer> checks = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> breaches = new EnumMap<>(Promise.class);

  @CanIgnoreReturnValue
  synchronized boolean check(Promise promise, boolean kept, Supplier<String> evidence) {
    checks.merge(promise, 1, Integer::sum);
    if (!kept) {
      breaches.computeIfAbsent(promise, _ -> new ArrayList<>()).add(evidence.get());
    }
    return kept;
  }

  public synchronized Set<Promise> tested() {
    return Set.copyOf(checks.keySet());
  }

  public synchronized Set<Promise> broken() {
    return Set.copyOf(breaches.keySet());
  }

  @Override
  public synchronized String toString() {
    var text = new StringBuilder();
    checks.forEach(
        (promise, count) -> {
          List<String> found = breaches.getOrDefault(promise, List.of());
          String verdict = found.isEmpty() ? "kept" : "BROKEN " + found.size() + " of";
          text.append("%-16s %7d  %s: %s%n".formatted(verdict, count, promise, promise.text));
          found.stream().limit(EXAMPLES).forEach(each -> text.append("    " + each + "\n"));
        });
    return text.toString();
  }
}
