package org.peerlog.simulation;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Verdict;

/** What some runs met with. A simulation that passes proves little unless these counts are high. */
record Coverage(SortedMap<String, Long> counts, long fingerprint) {
  static final Coverage NONE = new Coverage(new TreeMap<>(), 0);

  static Coverage of(int peers, Nemesis.Weather weather, List<Audit> audits, Wiretap wiretap) {
    var run = new Coverage(new TreeMap<>(), wiretap.fingerprint());
    run.count("seeds", 1);
    run.count("seeds with 100 peers or more", peers >= 100 ? 1 : 0);
    run.count("seeds in " + weather.name().toLowerCase(Locale.ROOT) + " weather", 1);
    run.count("frames", wiretap.frames());
    run.count("visits", wiretap.visits());
    run.count("asks that visits carried", wiretap.asks());
    run.count("heights: lessons", wiretap.lessons());
    run.count("heights: given in replies", wiretap.heights());
    run.count("visits of long walks", wiretap.longVisits());
    run.count("polls of a full node's twin", wiretap.twinPolls());
    run.count("frames with a walk's calls for tables", wiretap.tableCalls());
    run.count("parcels", wiretap.sealedBatches());
    run.count("parcels under a stale key", wiretap.unopened());
    run.count(
        "queries whose answers took a sequel's shortcut between nodes",
        wiretap.queriesWithOffers());
    audits.forEach(run::add);
    return run;
  }

  /** Counted apart, so that they add nothing to the counts of what was met amid faults. */
  static Coverage ofRepeats(List<Audit> audits) {
    var run = new Coverage(new TreeMap<>(), 0);
    run.count("queries repeated after the faults, with their proofs", audits.size());
    run.count(
        "repeated, with rows", audits.stream().filter(audit -> !audit.rows.isEmpty()).count());
    return run;
  }

  static Coverage of(String what, long count) {
    return new Coverage(new TreeMap<>(Map.of(what, count)), 0);
  }

  static Coverage ofNights(List<Audit> audits) {
    var run = new Coverage(new TreeMap<>(), 0);
    for (Audit audit : audits) {
      long confirmed = audit.verdict == null ? 0 : audit.verdict.stats().confirmed();
      run.count("nights: queries with confirmed records", confirmed > 0 ? 1 : 0);
      run.count("nights: confirmed records", confirmed);
    }
    return run;
  }

  static Coverage ofLies(List<Audit> audits, Liar liar) {
    var run = new Coverage(new TreeMap<>(), 0);
    if (liar.hasFalseLinks()) {
      run.count("lies: " + Liar.Lie.OWN_LINKS, 1);
    }
    if (liar.falseWalks() > 0) {
      run.count("lies: " + Liar.Lie.WALK, liar.falseWalks());
    }
    for (Audit audit : audits) {
      if (liar.hasLiedTo(audit.id) && audit.verdict instanceof Verdict verdict) {
        run.count(verdict.isComplete() ? "lied to, and complete" : "lied to, and incomplete", 1);
        liar.liesTo(audit.id).forEach(lie -> run.count("lies: " + lie, 1));
      }
    }
    return run;
  }

  private void add(Audit audit) {
    count("queries", 1);
    count("rows", audit.rows.size());
    count("queries proved", audit.proofs.isEmpty() ? 0 : 1);
    Verdict verdict = audit.verdict;
    count("attempts", verdict == null ? 0 : verdict.stats().attempts());
    if (verdict == null) {
      count("queries cancelled, or lost with their origin", 1);
    } else if (verdict.isComplete()) {
      count("complete", 1);
      count("complete with confirmed records", verdict.stats().confirmed() > 0 ? 1 : 0);
      count(
          "complete with confirmed records, after a failover",
          verdict.stats().confirmed() > 0 && verdict.stats().attempts() > 1 ? 1 : 0);
      count("complete with rows", audit.rows.isEmpty() ? 0 : 1);
      count("complete after a failover", verdict.stats().attempts() > 1 ? 1 : 0);
      count("complete over 30 peers or more", verdict.stats().peers() >= 30 ? 1 : 0);
    } else {
      count(
          "incomplete: a call fits no mode",
          verdict.missing().stream().anyMatch(each -> each.reason() == Missing.Reason.NO_MODE)
              ? 1
              : 0);
      count("incomplete with confirmed records", verdict.stats().confirmed() > 0 ? 1 : 0);
      count("incomplete with rows", audit.rows.isEmpty() ? 0 : 1);
      verdict.missing().stream()
          .map(Missing::reason)
          .distinct()
          .forEach(reason -> count("incomplete: " + reason.code(), 1));
    }
  }

  private void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  Coverage plus(Coverage other) {
    var sum = new Coverage(new TreeMap<>(counts), fingerprint + other.fingerprint);
    other.counts.forEach(sum::count);
    return sum;
  }

  @Override
  public String toString() {
    return counts.entrySet().stream().map(Coverage::line).collect(joining("\n"));
  }

  private static String line(Map.Entry<String, Long> count) {
    return "%,14d  %s".formatted(count.getValue(), count.getKey());
  }
}
