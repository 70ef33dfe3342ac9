package org.peerlog.acceptance.faults.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Read;
import org.peerlog.acceptance.faults.history.Read.Ending;
import org.peerlog.acceptance.faults.history.Span;
import org.peerlog.acceptance.faults.history.Write;
import org.peerlog.acceptance.faults.model.Fixpoint;
import org.peerlog.acceptance.faults.model.PeerState;
import org.peerlog.client.Cluster;
import org.peerlog.client.Verdict;

/** Holds a history to the promises that do not depend on the machine's speed. */
public final class Checker {
  /** Nodes count whole milliseconds. */
  private static final Duration ROUNDING = Duration.ofMillis(2);

  /** A peer that is back for less than this before a deadline may still be named. */
  private static final Duration TIME_TO_NOTICE = Duration.ofSeconds(5);

  /** On a slow machine, a query with so little time may be late by itself. It is only counted. */
  private static final Duration HURRIED = Duration.ofSeconds(3);

  /** In the name of a fault. */
  private static final Pattern ENDS_A_PROCESS = Pattern.compile("kill|restart|interrupt");

  private final History history;
  private final Findings findings = new Findings();
  private final Map<String, Lineage> lineages = new HashMap<>();

  /** Makes the checks that need no knowledge of the faults. */
  public Checker(History history) {
    this.history = history;
    history.starts.forEach(
        (peer, start) -> lineages.put(peer, new Lineage(peer, start, history, findings)));
    history.holdings.forEach(held -> lineage(held.peer()).check(held));
    checkSightings(history.sightings);
    checkSightings(originsInVerdicts());
    List.copyOf(history.reads).parallelStream().forEach(this::checkAnswer);
    findings.check(
        Promise.RECOVERS,
        history.stalls.isEmpty() && history.holdings.size() == 2 * lineages.size(),
        () -> "the run was cut short: " + history.stalls);
  }

  public Findings findings() {
    return findings;
  }

  /** For a history that lists every fault, so that nothing else may go wrong. */
  public void checkAgainstFaults(Cluster cluster) {
    history.reads.forEach(read -> checkExcuses(read, cluster));
    for (History.Absence absence : history.absences) {
      for (Write write : history.writes) {
        if (write.peer().equals(absence.peer()) && absence.span().contains(write.span())) {
          findings.check(
              Promise.BOTH_COPIES,
              !(write.result() instanceof Write.Acknowledged),
              write::toString);
        }
      }
      if (!absence.readable()) {
        checkUnread(absence);
      }
    }
  }

  /** A verdict shows its origin at the version of the copy that was asked, whoever answered. */
  private List<History.Sighting> originsInVerdicts() {
    var seen = new ArrayList<History.Sighting>();
    for (Read read : history.reads) {
      String origin = read.question().origin();
      if (!read.asOf().containsKey(origin) && read.versions().get(origin) instanceof Long version) {
        seen.add(new History.Sighting(origin, read.node(), version, read.span()));
      }
    }
    return seen;
  }

  private void checkSightings(Collection<History.Sighting> sightings) {
    var highest = new HashMap<List<String>, History.Sighting>();
    for (History.Sighting seen : sightings) {
      checkFresh(seen.peer(), seen.version(), seen.span(), seen);
      List<String> copy = List.of(seen.peer(), seen.node());
      History.Sighting high = highest.getOrDefault(copy, seen);
      findings.check(
          Promise.ONE_HISTORY,
          seen.version() >= high.version() || !high.span().precedes(seen.span()),
          () -> seen + " came after " + high);
      highest.put(copy, seen.version() > high.version() ? seen : high);
    }
  }

  private void checkFresh(String peer, long version, Span span, Object reader) {
    long due = lineage(peer).acknowledgedBefore(span.from());
    findings.check(
        Promise.FRESH,
        version >= due,
        () -> "%s saw %s at %d, after %d was acknowledged".formatted(reader, peer, version, due));
  }

  private void checkAnswer(Read read) {
    Set<String> rows = new HashSet<>(read.rows());
    findings.check(Promise.NO_REPEATS, rows.size() == read.rows().size(), read::toString);
    findings.check(Promise.AVAILABLE, read.ending() != Ending.REFUSED, read::toString);
    if (!read.hasVerdict()) {
      return;
    }
    read.versions().forEach((peer, version) -> checkVersion(read, peer, version));
    var right = new Fixpoint(read.question(), statesOf(read));
    if (read.ending() == Ending.COMPLETE) {
      findings.check(
          Promise.EXACT,
          right.lacking().isEmpty() && rows.equals(right.rows()),
          () ->
              "%s lacks peers %s and rows %s, and wrongly has %s"
                  .formatted(
                      read,
                      some(right.lacking(), Set.of()),
                      some(right.rows(), rows),
                      some(rows, right.rows())));
      return;
    }
    findings.check(
        Promise.TRUE_ROWS,
        right.rows().containsAll(rows),
        () -> read + " wrongly has " + some(rows, right.rows()));
    findings.check(
        Promise.NAMED,
        !read.missing().isEmpty()
            && (read.span().length().plus(ROUNDING).compareTo(read.deadline()) >= 0
                || read.missing().stream().allMatch(Checker::isLostFirstVersion)),
        () -> read + " gave up early, or named nobody: " + read.missing());
  }

