package org.peerlog.form;

import static java.util.Comparator.comparing;
import static org.peerlog.form.Evidence.BLANK;
import static org.peerlog.form.Evidence.CERTIFIED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.collection.Chains;
import org.peerlog.engine.collection.RowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Date;
import org.peerlog.value.Int;
import org.peerlog.value.Row;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * The auditor's judgement of each part and maker in the answer of an {@link EvidenceQuery}.
 *
 * <p>Invariant: each has exactly one status, and no added row of evidence turns a finding into a
 * pass. For every row that a maker gives says how many it gives, so one more is a conflict. The
 * list of accepted standards is guarded in the same way.
 */
public final class Judgement implements Summary {
  private static final String NO_EVIDENCE = "no evidence from its maker";

  /** A part with more rows of evidence than this is a finding, and they are not all decoded. */
  private static final int MOST_ROWS = 256;

  private final EvidenceQuery query;
  private final Text origin;
  private final int today;
  private final @Nullable Long withinDays;
  private final MemoryAccount memory;
  private final RowSet parts;
  private final RowSet evidence;
  private final Chains evidenceByPart;
  private final RowSet accepted;
  private long acceptedCount = Long.MAX_VALUE;

  /**
   * @param basis the row of evidence that decided the status
   * @param lastDay of the accepted certificates that hold today or follow on without a gap; or of
   *     the last one, if it has run out. It is worked out only for a form with days.
   */
  private record Outcome(Value status, Evidence basis, Value lastDay) {}

  /**
   * @param withinDays null for every part. Otherwise only the findings are given, and the parts
   *     that will be findings within so many days, soonest first.
   */
  Judgement(
      EvidenceQuery query,
      Text origin,
      Date today,
      @Nullable Long withinDays,
      MemoryAccount memory) {
    this.query = query;
    this.origin = origin;
    this.today = today.epochDay();
    this.withinDays = withinDays;
    this.memory = memory;
    parts = new RowSet(memory);
    evidence = new RowSet(memory);
    evidenceByPart = new Chains(memory);
    accepted = new RowSet(memory);
  }

  @Override
  public List<String> columns() {
    return withinDays == null
        ? List.of(query.part(), query.maker(), "Status", "Standard", "Expires", "Basis")
        : List.of(query.part(), query.maker(), "Expires", "DaysLeft", "Status");
  }

  @Override
  public boolean isOrdered() {
    return withinDays != null;
  }

  @Override
  public void add(Row row) {
    long kind = row.reader().getValue() instanceof Int number ? number.value() : 0;
    if (kind == EvidenceQuery.ACCEPTED) {
      accepted.add(0, row.columns(6, 1));
      long claimed = row.columns(5, 1).reader().getValue() instanceof Int n ? n.value() : 0;
      acceptedCount = Math.min(acceptedCount, claimed);
      return;
    }
    // A part's evidence mostly comes right after its own row.
    Row key = row.columns(1, 2);
    int last = parts.size() - 1;
    int part = last >= 0 && parts.row(last).equals(key) ? last : RowSet.numberOf(parts.add(0, key));
    if (kind == EvidenceQuery.EVIDENCE) {
      evidence.addUnindexed(
          new Row().wrap(row.bytes(), key.from() + key.length(), row.from() + row.length()));
      evidenceByPart.add(part);
    }
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    Map<Value, String> reasons = new HashMap<>();
    missing.forEach(each -> reasons.merge(Value.of(each.peer()), each.reason().code(), this::min));
    IntStream chosen = withinDays == null ? IntStream.range(0, parts.size()) : due(withinDays);
    return chosen.mapToObj(part -> row(part, reasons));
  }

  /**
   * The rules and body of a query that is true of all that this row of the form rests on, and whose
   * columns are its part and maker. Null if the form has no such row.
   */
  public @Nullable String grounds(Value[] row) {
    int part = row.length == columns().size() ? parts.find(0, Row.of(row[0], row[1])) : -1;
    if (part < 0 || (withinDays != null && !isDue(judge(part), withinDays))) {
      return null;
    }
    // Why a maker is silent is no part of the proof, and may have changed.
    Value[] asked = row.clone();
    Arrays.setAll(
        asked,
        i -> i > 1 && row[i].toString().startsWith(NO_EVIDENCE) ? Value.of(NO_EVIDENCE) : row[i]);
    if (!Arrays.equals(asked, row(part, Map.of()))) {
      return null;
    }
    var body = new StringJoiner(", ", query.rules() + "?- ", ".");
    body.add(query.part() + " = " + Form.constant(row[0]));
    body.add(query.maker() + " = " + Form.constant(row[1]));
    if (!row[0].equals(query.root()) || !row[1].equals(origin)) {
      body.add(query.body());
    }
    Evidence basis = judge(part).basis;
    if (!evidenceOf(part).isEmpty()) {
      var atom = new StringJoiner(", ", "evidence@" + query.maker() + "(", ")").add(query.part());
      Stream.of(basis.values()).map(Form::constant).forEach(atom::add);
      body.add(atom.toString());
    }
    if (basis.hasCertificate()) {
      body.add(
          (isAccepted(basis) ? "" : "not ") + "accepted(" + Form.constant(basis.standard()) + ")");
    }
    return body.toString();
  }

