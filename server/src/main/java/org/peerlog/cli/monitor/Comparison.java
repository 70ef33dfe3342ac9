package org.peerlog.cli.monitor;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;
import static org.peerlog.cli.monitor.FindingRow.AUDIT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerlog.cli.monitor.Digest.Change;
import org.peerlog.cli.monitor.Digest.Kind;
import org.peerlog.cli.monitor.Reported.Open;
import org.peerlog.cli.monitor.Reported.PastAudit;
import org.peerlog.cli.monitor.Reported.Unasked;
import org.peerlog.client.Verdict;
import org.peerlog.supply.form.Reason;

/**
 * Brings the findings that have been {@link Reported} up to date with one run's answers, and lists
 * the changes. The portfolio comes first, and then the recalls and each screen.
 *
 * <p>Invariant: an incomplete answer only adds, and only what the complete one would have too. So a
 * supplier's outage neither resolves its findings nor makes new ones of its parts. Nor does a lost
 * bill: a finding stays open while a part whose contents have since gone out of sight may hide it.
 */
final class Comparison {
  private final long run;
  private final Map<FindingRow.Key, Open> open = new LinkedHashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<Digest.Hidden> hidden = new ArrayList<>();
  private final Expiries expiries;
  private final List<PastAudit> audits;
  private final Map<String, Long> compared;

  /** The rows with unknown contents, as the run found them. */
  private final List<Open> lostBefore;

  /**
   * @param run the number of this run's digest
   */
  Comparison(Reported before, long run) {
    this.run = run;
    before.open().forEach(each -> open.put(each.row().key(), each));
    this.expiries = new Expiries(before.expiring(), changes::add);
    this.audits = new ArrayList<>(before.audits());
    this.compared = new TreeMap<>(before.compared());
    this.lostBefore = before.open().stream().filter(each -> each.unknownSince() > 0).toList();
  }

  /**
   * @param rows the settled ones, one for each key
   */
  void addPortfolio(List<FindingRow> rows, Verdict verdict, FormerBills formerBills, Asker asker)
      throws IOException {
    audits.add(new PastAudit(run, verdict.versions(), verdict.json().path("today").asText()));
    add(AUDIT, rows, verdict, verdict, formerBills, asker);
  }

  /** Likewise for a recall or a screen. Only the portfolio shows all the bills that were lost. */
  void addTrace(
      String form,
      List<FindingRow> rows,
      Verdict verdict,
      Verdict portfolio,
      FormerBills formerBills,
      Asker asker)
      throws IOException {
    add(form, rows, verdict, portfolio, formerBills, asker);
  }

  /** Whether an answer has read some member at another version than the portfolio did. */
  static boolean isLater(Verdict answer, Verdict portfolio) {
    return answer.versions().entrySet().stream()
        .anyMatch(
            read ->
                !read.getValue()
                    .equals(portfolio.versions().getOrDefault(read.getKey(), read.getValue())));
  }

  /** If a further question fails, it has still added what an incomplete answer would. */
  private void add(
      String form,
      List<FindingRow> rows,
      Verdict verdict,
      Verdict portfolio,
      FormerBills formerBills,
      Asker asker)
      throws IOException {
    try {
      if (verdict.isComplete() && (form.equals(AUDIT) || isCompared(AUDIT))) {
        Losses losses = lossesOf(form);
        // A later answer may have seen into a bill that the portfolio still has as lost.
        var lost =
            new LostBills(isLater(verdict, portfolio) ? select(AUDIT::equals) : List.of(), run);
        List<Open> now =
            rows.stream().map(row -> losses.opened(row, lost.lastRunBefore(row, run))).toList();
        long lastRun = compared.getOrDefault(form, 0L);
        addAll(
            form,
            formerBills.settle(now, open.values(), audits, lastRun),
            losses,
            asker,
            portfolio);
        compared.put(form, run);
      }
    } finally {
      if (!isCompared(form)) {
        compared.putIfAbsent(form, run - 1);
        addSome(form, rows);
      }
    }
  }

