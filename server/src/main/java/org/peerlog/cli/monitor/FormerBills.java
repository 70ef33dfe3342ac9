package org.peerlog.cli.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.peerlog.cli.monitor.Reported.Open;
import org.peerlog.cli.monitor.Reported.PastAudit;
import org.peerlog.cli.monitor.Reported.Unasked;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Verdict;
import org.peerlog.client.Verdict.Missing;

/**
 * Finds which numbers had a bill, at any maker, in the products that now have them with unknown
 * contents. It repeats those products' earlier audits, so it asks no maker about a number that its
 * bills did not have, and is not taken for guessing.
 *
 * <p>Invariant: a question that may get its answer another night stays open.
 */
final class FormerBills {
  /** A member that lacked the relation at that version gave no bill then either. */
  private static final String GAVE_NOTHING = "unknown_relation";

  private static final Set<String> CAN_NO_LONGER_SAY = Set.of("version_gone", "unknown_peer");

  /** The parts whose numbers had a bill or may have had, and those that must be asked again. */
  private record Found(Set<FindingRow.Key> assemblies, Set<FindingRow.Key> undecided) {}

  interface Members {
    List<String> names() throws IOException;
  }

  private final Asker asker;
  private final Members members;
  private final Verdict portfolio;
  private final long run;
  private final Consumer<Missing> onMissing;
  private boolean hasWaited;

  FormerBills(
      Asker asker, Members members, Verdict portfolio, long run, Consumer<Missing> onMissing) {
    this.asker = asker;
    this.members = members;
    this.portfolio = portfolio;
    this.run = run;
    this.onMissing = onMissing;
  }

  /**
   * Returns one form's rows, with the answer to each question that has got one.
   *
   * @param before all findings so far. Nothing can have left the sight of a product that has none.
   */
  List<Open> settle(List<Open> rows, Collection<Open> before, List<PastAudit> audits)
      throws IOException {
    Open first = rows.stream().filter(FormerBills::isAsking).findFirst().orElse(null);
    if (first == null) {
      return rows;
    }
    String form = first.row().form();
    Set<String> told = productsOf(before, row -> first.row().isAudits() || row.form().equals(form));
    if (told.isEmpty()) {
      return rows.stream().map(each -> each.with(Unasked.NONE)).toList();
    }
    List<String> gone = first.row().isAudits() ? formerProducts(before) : List.of();
    List<Open> widened =
        rows.stream()
            .map(
                each ->
                    isAsking(each)
                        ? each.with(each.unasked().and(gone, 0, each.unasked().lastRun()))
                        : each)
            .toList();
    Found found = among(widened, told, audits);
    return widened.stream().map(each -> decided(each, found)).toList();
  }

  private static boolean isAsking(Open row) {
    return !row.unasked().products().isEmpty();
  }

  private static Set<String> productsOf(Collection<Open> findings, Predicate<FindingRow> counts) {
    return findings.stream()
        .map(Open::row)
        .filter(row -> row.isTold() && counts.test(row))
        .flatMap(row -> row.products().stream().flatMap(use -> row.productsOf(use).stream()))
        .collect(toSet());
  }

  /** Each may have gone into a product that has gained a part. */
  private List<String> formerProducts(Collection<Open> before) throws IOException {
    Set<String> gone = new TreeSet<>(productsOf(before, row -> !row.isNotice()));
    Answer present =
        asker.ask(
            Query.of("?- catalogue(Product, product).").repeating(portfolio),
            (_, row) -> gone.contains(row.getFirst().toString()));
    var _ = Verdicts.require(present.outcome());
    present.rows().forEach(row -> gone.remove(row.getFirst().toString()));
    return List.copyOf(gone);
  }

  private Open decided(Open each, Found found) {
    boolean hadBill = found.assemblies.contains(each.row().key());
    if (!isAsking(each) || (!hadBill && found.undecided.contains(each.row().key()))) {
      return each;
    }
    long since = hadBill ? run : each.unknownSince();
    List<String> former = since > 0 ? each.formerProducts() : List.of();
    return new Open(each.row(), each.seen(), since, former, Unasked.NONE);
  }

