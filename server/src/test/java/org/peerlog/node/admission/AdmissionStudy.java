package org.peerlog.node.admission;

import java.util.Arrays;
import java.util.List;
import org.peerlog.node.admission.Consortium.Audit;
import org.peerlog.node.admission.Consortium.Fate;
import org.peerlog.node.admission.Consortium.Shape;

/** Bursts and overloads of a {@link Consortium}. It prints the tables in journal/admission.md. */
final class AdmissionStudy {
  private static final int DEADLINE = 10_000;
  private static final int OVERLOAD_MILLIS = 20_000;

  private AdmissionStudy() {}

  /** The audits of one trial, which has run to its end. */
  record Outcome(List<Audit> audits) {
    long count(Fate fate) {
      return audits.stream().filter(audit -> audit.fate == fate).count();
    }

    /** From the first question to the last answer. */
    double seconds() {
      double last =
          audits.stream()
              .filter(audit -> audit.fate == Fate.ON_TIME)
              .mapToDouble(audit -> audit.endedAt)
              .max()
              .orElse(0);
      return (last - audits.getFirst().askedAt) / 1000;
    }

    double shareKeptWaiting() {
      return audits.stream().filter(audit -> audit.startedAt - audit.askedAt > 100).count()
          / (double) audits.size();
    }

    double goodput() {
      return count(Fate.ON_TIME) / seconds();
    }

    double medianSeconds(Fate fate) {
      return audits.stream()
          .filter(audit -> audit.fate == fate)
          .mapToDouble(audit -> (audit.endedAt - audit.askedAt) / 1000)
          .sorted()
          .skip(count(fate) / 2)
          .findFirst()
          .orElse(0);
    }
  }

  static Outcome burst(Shape shape, long seed) {
    return trial(shape, seed, 2000, 200);
  }

  static Outcome steady(Shape shape, long seed, double load) {
    int count = (int) (load * shape.capacity() * OVERLOAD_MILLIS / 1000);
    return trial(shape, seed, count, OVERLOAD_MILLIS);
  }

  private static Outcome trial(Shape shape, long seed, int count, int millis) {
    var consortium = new Consortium(shape, seed);
    consortium.offer(shape.capacity(), 4000, DEADLINE);
    consortium.pass(2000);
    consortium.audits.clear();
    consortium.offer(count, millis, DEADLINE);
    consortium.pass(DEADLINE + 1000);
    return new Outcome(consortium.audits);
  }

  public static void main(String[] args) {
    long seed = Long.parseLong(args[0]);
    System.out.println(
        "| nodes, audits/s, hop | burst: on time, late, withdrawn, last s | 0.7x: refused, late,"
            + " withdrawn | 3x: goodput, late, withdrawn, median s | 10x |");
    List.of(
            new Shape(400, 150, 3),
            new Shape(400, 250, 3),
            new Shape(400, 250, 20),
            new Shape(400, 800, 3),
            new Shape(12, 150, 0.5),
            new Shape(12, 250, 0.5),
            new Shape(12, 800, 0.5))
        .parallelStream()
        .map(shape -> row(shape, seed))
        .forEachOrdered(System.out::println);
  }

  private static String row(Shape shape, long seed) {
    Outcome burst = burst(shape, seed);
    Outcome busy = steady(shape, seed, 0.7);
    var row =
        new StringBuilder(
            "| %d, %d, %.1f |".formatted(shape.nodes(), shape.capacity(), shape.hop()));
    row.append(
        " %d, %s, %.1f |".formatted(burst.count(Fate.ON_TIME), misses(burst), burst.seconds()));
    row.append(
        " %d, %s, %.1f%% |"
            .formatted(busy.count(Fate.REFUSED), misses(busy), 100 * busy.shareKeptWaiting()));
    for (int load : Arrays.asList(3, 10)) {
      Outcome outcome = steady(shape, seed, load);
      row.append(
          " %.0f, %s, %.1f |"
              .formatted(outcome.goodput(), misses(outcome), outcome.medianSeconds(Fate.ON_TIME)));
    }
    return row.toString();
  }

  private static String misses(Outcome outcome) {
    return outcome.count(Fate.LATE) + ", " + outcome.count(Fate.WITHDRAWN);
  }
}