  private boolean isCompared(String form) {
    return compared.getOrDefault(form, 0L) == run;
  }

  /** The member no longer restricts the other screens' topics. */
  void keepScreens(Set<String> forms) {
    Predicate<String> isDropped =
        form -> form.startsWith(FindingRow.SCREEN) && !forms.contains(form);
    select(isDropped).forEach(each -> resolve(each.row()));
    compared.keySet().removeIf(isDropped);
  }

  Expiries expiries() {
    return expiries;
  }

  /** The recall's unknown parts of which the audit's findings do not tell as much. */
  Stream<FindingRow> unknownToRecallsAlone(List<FindingRow> recalls) {
    Losses losses = lossesOf(FindingRow.RECALLS);
    return recalls.stream()
        .filter(row -> row.isUnknown() && !row.part().isEmpty())
        .filter(row -> row.isUnread() || !losses.isAuditedIn(row, row.products()));
  }

  private Losses lossesOf(String form) {
    return new Losses(form, open, compared.getOrDefault(form, 0L), run);
  }

  private List<Open> select(Predicate<String> isForm) {
    return open.values().stream().filter(each -> isForm.test(each.row().form())).toList();
  }

  /** Takes the settled rows of an answer that may lack some. */
  private void addSome(String form, List<FindingRow> rows) {
    // A lost bill may be back tonight, and be lost again before a complete audit can tell.
    var lostBills = new LostBills(seenBy(form, lostBefore), run);
    Losses losses = lossesOf(form);
    for (FindingRow row : rows) {
      long seen = lostBills.lastRunBefore(row, run);
      if (!(open.get(row.key()) instanceof Open before)) {
        if (row.isFinding()) {
          update(losses.opened(row, seen));
        }
      } else if (row.isFinding() || !before.row().isFinding()) {
        FindingRow old = before.row();
        seen = row.notIn(old).isEmpty() ? before.seen() : Math.min(seen, before.seen());
        // A product in which the part was accepted may have a waiver of its own.
        List<String> unseen = row.isFinding() == old.isFinding() ? old.products() : List.of();
        update(
            losses.opened(
                isNews(old, row) ? row.alsoIn(unseen) : old.alsoIn(row.products()), seen));
      }
    }
  }

  /** Whether a row says more than was known, though some of its reasons or uses may be missing. */
  private static boolean isNews(FindingRow old, FindingRow row) {
    if (!row.isAudits()) {
      boolean mayLackASureUse = isSure(old) && !isSure(row);
      return !mayLackASureUse;
    }
    return row.isFinding() != old.isFinding()
        || !old.reasons().containsAll(row.reasons())
        || (old.reasons().equals(row.reasons()) && wordsDiffer(old, row));
  }

  /** Takes all the rows of a form. It changes nothing until it has had every answer. */
  private void addAll(String form, List<Open> now, Losses losses, Asker asker, Verdict portfolio)
      throws IOException {
    List<Open> before = select(form::equals);
    List<Open> tonight = form.equals(AUDIT) ? now : concat(select(AUDIT::equals), now);
    var sight = new Sight(tonight, concat(before, now), losses, run, asker, portfolio);
    List<Open> updates = new ArrayList<>(now.size());
    for (Open each : now) {
      Open old = open.get(each.row().key());
      updates.add(old == null ? each : withHiddenUses(each, old, sight));
    }
    Set<FindingRow.Key> present = now.stream().map(each -> each.row().key()).collect(toSet());
    List<FindingRow> ended = new ArrayList<>();
    List<Digest.Hidden> behind = new ArrayList<>();
    for (Open old : before) {
      FindingRow row = old.row();
      if (!present.contains(row.key())) {
        Optional<FindingRow> lost = row.isTold() ? sight.hiding(old) : Optional.empty();
        lost.ifPresentOrElse(part -> behind.add(Digest.Hidden.of(row, part)), () -> ended.add(row));
      }
    }
    updates.forEach(this::update);
    ended.forEach(this::resolve);
    hidden.addAll(behind);
  }

