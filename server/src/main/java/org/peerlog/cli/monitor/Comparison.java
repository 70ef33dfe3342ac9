package org.peerlog.cli.monitor;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.monitor.Digest.Absence;
import org.peerlog.cli.monitor.Digest.Change;
import org.peerlog.cli.monitor.Digest.Kind;
import org.peerlog.client.Verdict.Missing;

/**
 * Brings what has been {@link Reported} up to date with one run's answers, and lists the changes.
 *
 * <p>Invariant: an incomplete answer only adds, and only what the complete one would have too. So a
 * supplier's outage neither resolves its findings nor makes new ones of its parts.
 */
final class Comparison {
  private static final int MOST_PRODUCTS = 20;

  private final Reported before;
  private final Map<List<String>, PortfolioRow> open;
  private final Map<List<String>, PortfolioRow> expiring;
  private final Map<String, String> reasons = new TreeMap<>();
  private final List<Change> changes = new ArrayList<>();

  Comparison(Reported before) {
    this.before = before;
    this.open = byKey(before.open());
    this.expiring = byKey(before.expiring());
  }

  void addPortfolio(String origin, List<PortfolioRow> rows, List<Missing> missing) {
    Set<String> unread = missing.stream().map(Missing::peer).collect(toSet());
    missing.forEach(each -> reasons.putIfAbsent(each.peer(), each.reason()));
    Map<List<String>, PortfolioRow> now = byKey(rows);
    for (PortfolioRow row : now.values()) {
      if (missing.isEmpty()) {
        update(row);
      } else if (row.isMakersOwnFault()
          && !unread.contains(row.maker())
          && !unread.contains(origin)) {
        update(row.withProductsOf(open.getOrDefault(row.key(), row)));
      }
    }
    for (PortfolioRow old : before.open()) {
      if (missing.isEmpty() && !now.containsKey(old.key())) {
        open.remove(old.key());
        note(Kind.RESOLVED, old, null);
      }
    }
  }

  void addExpiring(List<PortfolioRow> rows, List<Missing> missing) {
    missing.forEach(each -> reasons.putIfAbsent(each.peer(), each.reason()));
    Map<List<String>, PortfolioRow> now =
        byKey(
            rows.stream()
                .filter(row -> missing.isEmpty() || isSettled(row))
                .filter(row -> !row.isFinding() || row.status().startsWith("its bill changes on "))
                .toList());
    if (missing.isEmpty()) {
      expiring.keySet().retainAll(now.keySet());
    }
    for (PortfolioRow row : now.values()) {
      PortfolioRow old = expiring.put(row.key(), row);
      if (old == null || !old.expires().equals(row.expires())) {
        note(Kind.EXPIRING, row, null);
      }
    }
  }

  /** A waiver also accepts a part for want of evidence, though the part may need no waiver. */
  private boolean isSettled(PortfolioRow row) {
    return row.result().equals("pass")
        || (open.get(row.key()) instanceof PortfolioRow known
            && known.status().equals(row.status()));
  }

  /** By kind, and then with those first that affect most products. */
  List<Change> changes() {
    return changes.stream()
        .sorted(
            comparing(Change::kind)
                .thenComparingInt(each -> -each.affected())
                .thenComparing(Change::part)
                .thenComparing(Change::maker))
        .toList();
  }

  /**
   * @param isBack a member that is not named as missing may be behind one that is, and still down
   */
  Reported after(String time, Predicate<String> isBack) {
    Map<String, Absence> absent = new TreeMap<>();
    before.outOfReach().forEach(each -> absent.put(each.peer(), each));
    absent.keySet().removeIf(peer -> !reasons.containsKey(peer) && isBack.test(peer));
    reasons.forEach(
        (peer, reason) ->
            absent.compute(
                peer, (_, old) -> new Absence(peer, reason, old == null ? time : old.since())));
    return new Reported(
        List.copyOf(open.values()), List.copyOf(expiring.values()), List.copyOf(absent.values()));
  }

  private void update(PortfolioRow row) {
    PortfolioRow old = open.put(row.key(), row);
    if (old == null || old.isFinding() != row.isFinding()) {
      note(row.isFinding() ? Kind.NEW : Kind.ACCEPTED, row, old);
    } else if (!old.status().equals(row.status())
        || !new HashSet<>(old.products()).equals(new HashSet<>(row.products()))) {
      note(Kind.CHANGED, row, old);
    }
  }

  private void note(Kind kind, PortfolioRow row, @Nullable PortfolioRow old) {
    changes.add(
        new Change(
            kind,
            row.part(),
            row.maker(),
            row.status(),
            old == null || old.status().equals(row.status()) ? "" : old.status(),
            row.expires(),
            row.note(),
            row.products().size(),
            row.products().stream().limit(MOST_PRODUCTS).toList(),
            old == null ? List.of() : onlyIn(row, old),
            old == null ? List.of() : onlyIn(old, row)));
  }

  private static List<String> onlyIn(PortfolioRow row, PortfolioRow other) {
    Set<String> others = new HashSet<>(other.products());
    return row.products().stream().filter(product -> !others.contains(product)).toList();
  }

  /** A part that is waived for only one of its suppliers has two rows, and is still a finding. */
  private static Map<List<String>, PortfolioRow> byKey(List<PortfolioRow> rows) {
    Map<List<String>, PortfolioRow> all = new LinkedHashMap<>();
    for (PortfolioRow row : rows) {
      all.merge(
          row.key(),
          row,
          (one, other) -> one.isFinding() ? one.withProductsOf(other) : other.withProductsOf(one));
    }
    return all;
  }
}