  private IntStream due(long days) {
    memory.reserve(3L * Long.BYTES * parts.size()); // For the sort.
    return IntStream.range(0, parts.size())
        .mapToLong(
            part -> {
              Outcome outcome = judge(part);
              long day = outcome.lastDay instanceof Date last ? last.epochDay() : Integer.MIN_VALUE;
              return isDue(outcome, days) ? day << Integer.SIZE | part : Long.MAX_VALUE;
            })
        .filter(place -> place != Long.MAX_VALUE)
        .sorted()
        .mapToInt(place -> (int) place);
  }

  private boolean isDue(Outcome outcome, long days) {
    return !outcome.status.equals(CERTIFIED) || ((Date) outcome.lastDay).epochDay() - today <= days;
  }

  private Value[] row(int part, Map<Value, String> reasons) {
    Value[] key = parts.row(part).values(2);
    Outcome outcome = judge(part);
    Evidence basis = outcome.basis;
    Value status =
        evidenceByPart.newest(part) == Chains.END && reasons.get(key[1]) instanceof String reason
            ? Value.of(NO_EVIDENCE + " (" + reason + ")")
            : outcome.status;
    if (withinDays != null) {
      Value left = outcome.lastDay instanceof Date last ? Value.of(last.epochDay() - today) : BLANK;
      return new Value[] {key[0], key[1], outcome.lastDay, left, status};
    }
    Evidence shown = basis.hasCertificate() ? basis : Evidence.NONE;
    Value contents = basis.hasBasis() ? basis.basis() : BLANK;
    return new Value[] {key[0], key[1], status, shown.standard(), shown.until(), contents};
  }

  private Outcome judge(int part) {
    List<Evidence> all = evidenceOf(part);
    if (all.isEmpty() || all.size() > MOST_ROWS) {
      String why = all.isEmpty() ? NO_EVIDENCE : "too much evidence to judge";
      return new Outcome(Value.of(why), Evidence.NONE, BLANK);
    }
    Evidence best = all.size() == 1 ? all.getFirst() : Collections.max(all, precedence());
    boolean hasLastDay = withinDays != null && isAccepted(best) && best.startsBy(today);
    Value lastDay = hasLastDay ? lastDay(best, all) : BLANK;
    return new Outcome(
        finding(best, all) instanceof String why ? Value.of(why) : CERTIFIED, best, lastDay);
  }

  /** A maker's own finding counts most, and then the certificate that is nearest to a pass. */
  private Comparator<Evidence> precedence() {
    return comparing((Evidence each) -> !each.status().equals(CERTIFIED))
        .thenComparing(this::isAccepted)
        .thenComparing(each -> each.startsBy(today))
        .thenComparing(Evidence::until)
        .thenComparing(Evidence.STEADY_ORDER);
  }

  /** The first thing that is wrong, or null for a pass. */
  private @Nullable String finding(Evidence best, List<Evidence> all) {
    if (!best.status().equals(CERTIFIED)) {
      return best.makersFinding();
    }
    if (!best.hasCertificate()) {
      return "its maker shows no certificate";
    }
    Value count = Value.of(all.size());
    for (Evidence each : all) {
      if (!each.count().equals(count) || !each.basis().equals(best.basis())) {
        return "the evidence conflicts, or only some of it came";
      }
    }
    if (!isAccepted(best)) {
      return "standard not accepted by %s: %.200s".formatted(origin, best.standard());
    }
    if (!best.startsBy(today)) {
      return "not valid before " + best.from();
    }
    if (((Date) best.until()).epochDay() < today) {
      return "not valid after " + best.until();
    }
    return best.hasBasis() ? null : "no bill of materials, and not listed as raw";
  }

  private Value lastDay(Evidence current, List<Evidence> all) {
    var last = (Date) current.until();
    all.sort(comparing(Evidence::from));
    for (Evidence next : all) {
      if (isAccepted(next) && last.epochDay() >= today && next.startsBy(last.epochDay() + 1L)) {
        last = next.until().compareTo(last) > 0 ? (Date) next.until() : last;
      }
    }
    return last;
  }

  private boolean isAccepted(Evidence each) {
    return each.hasCertificate()
        && accepted.size() <= acceptedCount
        && accepted.find(0, Row.of(each.standard())) >= 0;
  }

  private List<Evidence> evidenceOf(int part) {
    List<Evidence> all = new ArrayList<>(2);
    int at = evidenceByPart.newest(part);
    for (; at != Chains.END && all.size() <= MOST_ROWS; at = evidenceByPart.older(at)) {
      all.add(Evidence.of(evidence.row(at).values(6)));
    }
    return all;
  }

  private String min(String one, String other) {
    return one.compareTo(other) < 0 ? one : other;
  }
}
