package org.peerlog.cli.monitor;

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

  private enum Seen {
    PASSING,
    ACCOUNTED_FOR,
    DOUBTFUL
  }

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
    for (String product : finding.row().productsOf(use)) {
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
    return Optional.empty();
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
    return row.isAudits() ? seen.get(row.source()) == Seen.PASSING : seen.containsKey(row.source());
  }

  /** An unread part whose bill the audit does not watch, as one that only a shipped lot has. */
  private Optional<FindingRow> unaccountedIn(String product) throws IOException {
    if (unread.containsKey(product) && !unaccounted.containsKey(product)) {
      var _ = audit(product);
      unaccounted.put(
          product,
          unread.getOrDefault(product, List.of()).stream()
              .filter(row -> seen.getOrDefault(row.source(), Seen.DOUBTFUL) == Seen.DOUBTFUL)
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
        seen.put(
            part.key(),
            part.passes()
                ? Seen.PASSING
                : part.doubts().isEmpty() ? Seen.ACCOUNTED_FOR : Seen.DOUBTFUL);
      }
    }
    doubtful.put(product, found);
    return found;
  }
}