  private static Open withHiddenUses(Open now, Open old, Sight sight) throws IOException {
    if (!now.row().isTold()) {
      return now;
    }
    List<String> unseen = new ArrayList<>(0);
    for (String use : old.row().notIn(now.row())) {
      if (sight.hiding(old, use).isPresent()) {
        unseen.add(use);
      }
    }
    Open held = now.withUntoldIn(sight.stillOutOfSight(old));
    if (unseen.isEmpty() && held.untoldIn().isEmpty() && !sight.mayHaveMoreUses(old, now.row())) {
      return held;
    }
    FindingRow row = now.row().alsoIn(unseen);
    boolean mayHideASureUse =
        row.isNotice() && isSure(old.row()) && unseen.stream().anyMatch(LotUses::isSure);
    return held.with(
        mayHideASureUse ? row.withStatus(old.row().status()) : row,
        Math.min(old.seen(), now.seen()));
  }

  private static boolean isSure(FindingRow notice) {
    return notice.status().equals(LotUses.AFFECTED);
  }

  private static List<Open> seenBy(String form, List<Open> rows) {
    return rows.stream()
        .filter(each -> each.row().isAudits() || each.row().form().equals(form))
        .toList();
  }

  private static List<Open> concat(Collection<Open> some, Collection<Open> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  private void resolve(FindingRow row) {
    open.remove(row.key());
    if (row.isTold()) {
      changes.add(Change.of(Kind.RESOLVED, row, null));
    }
  }

  private void update(Open now) {
    FindingRow row = now.row();
    FindingRow old = open.put(row.key(), now) instanceof Open earlier ? earlier.row() : null;
    if (row.isFinding()) {
      expiries.dropFor(row);
    }
    if (!row.isTold()) {
      return;
    }
    if (old == null || old.isFinding() != row.isFinding()) {
      changes.add(Change.of(row.isFinding() ? Kind.NEW : Kind.ACCEPTED, row, old));
    } else if (differ(old, row)) {
      changes.add(Change.of(Kind.CHANGED, row, old));
    }
  }

  /** The note has a notice's kind, and the day on which a non-member's part was revoked. */
  private static boolean wordsDiffer(FindingRow old, FindingRow row) {
    return !old.status().equals(row.status())
        || (!old.note().equals(row.note())
            && (row.isNotice() || (row.has(Reason.NON_MEMBER) && row.has(Reason.REVOKED))));
  }

  /** An accepted row's note says what it rests on. */
  private static boolean differ(FindingRow old, FindingRow row) {
    return wordsDiffer(old, row)
        || !(old.reasons().isEmpty() || old.reasons().equals(row.reasons()))
        || !(row.isFinding() || old.note().equals(row.note()))
        || !old.notIn(row).isEmpty()
        || !row.notIn(old).isEmpty();
  }

  /** The open findings that a complete answer did not reach. */
  List<Digest.Hidden> hidden() {
    return hidden;
  }

  /** By kind; then recalls, screens and the audit; and then those first that affect most. */
  List<Change> changes() {
    changes.sort(
        comparing(Change::kind)
            .thenComparingInt(Comparison::rankOfForm)
            .thenComparingInt(each -> -each.affected())
            .thenComparing(Change::part)
            .thenComparing(Change::maker)
            .thenComparing(Change::note));
    return changes;
  }

  private static int rankOfForm(Change change) {
    return change.reasons().contains("recall") ? 0 : change.reasons().contains("screen") ? 1 : 2;
  }

  Reported after(List<Digest.Absence> outOfReach, Map<String, List<String>> values) {
    Set<Unasked> questions = open.values().stream().map(Open::unasked).collect(toSet());
    long oldest = compared.values().stream().min(Long::compare).orElse(0L);
    return new Reported(
        List.copyOf(open.values()),
        expiries.all(),
        outOfReach,
        audits.stream()
            .filter(
                audit ->
                    audit.run() >= oldest
                        || questions.stream().anyMatch(each -> each.covers(audit)))
            .toList(),
        compared,
        values);
  }
}
