package org.peerlog.cli.monitor;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.peerlog.cli.monitor.Digest.Change;
import org.peerlog.cli.monitor.Digest.Kind;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Verdict;

/**
 * Compares the answers of {@code recalls} and {@code screen} with what earlier digests have told.
 *
 * <p>Invariant: an alert is resolved only by a complete answer, in which no part has become unknown
 * since the alert was last seen. So a lost bill resolves no recall.
 */
final class Alerts {
  private static final String RECALLS = "recalls";
  private static final String UNKNOWN = "unknown";
  private static final int MOST_NAMED = 20;

  /**
   * @param form {@code recalls}, or {@code screen} and its topic
   * @param about the notice, or the value and the list
   */
  record Subject(String form, String part, String maker, String status, String about) {
    /** The portfolio tells of most unknown contents, so under recalls those are only kept. */
    boolean isTold() {
      return !(form.equals(RECALLS) && status.equals(UNKNOWN));
    }
  }

  /**
   * Runs are known by their digests' numbers.
   *
   * @param affected the products, or for a recall their lots and customers
   */
  record Alert(Subject subject, List<String> affected, long since, long seen) {}

  private final Map<Subject, Alert> open = new LinkedHashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final long run;

  Alerts(List<Alert> told, long run) {
    told.forEach(alert -> open.put(alert.subject, alert));
    this.run = run;
  }

  /** Whether its node lacks these forms. It is then not out of reach, but its parts are unknown. */
  static boolean isTooOld(Verdict.Missing missing) {
    return missing.reason().equals("unknown_relation");
  }

  /** Returns whether it has a row to tell of. */
  boolean addRecalls(Answer answer) {
    return add(
        RECALLS,
        answer,
        cell ->
            cell.apply("Status").equals(UNKNOWN)
                ? ""
                : "notice %s of %s (%s)"
                    .formatted(cell.apply("Notice"), cell.apply("Issuer"), cell.apply("Kind")),
        cell ->
            cell.apply("Status").equals(UNKNOWN)
                ? List.of()
                : List.of(
                    "%s lot %s%s (has lot %s)"
                        .formatted(
                            cell.apply("Product"),
                            cell.apply("Lot"),
                            cell.apply("Customer").isEmpty()
                                ? ""
                                : " for " + cell.apply("Customer"),
                            cell.apply("PartLot"))));
  }

  /** Likewise. */
  boolean addScreen(String topic, Answer answer) {
    return add(
        "screen " + topic,
        answer,
        cell ->
            cell.apply("Value").isEmpty()
                ? "for " + topic
                : "its %s is %s, on the list %s"
                    .formatted(topic, cell.apply("Value"), cell.apply("List")),
        cell -> PortfolioRow.products(cell.apply("Products")));
  }

  /** The member has dropped the other topics from {@code restricted}. */
  void keepOnly(List<String> topics) {
    Set<String> forms = topics.stream().map(topic -> "screen " + topic).collect(toSet());
    for (Alert alert : all()) {
      if (!alert.subject.form.equals(RECALLS) && !forms.contains(alert.subject.form)) {
        resolve(alert);
      }
    }
  }

  private boolean add(
      String form,
      Answer answer,
      Function<Function<String, String>, String> about,
      Function<Function<String, String>, List<String>> affected) {
    Map<Subject, SortedSet<String>> now = new HashMap<>();
    Verdict verdict = Verdicts.require(answer.outcome());
    Set<String> tooOld =
        verdict.missing().stream()
            .filter(Alerts::isTooOld)
            .map(Verdict.Missing::peer)
            .collect(toSet());
    for (List<Object> row : answer.rows()) {
      Function<String, String> cell = name -> row.get(answer.columns().indexOf(name)).toString();
      if (cell.apply("Settled").equals("yes") || tooOld.contains(cell.apply("Maker"))) {
        var subject =
            new Subject(
                form,
                cell.apply("Part"),
                cell.apply("Maker"),
                cell.apply("Status"),
                about.apply(cell));
        now.computeIfAbsent(subject, _ -> new TreeSet<>()).addAll(affected.apply(cell));
      }
    }
    now.forEach(this::see);
    if (verdict.isComplete()) {
      long lastLoss =
          now.keySet().stream()
              .filter(subject -> subject.status.equals(UNKNOWN))
              .mapToLong(subject -> requireNonNull(open.get(subject)).since)
              .max()
              .orElse(0);
      for (Alert alert : all()) {
        if (now.get(alert.subject) instanceof SortedSet<String> rest) {
          open.put(alert.subject, new Alert(alert.subject, List.copyOf(rest), alert.since, run));
        } else if (alert.subject.form.equals(form)
            && (alert.seen >= lastLoss || !alert.subject.isTold())) {
          resolve(alert);
        }
      }
    }
    return now.keySet().stream().anyMatch(Subject::isTold);
  }

  private void see(Subject subject, SortedSet<String> affected) {
    Alert old = open.get(subject);
    Set<String> told = old == null ? Set.of() : new HashSet<>(old.affected);
    List<String> added = affected.stream().filter(each -> !told.contains(each)).toList();
    var all = new TreeSet<>(affected);
    all.addAll(told);
    var alert = new Alert(subject, List.copyOf(all), old == null ? run : old.since, run);
    open.put(subject, alert);
    if (old == null) {
      tell(Kind.NEW, alert, List.of());
    } else if (!added.isEmpty()) {
      tell(Kind.CHANGED, alert, added);
    }
  }

  private void resolve(Alert alert) {
    open.remove(alert.subject);
    tell(Kind.RESOLVED, alert, List.of());
  }

  private void tell(Kind kind, Alert alert, List<String> added) {
    Subject subject = alert.subject;
    if (subject.isTold()) {
      changes.add(
          new Change(
              kind,
              subject.part,
              subject.maker,
              subject.status,
              "",
              List.of(subject.form.equals(RECALLS) ? "recall" : "screen"),
              List.of(),
              "",
              subject.about,
              alert.affected.size(),
              alert.affected.stream().limit(MOST_NAMED).toList(),
              added,
              List.of()));
    }
  }

  List<Alert> all() {
    return List.copyOf(open.values());
  }

  long findings() {
    return open.keySet().stream().filter(Subject::isTold).count();
  }

  /** Recalls first, and then those that affect most. */
  List<Change> changes() {
    return changes.stream()
        .sorted(
            Comparator.comparing((Change each) -> each.reasons().getFirst())
                .thenComparingInt(each -> -each.affected())
                .thenComparing(Change::part)
                .thenComparing(Change::maker)
                .thenComparing(Change::note))
        .toList();
  }
}
