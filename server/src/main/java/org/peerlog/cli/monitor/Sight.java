package org.peerlog.cli.monitor;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.peerlog.cli.monitor.Reported.Open;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Query;
import org.peerlog.client.Verdict;

/**
 * Decides whether a use of a finding that a complete answer lacks has ended, or is out of sight.
 * Where the rows can't say, it audits that product alone, at the portfolio's versions.
 *
 * <p>Invariant: a use has ended only if no part of its product can have lost its bill since the
 * finding was seen.
 */
final class Sight {
  private final LostBills lostBills;
  private final Losses losses;
  private final Collection<Open> findings;
  private final Asker asker;
  private final Verdict portfolio;

  /** By product, the parts whose makers' rules can't tell this form of a lost bill. */
  private final Map<String, List<FindingRow>> unread = new HashMap<>();

  private final Set<List<String>> unreadParts = new HashSet<>();
  private final Map<String, Optional<FindingRow>> unaccounted = new HashMap<>();

  // What the audits have shown: by product, its parts with doubts; and of the findings' parts.
  private final Map<String, List<List<String>>> doubtful = new HashMap<>();
  private final Set<String> wanted = new HashSet<>();
  private final Map<List<String>, Seen> seen = new HashMap<>();

  /** By product, if its screen is complete: its findings' keys, and its unread parts. */
  private final Map<String, Optional<Set<Object>>> screens = new HashMap<>();

  /** A part, as the audit of that product has it. */
  private record Seen(String product, boolean passes, boolean isAccountedFor) {}

  /**
   * @param tonight the rows of the form, and those of the audit
   * @param findings all that may be asked about, and tonight's rows of the form
   */
  Sight(
      Collection<Open> tonight,
      Collection<Open> findings,
      Losses losses,
      long run,
      Asker asker,
      Verdict portfolio) {
    this.lostBills = new LostBills(tonight, run);
    this.losses = losses;
    this.findings = findings;
    this.asker = asker;
    this.portfolio = portfolio;
    for (Open each : tonight) {
      FindingRow row = each.row();
      if (row.isUnread()) {
        unreadParts.add(row.source());
        row.products()
            .forEach(name -> unread.computeIfAbsent(name, _ -> new ArrayList<>()).add(row));
      }
    }
  }

  /**
   * Whether the finding may have uses that tonight's row of it lacks, even in the same products.
   */
  boolean mayHaveMoreUses(Open finding, FindingRow tonight) {
    return lostBills.mayHide(finding, finding.row()) || lostBills.mayHide(finding, tonight);
  }

  /** A part that may hide that use of the finding. */
  Optional<FindingRow> hiding(Open finding, String use) throws IOException {
    return hidingIn(finding, finding.row().productsOf(use));
  }

  /** Those of {@link Open#untoldIn} that may still hide it. */
  List<String> stillOutOfSight(Open finding) throws IOException {
    List<String> products = new ArrayList<>(0);
    for (String product : finding.untoldIn()) {
      if (hidingIn(finding, List.of(product)).isPresent()) {
        products.add(product);
      }
    }
    return products;
  }

  private Optional<FindingRow> hidingIn(Open finding, List<String> products) throws IOException {
    for (String product : products) {
      Optional<FindingRow> lost = lostBills.hiding(finding, product);
      if (lost.isEmpty() && lostBills.hasAnySince(finding)) {
        // The product may have gone into another, and so be in no row's list.
        lost = lostBills.hidingAmong(finding, audit(product));
      }
      if (lost.isEmpty()) {
        lost = unaccountedIn(product);
      }
      if (lost.isPresent()) {
        return lost;
      }
    }
    return Optional.empty();
  }

  /** Likewise for any use, unless the part itself is in sight and no longer has the finding. */
  Optional<FindingRow> hiding(Open finding) throws IOException {
    for (String use : finding.row().products()) {
      Optional<FindingRow> lost = hiding(finding, use);
      if (lost.isPresent()) {
        return isMended(finding.row(), use) ? Optional.empty() : lost;
      }
    }
    Optional<FindingRow> lost = hidingIn(finding, finding.untoldIn());
    return lost.isPresent() && isMended(finding.row(), finding.untoldIn().getFirst())
        ? Optional.empty()
        : lost;
  }

  /** A notice is about some lots, and a non-member's part has another word from each buyer. */
  private boolean isMended(FindingRow row, String use) throws IOException {
    if (row.form().equals(FindingRow.RECALLS) || unreadParts.contains(row.source())) {
      return false;
    }
    for (String product : List.of(use, row.products().getFirst())) {
      if (!seen.containsKey(row.source())) {
        var _ = audit(product);
      }
    }
    return seen.get(row.source()) instanceof Seen part
        && (row.isAudits() ? part.passes : isCleanIn(part.product, row));
  }

  /** That product may no longer be one, and so be in no screen of them all. */
  private boolean isCleanIn(String product, FindingRow row) throws IOException {
    if (!screens.containsKey(product)) {
      Query query = Query.ofForm("screen").with("topic", row.topic()).with("part", product);
      Answer answer = asker.ask(query.repeating(portfolio));
      screens.put(
          product,
          Verdicts.require(answer.outcome()).isComplete()
              ? Optional.of(
                  TraceRows.ofScreen(row.topic(), answer).stream()
                      .map(each -> each.isUnread() ? each.source() : each.key())
                      .collect(toSet()))
              : Optional.empty());
    }
    return screens
        .getOrDefault(product, Optional.empty())
        .filter(found -> !found.contains(row.key()) && !found.contains(row.source()))
        .isPresent();
  }

  /** An unread part whose bill the audit does not watch, as one that only a shipped lot has. */
  private Optional<FindingRow> unaccountedIn(String product) throws IOException {
    if (unread.containsKey(product) && !unaccounted.containsKey(product)) {
      var _ = audit(product);
      unaccounted.put(
          product,
          unread.getOrDefault(product, List.of()).stream()
              .filter(row -> !(seen.get(row.source()) instanceof Seen part && part.isAccountedFor))
              .filter(row -> !losses.isAuditedIn(row, List.of(product)))
              .findFirst());
    }
    return unaccounted.getOrDefault(product, Optional.empty());
  }

  /** Returns its parts with unknown contents. */
  private List<List<String>> audit(String product) throws IOException {
    if (doubtful.get(product) instanceof List<List<String>> known) {
      return known;
    }
    if (wanted.isEmpty()) {
      findings.forEach(each -> wanted.add(each.row().part()));
    }
    Answer answer =
        asker.ask(
            Query.ofForm("upstream").with("part", product).repeating(portfolio),
            (columns, row) ->
                wanted.contains(row.getFirst().toString())
                    || !new AuditedPart(columns, row).doubts().isEmpty());
    Verdict verdict = Verdicts.require(answer.outcome());
    for (Verdict.Missing missing : verdict.missing()) {
      if (portfolio.versions().containsKey(missing.peer())) {
        throw new IOException(
            "%s could not be asked what is in %s: %s"
                .formatted(missing.peer(), product, missing.reason()));
      }
    }
    List<List<String>> found = new ArrayList<>(0);
    for (List<Object> row : answer.rows()) {
      var part = new AuditedPart(answer.columns(), row);
      if (!part.doubts().isEmpty()) {
        found.add(part.key());
      }
      if (part.isSettled()) {
        seen.putIfAbsent(part.key(), new Seen(product, part.passes(), part.doubts().isEmpty()));
      }
    }
    doubtful.put(product, found);
    return found;
  }
}