  private Found among(List<Open> rows, Set<String> told, List<PastAudit> audits)
      throws IOException {
    var found = new Found(new HashSet<>(), new HashSet<>());
    Set<String> present = Set.copyOf(members.names());
    Map<String, List<Open>> byProduct = new TreeMap<>();
    for (Open each : rows) {
      each.unasked().products().stream()
          .filter(told::contains)
          .filter(name -> each.row().isAudits() || each.row().products().contains(name))
          .forEach(name -> byProduct.computeIfAbsent(name, _ -> new ArrayList<>()).add(each));
    }
    for (var product : byProduct.entrySet()) {
      Query upstream = Query.ofForm("upstream").with("part", product.getKey());
      List<FindingRow> traced =
          product.getValue().stream().map(Open::row).filter(row -> !row.isAudits()).toList();
      if (!traced.isEmpty()) {
        // No audit has the past of a part that only a lot has. A member's must have a bill.
        repeat(upstream.repeating(portfolio), traced, found, FormerBills::lacksBoughtPart);
      }
      for (PastAudit audit : audits) {
        List<FindingRow> parts =
            product.getValue().stream()
                .filter(each -> each.unasked().covers(audit))
                .map(Open::row)
                .filter(row -> !found.assemblies.contains(row.key()))
                .toList();
        if (!parts.isEmpty()) {
          Map<String, Long> versions = new HashMap<>(audit.versions());
          versions.keySet().retainAll(present);
          Query then =
              upstream
                  .asOf(versions)
                  .on(audit.day().isEmpty() ? null : LocalDate.parse(audit.day()));
          repeat(then, parts, found, same -> same.stream().anyMatch(AuditedPart::mayHaveBill));
        }
      }
    }
    return found;
  }

  private static boolean lacksBoughtPart(List<AuditedPart> same) {
    return same.stream().noneMatch(AuditedPart::isBought);
  }

  /**
   * @param isLost takes the audit's rows for one number
   */
  private void repeat(
      Query audit, List<FindingRow> parts, Found found, Predicate<List<AuditedPart>> isLost)
      throws IOException {
    if (hasWaited) { // Each product might wait for that member in turn.
      parts.forEach(row -> found.undecided.add(row.key()));
      return;
    }
    Set<String> numbers = parts.stream().map(FindingRow::part).collect(toSet());
    Answer answer;
    try {
      answer = asker.ask(audit, (_, row) -> numbers.contains(row.getFirst().toString()));
    } catch (RefusedException e) {
      if (e.status() != HTTP_BAD_REQUEST) {
        throw e;
      }
      parts.forEach(row -> found.assemblies.add(row.key())); // Its own version is gone.
      return;
    }
    Verdict verdict = Verdicts.require(answer.outcome());
    Map<String, List<AuditedPart>> byNumber =
        answer.rows().stream()
            .map(row -> new AuditedPart(answer.columns(), row))
            .collect(groupingBy(AuditedPart::number));
    boolean mayLackRows = verdict.missing().stream().anyMatch(FormerBills::isTemporary);
    parts.stream()
        .filter(row -> !mayLackRows && isLost.test(byNumber.getOrDefault(row.part(), List.of())))
        .forEach(row -> found.assemblies.add(row.key()));
    for (Missing missing : verdict.missing()) {
      if (CAN_NO_LONGER_SAY.contains(missing.reason())) {
        parts.forEach(row -> found.assemblies.add(row.key()));
      } else if (isTemporary(missing)) {
        parts.forEach(row -> found.undecided.add(row.key()));
        onMissing.accept(missing);
        hasWaited |= missing.reason().equals("unreachable");
      }
    }
  }

  private static boolean isTemporary(Missing missing) {
    return !missing.reason().equals(GAVE_NOTHING) && !CAN_NO_LONGER_SAY.contains(missing.reason());
  }
}
