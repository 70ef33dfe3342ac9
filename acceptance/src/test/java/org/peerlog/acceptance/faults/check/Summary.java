package org.peerlog.acceptance.faults.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Span;

/** Counts what the clients met, so that a reader can see that the faults were felt. */
public final class Summary {
  private Summary() {}

  public static String of(History history) {
    return """
    %s
    queries that took more than one attempt: %d; as_of repeats: %d
    writes that took effect unacknowledged: %d
    named in verdicts: %s
    """
        .formatted(
            during(history, _ -> true),
            history.reads.stream().filter(read -> read.attempts() > 1).count(),
            history.reads.stream().filter(read -> !read.asOf().isEmpty()).count(),
            history.unclaimed.size(),
            count(
                history.reads.stream()
                    .flatMap(read -> read.missing().stream())
                    .map(missing -> missing.peer() + " " + missing.reason())));
  }

  public static String during(History history, Predicate<Span> when) {
    return "queries %s, writes %s"
        .formatted(
            count(
                history.reads.stream()
                    .filter(r -> when.test(r.span()))
                    .map(r -> r.ending().name())),
            count(
                history.writes.stream()
                    .filter(write -> when.test(write.span()))
                    .map(write -> write.result().getClass().getSimpleName())));
  }

  private static Map<String, Long> count(Stream<String> names) {
    return names.collect(
        groupingBy(name -> name.toLowerCase(Locale.ROOT), TreeMap::new, counting()));
  }
}