  private void checkVersion(Read read, String peer, long version) {
    if (read.asOf().get(peer) instanceof Long pinned) {
      findings.check(
          Promise.FRESH,
          pinned == version,
          () -> "%s saw %s at %d, not %d".formatted(read, peer, version, pinned));
    } else {
      checkFresh(peer, version, read.span(), read);
    }
    findings.check(
        Promise.ONE_HISTORY,
        lineage(peer).at(version, read.span()) != null,
        () -> "%s saw %s at %d, which no write had made".formatted(read, peer, version));
  }

  private void checkExcuses(Read read, Cluster cluster) {
    if (read.ending() == Ending.FAILED) {
      findings.check(
          Promise.AVAILABLE,
          history.faults.stream()
              .anyMatch(f -> f.nodes().contains(read.node()) && f.span().overlaps(read.span())),
          read::toString);
    }
    var end = new Span(read.span().to().minus(TIME_TO_NOTICE), read.span().to());
    for (Verdict.Missing missing : read.missing()) {
      List<String> copies =
          cluster.peer(missing.peer()).copies().stream().map(Cluster.Node::name).toList();
      if (missing.reason().equals("deadline") && read.deadline().compareTo(HURRIED) <= 0) {
        continue;
      }
      if (mayHaveLostFirstVersion(read, missing, copies)) {
        continue;
      }
      boolean unreachable = missing.reason().equals("unreachable");
      findings.check(
          Promise.AVAILABLE,
          history.faults.stream()
              .filter(fault -> fault.span().overlaps(end))
              .map(History.Fault::nodes)
              .anyMatch(
                  nodes ->
                      nodes.contains(read.node()) || (unreachable && nodes.containsAll(copies))),
          () -> read + " blames " + missing);
    }
  }

  /** Waiting would not bring it back. {@link #checkExcuses} judges whether a fault explains it. */
  private static boolean isLostFirstVersion(Verdict.Missing missing) {
    return missing.reason().equals("version_gone") && missing.detail().contains("first had");
  }

  /** One copy that stays up, and in reach of a live origin, keeps the version for the retry. */
  private boolean mayHaveLostFirstVersion(Read read, Verdict.Missing missing, List<String> copies) {
    if (!isLostFirstVersion(missing) || read.asOf().containsKey(missing.peer())) {
      return false;
    }
    List<History.Fault> faults =
        history.faults.stream().filter(fault -> fault.span().overlaps(read.span())).toList();
    List<String> hit = faults.stream().flatMap(fault -> fault.nodes().stream()).toList();
    boolean hasRestarted =
        faults.stream()
            .filter(fault -> ENDS_A_PROCESS.matcher(fault.name()).find())
            .anyMatch(fault -> copies.stream().anyMatch(fault.nodes()::contains));
    boolean wasWritten =
        history.writes.stream()
            .anyMatch(
                write -> write.peer().equals(missing.peer()) && write.span().overlaps(read.span()));
    return hasRestarted && wasWritten && (hit.containsAll(copies) || hit.contains(read.node()));
  }

  private void checkUnread(History.Absence absence) {
    String peer = absence.peer();
    for (History.Sighting seen : history.sightings) {
      if (seen.peer().equals(peer) && absence.span().contains(seen.span())) {
        findings.check(Promise.CATCHES_UP_FIRST, false, seen::toString);
      }
    }
    for (Read read : history.reads) {
      if (read.hasVerdict() && absence.span().contains(read.span())) {
        findings.check(
            Promise.CATCHES_UP_FIRST,
            !read.versions().containsKey(peer),
            () -> read + " read " + peer);
        if (new Fixpoint(read.question(), statesOf(read)).lacking().contains(peer)) {
          findings.check(
              Promise.NAMED,
              unreachable(read).contains(peer),
              () -> read + " needed " + peer + ", but names " + read.missing());
        }
      }
    }
  }

  private Map<String, PeerState> statesOf(Read read) {
    var states = new HashMap<String, PeerState>();
    read.versions()
        .forEach(
            (peer, version) -> {
              if (lineage(peer).at(version, read.span()) instanceof PeerState state) {
                states.put(peer, state);
              }
            });
    return states;
  }

  private Lineage lineage(String peer) {
    return requireNonNull(lineages.get(peer), peer);
  }

  private static Set<String> unreachable(Read read) {
    return read.missing().stream()
        .filter(missing -> missing.reason().equals("unreachable"))
        .map(Verdict.Missing::peer)
        .collect(toSet());
  }

  private static List<String> some(Collection<String> these, Set<String> butNot) {
    return these.stream().filter(each -> !butNot.contains(each)).sorted().limit(4).toList();
  }
}
